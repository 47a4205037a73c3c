package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells every server why a group with a reachable majority has no service, so that a refusal gives the real reason. A
 * reason must last for one period, because every start passes through such a state. Owned by the event loop.
 */
public final class WaitAnnouncer {
    private static final Logger LOGGER = LoggerFactory.getLogger(WaitAnnouncer.class);
    private static final long PERIOD_NANOS = 500 * MILLISECOND;

    private final ServerContext context;
    private final int groupId;
    private final Supplier<@Nullable String> findReason;
    private final CoalescingTask task;
    private boolean wasWaiting;
    private @Nullable String loggedReason;

    public WaitAnnouncer(ServerContext context, int groupId, Supplier<@Nullable String> findReason) {
        this.context = context;
        this.groupId = groupId;
        this.findReason = findReason;
        task = new CoalescingTask(context, this::announceReason);
        task.runAligned(PERIOD_NANOS);
    }

    /** Returns the reason of a group whose running replicas are empty. silentIds are its voters that have not reported. */
    public static String describeEmptyGroup(String groupName, List<Integer> silentIds) {
        return groupName + " waits because its running replicas are empty. "
                + (silentIds.isEmpty() ? "" : "Start servers " + silentIds + ". ")
                + "If the cluster is new, run 'stitchgraph cluster bootstrap'. Otherwise put the servers' disks back, or restore a backup into a new cluster";
    }

    public void close() {
        task.close();
    }

    private void announceReason() {
        String reason = findReason.get();
        if (reason == null) {
            loggedReason = null;
        } else if (wasWaiting) {
            context.sendToAllServers(new RecoveryCheckMessage.Suspension(groupId, reason));
            if (!reason.equals(loggedReason)) {
                loggedReason = reason;
                LOGGER.warn("{}", reason);
            }
        }
        wasWaiting = reason != null;
        task.runAligned(PERIOD_NANOS);
    }
}
