package io.stitchgraph.simulation;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;

/** The client of a ban request that reaches its server's socket now, and waits there while the server is paused. */
final class BanSender implements BanRequest.Sender {
    private final EventLoop loop;
    private final long arrivalNanos;
    private long receivedNanos;
    private boolean isCancelled;

    BanSender(EventLoop loop) {
        this.loop = loop;
        arrivalNanos = loop.getNanoTime();
    }

    /** Call it when the server reads the request. Like a real server, it has no earlier proof that the request had begun. */
    void markReceived() {
        receivedNanos = loop.getNanoTime();
    }

    void cancelRequest() {
        isCancelled = true;
    }

    @Override
    public long getMaxAgeNanos() {
        return loop.getNanoTime() - arrivalNanos;
    }

    @Override
    public long getMinAgeNanos() {
        return loop.getNanoTime() - receivedNanos;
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
