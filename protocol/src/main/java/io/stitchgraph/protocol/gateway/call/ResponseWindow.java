package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the expected bytes of the responses that one class of a gateway's calls has in flight. More would overflow the queue of
 * a link, whose lost frames also stop the writes, and would be slow enough to be hedged, which multiplies them. Calls start in
 * arrival order. Owned by the event loop.
 */
public final class ResponseWindow {
    /** A call that expects less does not pass the window. */
    private static final long SMALL_RESPONSE_BYTES = 16 << 10;

    /** A call that waits for an unavailable shard, or whose request has ended, must not block the others for longer. */
    private static final long MAX_HOLD_NANOS = 500 * MILLISECOND;

    /** A link may queue a quarter of the bytes for all peers, and each class of calls takes half of that. */
    private static final int PEER_QUEUE_DIVISOR = 8;

    /** The bytes of an item in the last responses of one kind. It rises at once, and falls slowly. */
    public static final class ItemSize {
        private double byteCount = 32;

        public void addSample(int responseBytes, int itemCount) {
            double sample = (double) responseBytes / Math.max(1, itemCount);
            byteCount = Math.max(sample, byteCount + (sample - byteCount) / 8);
        }

        public long estimateBytes(int itemCount) {
            return (long) (byteCount * itemCount);
        }
    }

    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final long maxWaitNanos;
    private final CoalescingTask startTask;
    private final ArrayDeque<Ticket> waitingTickets = new ArrayDeque<>();
    private long heldBytes;

    /** A call that has waited for maxWaitNanos is refused. */
    public ResponseWindow(ServerContext context, Dispatcher dispatcher, long maxWaitNanos) {
        this.context = context;
        this.dispatcher = dispatcher;
        this.maxWaitNanos = maxWaitNanos;
        startTask = new CoalescingTask(context, this::startWaitingCalls);
    }

    /** Like {@link Dispatcher#startCall}. expectedBytes is asked again when the call starts. */
    public void startCall(int shardId, GroupRequest request, LongSupplier expectedBytes, Call call) {
        if (expectedBytes.getAsLong() < SMALL_RESPONSE_BYTES) {
            dispatcher.startCall(shardId, request, call);
        } else {
            waitingTickets.addLast(new Ticket(shardId, request, expectedBytes, call));
            startWaitingCalls();
        }
    }

    private void startWaitingCalls() {
        long maxBytes = context.platform().memory().getBudget().getPeerQueueBytes()
                / PEER_QUEUE_DIVISOR
                / context.gatewayCount();
        while (!waitingTickets.isEmpty()) {
            Ticket ticket = waitingTickets.getFirst();
            if (ticket.call.isAbandoned()) {
                waitingTickets.removeFirst();
            } else if (context.getNanoTime() - ticket.arrivalNanos > maxWaitNanos) {
                waitingTickets
                        .removeFirst()
                        .call
                        .handleFailure(
                                ErrorCode.RESOURCE_EXHAUSTED,
                                "server " + context.serverId() + " has too many large reads in flight");
            } else if (heldBytes <= maxBytes) {
                waitingTickets.removeFirst().start();
            } else {
                return;
            }
        }
    }

    /** One call, from its arrival until it has left the window. */
    private final class Ticket implements Call {
        final Call call;
        final long arrivalNanos = context.getNanoTime();
        private final int shardId;
        private final GroupRequest request;
        private final LongSupplier expectedBytes;
        private EventLoop.@Nullable Timer holdTimer;
        private long byteCount;

        Ticket(int shardId, GroupRequest request, LongSupplier expectedBytes, Call call) {
            this.shardId = shardId;
            this.request = request;
            this.expectedBytes = expectedBytes;
            this.call = call;
        }

        void start() {
            byteCount = expectedBytes.getAsLong();
            heldBytes += byteCount;
            holdTimer = context.platform().loop().schedule(MAX_HOLD_NANOS, this::releaseBytes);
            dispatcher.startCall(shardId, request, this);
        }

        @Override
        public boolean isAbandoned() {
            return call.isAbandoned();
        }

        @Override
        public void handleResponse(CallResponse response) {
            releaseBytes();
            call.handleResponse(response);
        }

        @Override
        public void handleFailure(ErrorCode code, String message) {
            releaseBytes();
            call.handleFailure(code, message);
        }

        private void releaseBytes() {
            if (holdTimer != null) {
                holdTimer.cancel();
                holdTimer = null;
                heldBytes -= byteCount;
                startTask.runSoon();
            }
        }
    }
}
