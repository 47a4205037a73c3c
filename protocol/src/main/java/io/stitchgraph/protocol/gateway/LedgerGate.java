package io.stitchgraph.protocol.gateway;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.message.Lineage;
import io.stitchgraph.protocol.message.RootCommand.SkipVersions;
import io.stitchgraph.protocol.message.RootLedger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a request until this server's {@link RootLedger} covers its version. The ledger arrives with the root's stream,
 * before the versions that need it, so a request waits only if a frame was lost. Owned by the event loop.
 */
final class LedgerGate {
    private record Waiter(Request<?> request, long version, Runnable onKnown) {}

    private final ClusterView view;
    /** Each belongs to an admitted request. */
    private final List<Waiter> waiters = new ArrayList<>();

    LedgerGate(ClusterView view) {
        this.view = view;
    }

    /** Runs onKnown once the ledger covers version, possibly before this returns. */
    void runWhenKnown(Request<?> request, long version, Runnable onKnown) {
        if (view.getLedger().coversVersion(version)) {
            onKnown.run();
        } else {
            if (Integer.bitCount(waiters.size()) == 1) {
                waiters.removeIf(waiter -> waiter.request().isDone());
            }
            waiters.add(new Waiter(request, version, onKnown));
        }
    }

    /**
     * Runs onReadable, or fails request if the root has skipped version: a client may hold an answer from a lost version
     * with that number. version must not exceed the latest one that this server knows.
     */
    void runIfReadable(Request<?> request, long version, Runnable onReadable) {
        runWhenKnown(request, view.getLatestVersion(), () -> {
            SkipVersions gap = findGap(version);
            if (gap == null) {
                onReadable.run();
            } else {
                // The console reads the ends of the gap from this message, and the importer its suffix.
                request.fail(
                        ErrorCode.INVALID_ARGUMENT,
                        "version=%d was skipped in a recovery or a restore, like every version between %d and %d%s"
                                .formatted(
                                        version,
                                        gap.lastReadableVersion(),
                                        gap.nextVersion(),
                                        getNewestLineage().isRestoreVersion(version)
                                                ? "; later versions have its writes"
                                                : ""));
            }
        });
    }

    /** The ledger must cover version. Only a version below the ledger's own needs a search. */
    boolean isSkipped(long version) {
        return version < Math.max(view.getLedger().version(), view.getLineage().getId()) && findGap(version) != null;
    }

    /** A ledger from before a gap covers the versions that the gap withholds. The lineage arrives with the first frame. */
    private @Nullable SkipVersions findGap(long version) {
        SkipVersions gap = view.getLineage().findGap(version);
        return gap != null ? gap : view.getLedger().content().findGap(version);
    }

    /** Either of the lineage and the ledger can be the first to bring a gap. */
    Lineage getNewestLineage() {
        Lineage ledgerLineage = Lineage.fromLedger(view.getLedger().content());
        return ledgerLineage.getId() > view.getLineage().getId() ? ledgerLineage : view.getLineage();
    }

    void handleNewLedger() {
        List<Waiter> previousWaiters = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : previousWaiters) {
            if (!waiter.request().isDone()) {
                runWhenKnown(waiter.request(), waiter.version(), waiter.onKnown());
            }
        }
    }
}
