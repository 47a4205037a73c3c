package io.stitchgraph.protocol.gateway.call;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a request until this server's {@link ClusterMetadata} covers its version. The metadata arrives with the root's stream,
 * before the versions that need it, so a request waits only if a frame was lost. Owned by the event loop.
 */
public final class MetadataBarrier {
    private record Waiter(Request<?> request, long version, Runnable onKnown) {}

    private final ClusterView view;
    /** Each belongs to an admitted request. */
    private final List<Waiter> waiters = new ArrayList<>();

    public MetadataBarrier(ClusterView view) {
        this.view = view;
    }

    /** Runs onKnown once the metadata covers version, possibly before this returns. */
    public void runWhenKnown(Request<?> request, long version, Runnable onKnown) {
        if (view.getMetadata().coversVersion(version)) {
            onKnown.run();
        } else {
            if (Integer.bitCount(waiters.size()) == 1) {
                waiters.removeIf(waiter -> waiter.request().isDone());
            }
            waiters.add(new Waiter(request, version, onKnown));
        }
    }

    /**
     * Runs onReadable, or fails request if retention has passed version, or the root has skipped it: a client may hold an answer from a lost version
     * with that number. version must not exceed the latest one that this server knows.
     */
    public void runIfReadable(Request<?> request, long version, Runnable onReadable) {
        runWhenKnown(request, view.getLatestVersion(), () -> {
            VersionGap gap = findGap(version);
            if (version < view.getOldestVersion()) {
                request.fail(
                        ErrorCode.VERSION_EXPIRED,
                        "version=%d precedes oldestVersion=%d, below which retention has deleted the history"
                                .formatted(version, view.getOldestVersion()));
            } else if (gap == null) {
                onReadable.run();
            } else {
                // The console reads the ends of the gap from this message, and the importer its suffix.
                request.fail(
                        ErrorCode.INVALID_ARGUMENT,
                        "version=%d was skipped in a recovery or a restore, or precedes this cluster, like every version between %d and %d%s"
                                .formatted(
                                        version,
                                        gap.lastReadableVersion(),
                                        gap.nextVersion(),
                                        getNewestRecoveryEpochs().isRestoreVersion(version)
                                                ? "; later versions have its writes"
                                                : ""));
            }
        });
    }

    /** Like {@link #runIfReadable(Request, long, Runnable)}, but also fails request if afterVersion exceeds readVersion. */
    public void runIfReadable(Request<?> request, long afterVersion, long readVersion, Runnable onReadable) {
        if (afterVersion > readVersion) {
            request.fail(
                    ErrorCode.INVALID_ARGUMENT,
                    "afterVersion=%d is above version %d".formatted(afterVersion, readVersion));
        } else {
            runIfReadable(request, afterVersion, onReadable);
        }
    }

    /** Returns true if version is in a gap or before the oldest one. The metadata must cover version. Only a version below the metadata's own needs a search. */
    public boolean isSkipped(long version) {
        return version < view.getOldestVersion()
                || (version
                                < Math.max(
                                        view.getMetadata().version(),
                                        view.getRecoveryEpochs().getId())
                        && findGap(version) != null);
    }

    /** Metadata from before a gap covers the versions that the gap withholds. The history arrives with the first frame. */
    public @Nullable VersionGap findGap(long version) {
        VersionGap gap = view.getRecoveryEpochs().findGap(version);
        return gap != null ? gap : view.getMetadata().content().findGap(version);
    }

    /** Either of the history and the metadata can be the first to bring a gap. */
    public RecoveryEpochs getNewestRecoveryEpochs() {
        RecoveryEpochs metadataRecoveryEpochs =
                RecoveryEpochs.fromMetadata(view.getMetadata().content());
        return metadataRecoveryEpochs.getId() > view.getRecoveryEpochs().getId()
                ? metadataRecoveryEpochs
                : view.getRecoveryEpochs();
    }

    public void handleNewMetadata() {
        List<Waiter> previousWaiters = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : previousWaiters) {
            if (!waiter.request().isDone()) {
                runWhenKnown(waiter.request(), waiter.version(), waiter.onKnown());
            }
        }
    }
}
