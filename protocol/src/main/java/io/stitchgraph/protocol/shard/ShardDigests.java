package io.stitchgraph.protocol.shard;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.storage.edge.EdgeCursor;
import io.stitchgraph.storage.edge.EdgeSnapshot;
import io.stitchgraph.storage.edge.SnapshotUnavailableException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * All that the migration reads of a shard replica, whose labels are loaded and whose state does not change meanwhile. A digest depends
 * only on the content, and not on the files or the release that wrote them. Each callback gets null if a file cannot be read. Used on the event loop.
 */
public final class ShardDigests {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final int SLICE_EDGE_COUNT = 8192;

    private final ServerContext context;
    private final ShardLog log;
    private final LabelStore labels;

    ShardDigests(ServerContext context, ShardLog log, LabelStore labels) {
        this.context = context;
        this.log = log;
        this.labels = labels;
    }

    public @Nullable String findHistoryDamage() {
        return labels.hasIncompleteLoad() ? "a file of its labels has a read error" : labels.describeDamage();
    }

    public long getHistoryVersion() {
        return labels.getVersion();
    }

    /** Returns a version whose edges are all stored. Only the labels know the version of a load that the log has not committed. */
    public long getEdgeVersion() {
        if (!log.isRestored()) {
            return 0;
        }
        if (log.getStages().listPendingLoads().isEmpty()) {
            return log.getShipping().getEdgeVersion();
        }
        LabelStage.Activation activation = log.getStages()
                .findUncommitted(labels.getIndex(labels.getVersion()).getStage().listActivations());
        return Math.min(
                log.getShipping().getEdgeVersion(),
                activation == null ? labels.getVersion() : activation.version() - 1);
    }

    public long getBanCutIndex() {
        return log.isRestored() ? log.getCutIndex() : 0;
    }

    public void computeHistoryDigest(long version, Consumer<long @Nullable []> onDone) {
        labels.computeChecksum(
                version,
                checksum -> onDone.accept(
                        checksum.isEmpty() ? null : new long[] {checksum.get().value()}));
    }

    /** Passes a digest of the edges of each of versions, from one scan. */
    public void computeEdgeDigests(long[] versions, Consumer<long @Nullable []> onDone) {
        scanSnapshot(
                log.getEdgeStore().openSnapshot(Arrays.stream(versions).max().orElseThrow()), onDone, cursor -> {
                    long[] sums = new long[versions.length];
                    while (cursor.advanceEdge()) {
                        byte[] array = cursor.getArray();
                        long hash = HASHER.hashLongLongLongToLong(
                                HASHER.hashBytesToLong(array, cursor.getSourceOffset(), cursor.getSourceLength()),
                                HASHER.hashBytesToLong(array, cursor.getTargetOffset(), cursor.getTargetLength()),
                                HASHER.hashBytesToLong(array, cursor.getTypeOffset(), cursor.getTypeLength())
                                        + cursor.getVersion());
                        for (int index = 0; index < versions.length; index++) {
                            sums[index] += cursor.getVersion() <= versions[index] ? hash : 0;
                        }
                    }
                    return sums;
                });
    }

    /**
     * Passes a digest of each key's last ban and last unban. Their records have a target that begins with 'b' or 'u'. The rest
     * of the target and the other records depend on the release that has applied the entry.
     */
    public void computeBanDigest(Consumer<long @Nullable []> onDone) {
        scanSnapshot(log.openBanSnapshot(), onDone, cursor -> {
            long sum = 0;
            Map<Long, Long> versionsByRequest = new HashMap<>();
            long sourceHash = 0;
            while (cursor.advanceEdge()) {
                byte[] array = cursor.getArray();
                long hash = context.partitioner().hashKey(array, cursor.getSourceOffset(), cursor.getSourceLength());
                // Only the records of sources with the same high 32 bits interleave.
                if ((hash ^ sourceHash) >>> Integer.SIZE != 0) {
                    sum += drainRequests(versionsByRequest);
                }
                sourceHash = hash;
                byte state = array[cursor.getTargetOffset()];
                if (state == 'b' || state == 'u') {
                    versionsByRequest.merge(hash + state, cursor.getVersion(), Math::min);
                }
            }
            return new long[] {sum + drainRequests(versionsByRequest)};
        });
    }

    /** Passes a stored edge whose ends the labels of its version do not connect, or null. Requires that there is only one shard. */
    public void findUnconnectedEdge(Consumer<@Nullable VersionedEdge> onDone) {
        findUnconnectedEdge(new byte[0], onDone);
    }

    /** A failed scan has found damage, after which the replica serves none of these files. */
    private void findUnconnectedEdge(byte[] position, Consumer<@Nullable VersionedEdge> onDone) {
        log.getEdgeStore().scanEdges(labels.getVersion(), position, SLICE_EDGE_COUNT, slice -> {
            Optional<VersionedEdge> unconnected = slice == null
                    ? Optional.empty()
                    : slice.items().stream()
                            .filter(stored -> !isConnected(stored))
                            .findFirst();
            byte[] nextPosition = slice == null ? null : slice.nextPosition();
            if (unconnected.isPresent() || nextPosition == null) {
                onDone.accept(unconnected.orElse(null));
            } else {
                findUnconnectedEdge(nextPosition, onDone);
            }
        });
    }

    private boolean isConnected(VersionedEdge stored) {
        var nodes = new NodeBatch();
        for (byte[] key : List.of(stored.edge().source(), stored.edge().target())) {
            nodes.addKey(key, 0, key.length, stored.version());
        }
        labels.getIndex(stored.version()).findNodes(nodes);
        return nodes.getLabel(0) != Labels.NONE && nodes.getLabel(0) == nodes.getLabel(1);
    }

    private static long drainRequests(Map<Long, Long> versionsByRequest) {
        long sum = versionsByRequest.entrySet().stream()
                .mapToLong(request -> HASHER.hashLongLongToLong(request.getKey(), request.getValue()))
                .sum();
        versionsByRequest.clear();
        return sum;
    }

    private void scanSnapshot(
            @Nullable EdgeSnapshot snapshot, Consumer<long @Nullable []> onDone, Function<EdgeCursor, long[]> scan) {
        if (snapshot == null) {
            onDone.accept(null);
            return;
        }
        context.<Optional<long[]>>runOnWorker(
                context.platform().loop().createWorker(EventLoop.WorkerKind.BATCH),
                () -> {
                    try {
                        return Optional.of(scan.apply(snapshot.openCursor(0, 1)));
                    } catch (SnapshotUnavailableException _) {
                        return Optional.empty();
                    }
                },
                digests -> {
                    snapshot.close();
                    onDone.accept(digests.orElse(null));
                });
    }
}
