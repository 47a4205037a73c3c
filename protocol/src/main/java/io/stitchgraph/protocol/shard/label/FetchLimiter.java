package io.stitchgraph.protocol.shard.label;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.MonitorMessage.Probe;
import java.util.HashMap;
import java.util.Map;

/**
 * After a delta fetch has timed out, blocks all fetches from its source until that server has answered a later probe.
 * The reply follows the responses that were queued on the link, so timeouts cannot lengthen that queue. Owned by the
 * event loop.
 */
public final class FetchLimiter {
    private static final long PROBE_INTERVAL_NANOS = 50 * ServerContext.MILLISECOND;

    private record ProbeTimes(long firstNanos, long lastNanos) {}

    private final EventLoop loop;
    private final Messenger messenger;
    private final ClusterView view;
    private final Map<Integer, ProbeTimes> blockedSources = new HashMap<>();

    FetchLimiter(EventLoop loop, Messenger messenger, ClusterView view) {
        this.loop = loop;
        this.messenger = messenger;
        this.view = view;
    }

    /** Does nothing if sourceId is blocked, because its first probe already follows every fetch. */
    public void blockSource(int sourceId) {
        if (!blockedSources.containsKey(sourceId)) {
            sendProbe(sourceId, loop.getNanoTime());
        }
    }

    /** Returns whether a fetch may go to sourceId. Otherwise it repeats the probe if that is due. */
    public boolean admitFetch(int sourceId) {
        ProbeTimes times = blockedSources.get(sourceId);
        if (times != null
                && loop.getNanoTime() - times.lastNanos() >= view.getTimeouts().extendTimeout(PROBE_INTERVAL_NANOS)) {
            sendProbe(sourceId, times.firstNanos());
        }
        return times == null;
    }

    /** Unblocks senderId if probe is the reply to one that was sent while it was blocked. */
    public void handleProbe(int senderId, Probe probe) {
        ProbeTimes times = blockedSources.get(senderId);
        if (times != null && probe.isReply() && probe.sentNanos() - times.firstNanos() >= 0) {
            blockedSources.remove(senderId);
        }
    }

    private void sendProbe(int sourceId, long firstNanos) {
        long nowNanos = loop.getNanoTime();
        blockedSources.put(sourceId, new ProbeTimes(firstNanos, nowNanos));
        messenger.send(sourceId, new Probe(false, nowNanos));
    }
}
