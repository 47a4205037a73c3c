package io.stitchgraph.protocol.root.state;

import io.stitchgraph.platform.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A pipeline of three threads, which decode, stitch and encode consecutive entries at the same time. Every task passes
 * all three and then the event loop, so each stage sees the tasks in the order of their submission.
 */
public final class StitchWorkers {
    private final EventLoop loop;
    private final Executor decodeWorker;
    private final Executor stitchWorker;
    private final Executor encodeWorker;

    public StitchWorkers(EventLoop loop) {
        this.loop = loop;
        decodeWorker = loop.createWorker(EventLoop.WorkerKind.COMPUTE);
        stitchWorker = loop.createWorker(EventLoop.WorkerKind.COMPUTE);
        encodeWorker = loop.createWorker(EventLoop.WorkerKind.COMPUTE);
    }

    <S, T> void submitTask(Runnable decode, Supplier<S> stitch, Function<S, T> encode, Consumer<T> onDone) {
        decodeWorker.execute(() -> {
            decode.run();
            stitchWorker.execute(() -> {
                S stitched = stitch.get();
                encodeWorker.execute(() -> {
                    T result = encode.apply(stitched);
                    loop.execute(() -> onDone.accept(result));
                });
            });
        });
    }
}
