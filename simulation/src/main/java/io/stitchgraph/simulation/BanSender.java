package io.stitchgraph.simulation;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.RequestOrigin;

/** The client of a ban request that reaches its server's socket now, and waits there while the server is paused. */
final class BanSender implements BanRequest.Sender {
    private final EventLoop loop;
    private final RequestOrigin origin;
    private final long arrivalNanos;
    private boolean isCancelled;

    /** Like a real server, one that has been paused for pausedNanos takes the start of the pause for the arrival. */
    BanSender(EventLoop loop, RequestOrigin origin, long pausedNanos) {
        this.loop = loop;
        this.origin = origin;
        arrivalNanos = loop.getNanoTime() - pausedNanos;
    }

    void cancelRequest() {
        isCancelled = true;
    }

    @Override
    public long getMaxAgeNanos() {
        return loop.getNanoTime() - arrivalNanos;
    }

    @Override
    public RequestOrigin getOrigin() {
        return origin;
    }

    @Override
    public void confirmWaiting(Callback<Boolean> callback) {
        loop.execute(() -> {
            if (isCancelled) {
                callback.handleFailure(ErrorCode.UNAVAILABLE, "the client cancelled the request");
            } else {
                callback.handleSuccess(true);
            }
        });
    }
}
