package io.stitchgraph.protocol.gateway.call;

import io.stitchgraph.protocol.cluster.ServerContext;

/**
 * The clock of the step timers. One message ends a step of many requests, which then share one reading. It may lag by
 * the time of that message's handler, so no deadline or lag may use it. Owned by the event loop.
 */
public final class EventClock {
    private final ServerContext context;
    private boolean isInEvent;
    private long eventNanos;

    public EventClock(ServerContext context) {
        this.context = context;
    }

    public long getNanoTime() {
        return isInEvent ? eventNanos : context.getNanoTime();
    }

    public void runEvent(Runnable handler) {
        eventNanos = context.getNanoTime();
        isInEvent = true;
        handler.run();
        isInEvent = false;
    }
}
