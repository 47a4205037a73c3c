package io.stitchgraph.protocol.gateway.search;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.ReadVersions;
import io.stitchgraph.protocol.gateway.read.NodeReader;
import io.stitchgraph.protocol.gateway.read.Read;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A request for a path. The labels of its ends come first, which drop each start whose component has no ban, or lacks the
 * target. A stale request is pinned to a version that is already shipped, and is repeated as a fresh one if that has become too old.
 * Owned by the event loop.
 */
final class PathRead extends Request<PathResult> implements Read.Body<PathResult> {
    private final SearchServices services;
    private final PathQuery query;
    private final ReadMode mode;
    private final Callback<PathResult> callback;
    /** That of the last attempt. */
    private @Nullable Traversal lastTraversal;

    PathRead(SearchServices services, PathQuery query, ReadMode mode, Callback<PathResult> callback) {
        super(callback);
        this.services = services;
        this.query = query;
        this.mode = mode;
        this.callback = callback;
    }

    @Override
    public void start() {
        if (isStandby()) {
            startAttempt(mode, this::complete); // Only the read itself adds the lag of the replication.
            return;
        }
        ReadVersions.Confirmation confirmation = services.edgeVersions().selectVersion(mode);
        if (confirmation == null || services.gateway().metadataBarrier().isSkipped(confirmation.version())) {
            startAttempt(mode instanceof ReadMode.Stale ? ReadMode.FRESH : mode, this::complete);
            return;
        }
        startAttempt(new ReadMode.Pinned(confirmation.version()), result -> {
            ReadStamp stamp = services.edgeVersions().createStamp(confirmation, mode);
            if (isStandby()) {
                start();
            } else if (stamp == null) {
                startAttempt(ReadMode.FRESH, this::complete);
            } else {
                complete(new PathResult(result.path(), stamp));
            }
        });
    }

    @Override
    public void handleDone() {
        releaseTraversal();
    }

    private void releaseTraversal() {
        if (lastTraversal != null) {
            lastTraversal.releaseResources();
            lastTraversal = null;
        }
    }

    private boolean isStandby() {
        return services.gateway().context().view().getMetadata().imports().isReadOnly();
    }

    private void startAttempt(ReadMode attemptMode, Consumer<PathResult> onResult) {
        var attempt = new Read<PathResult>(services.gateway(), attemptMode, this, new Callback<>() {
            @Override
            public void handleSuccess(PathResult result) {
                onResult.accept(result);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                boolean isVersionSkipped = (code == ErrorCode.INVALID_ARGUMENT || code == ErrorCode.VERSION_EXPIRED)
                        && mode instanceof ReadMode.Stale
                        && attemptMode instanceof ReadMode.Pinned;
                if (isVersionSkipped) {
                    startAttempt(ReadMode.FRESH, PathRead.this::complete);
                } else {
                    fail(code, message);
                }
            }

            @Override
            public void handleStepEnd(TimedStep step, long durationNanos) {
                callback.handleStepEnd(step, durationNanos);
            }
        });
        startChild(attempt);
    }

    @Override
    public void readAt(Read<PathResult> read, long version) {
        releaseTraversal();
        var traversal =
                new Traversal(services, read, query.limits(), version, /* ownEdges= */ null, /* isCheck= */ false);
        lastTraversal = traversal;
        Consumer<GraphPath> onPath = path -> read.finish(stamp -> new PathResult(path, stamp));
        byte[] target = query.target();
        if (target == null) {
            new NodeReader(services.gateway(), read, query.keys(), NodeReader.Purpose.COUNTS)
                    .readAt(
                            version,
                            starts -> searchBan(
                                    traversal, starts, path -> finishBanSearch(read, version, starts, path, onPath)));
        } else {
            List<byte[]> keys = new ArrayList<>(query.keys());
            keys.add(target);
            new NodeReader(services.gateway(), read, keys, NodeReader.Purpose.LABELS)
                    .readAt(version, ends -> searchTarget(traversal, target, ends, onPath));
        }
    }

    private void searchBan(Traversal traversal, NodeReader starts, Consumer<GraphPath> onPath) {
        List<byte[]> roots = new ArrayList<>();
        for (int index = 0; index < query.keys().size(); index++) {
            if (starts.isBanned(index)) {
                onPath.accept(GraphPath.createWithoutEdges(query.keys().get(index)));
                return;
            }
            Summary summary = starts.getSummary(index);
            if (summary != null && summary.bannedCount() > 0) {
                roots.add(query.keys().get(index));
            }
        }
        var search = new BanSearch(traversal, roots, /* successor= */ null, onPath);
        search.setBanVersion(traversal.version);
        search.advanceSearch();
    }

    private void finishBanSearch(
            Read<PathResult> read, long version, NodeReader starts, GraphPath path, Consumer<GraphPath> onPath) {
        if (path.isFound()) {
            BanNotes.addNote(services.gateway(), read, path, version, onPath);
            return;
        }
        List<byte[]> absentKeys = IntStream.range(0, query.keys().size())
                .filter(index -> starts.getLabel(index) == Labels.NONE)
                .mapToObj(query.keys()::get)
                .toList();
        services.gateway().blocks().refuseBlockedKeys(read, absentKeys, version, version, () -> onPath.accept(path));
    }

    /** ends has the start keys, and then target. */
    private void searchTarget(Traversal traversal, byte[] target, NodeReader ends, Consumer<GraphPath> onPath) {
        long targetLabel = ends.getLabel(query.keys().size());
        List<byte[]> roots = new ArrayList<>();
        for (int index = 0; index < query.keys().size(); index++) {
            if (targetLabel != Labels.NONE && ends.getLabel(index) == targetLabel) {
                roots.add(query.keys().get(index));
            }
        }
        if (roots.stream().anyMatch(root -> Arrays.equals(root, target))) {
            onPath.accept(GraphPath.createWithoutEdges(target));
        } else {
            new TargetSearch(traversal, roots, target, onPath).advanceSearch();
        }
    }
}
