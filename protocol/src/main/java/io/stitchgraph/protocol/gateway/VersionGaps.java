package io.stitchgraph.protocol.gateway;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.cluster.Trigger;
import io.stitchgraph.protocol.message.AuditMessage;
import io.stitchgraph.protocol.message.RootCommand.SkipVersions;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses pinned reads of the versions that the root skipped after a forced verification, because a client may hold an
 * answer from a lost version with the same number. A version shows how many gaps precede it, so a gateway asks the root
 * once for each gap, and never in a cluster that has none. Owned by the event loop.
 */
final class VersionGaps {
    private static final long RETRY_NANOS = 100 * MILLISECOND;

    private record Waiter(Request<?> request, long version, Runnable onReadable) {}

    private final ServerContext context;
    private final Trigger fetchTrigger;

    /** Each belongs to an admitted request. */
    private final List<Waiter> waiters = new ArrayList<>();

    private AuditMessage.Gaps known = new AuditMessage.Gaps(0, List.of());

    VersionGaps(ServerContext context) {
        this.context = context;
        fetchTrigger = new Trigger(context, this::fetchGaps);
    }

    /** Runs onReadable or fails request, possibly later. version must not exceed the latest one that this server knows. */
    void checkVersion(Request<?> request, long version, Runnable onReadable) {
        if (version > known.version()
                && SkipVersions.countGapsBefore(context.view().getLatestVersion())
                        > known.gaps().size()) {
            if (waiters.isEmpty()) {
                fetchTrigger.runSoon();
            }
            waiters.add(new Waiter(request, version, onReadable));
            return;
        }
        for (SkipVersions gap : known.gaps()) {
            if (gap.contains(version)) {
                // The console reads the ends of the gap from this message.
                request.fail(
                        ErrorCode.INVALID_ARGUMENT,
                        "version=%d was lost or skipped in a forced verification, like every version between %d and %d"
                                .formatted(version, gap.lastReadableVersion(), gap.nextVersion()));
                return;
            }
        }
        onReadable.run();
    }

    void handleGaps(AuditMessage.Gaps gaps) {
        if (gaps.version() <= known.version()) {
            return;
        }
        known = gaps;
        context.view().observeVersion(gaps.version()); // So that no later gap begins below it.
        List<Waiter> previousWaiters = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : previousWaiters) {
            if (!waiter.request().isDone()) {
                checkVersion(waiter.request(), waiter.version(), waiter.onReadable());
            }
        }
    }

    private void fetchGaps() {
        waiters.removeIf(waiter -> waiter.request().isDone());
        if (!waiters.isEmpty()) {
            context.view()
                    .getHosts(Placement.ROOT)
                    .forEach(serverId -> context.send(serverId, new AuditMessage.FetchGaps()));
            fetchTrigger.runWithin(RETRY_NANOS);
        }
    }
}
