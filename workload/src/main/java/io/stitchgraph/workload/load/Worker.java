package io.stitchgraph.workload.load;

import io.netty.channel.ManualIoEventLoop;
import io.stitchgraph.workload.check.Oracle;
import io.stitchgraph.workload.load.Sender.AnswerDecoder;
import io.stitchgraph.workload.load.Sender.Attempt;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One event loop and its senders, which outlive the stages. Writes and reads have separate pools, so that stalled
 * writes do not delay reads. The event loop owns all state; connect, startStage and close may be called from any thread.
 */
final class Worker implements Sender.Listener {
    private static final long TICK_MILLIS = 20;
    private static final long DO_NOT_BLOCK = -1;
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    final int index;
    final BenchmarkSettings settings;
    final Oracle oracle;
    final Tally tally;
    final Sender writePool;
    final Sender readPool;
    private final ManualIoEventLoop eventLoop = new ManualIoEventLoop(null, ConnectionPool.createIoHandlerFactory());
    private final boolean isPolling;
    private final CompletableFuture<Void> connected = new CompletableFuture<>();
    private @Nullable StageRun run;

    /** A response that the current poll returns arrived after this value of System.nanoTime. */
    private long previousPollNanos;

    Worker(int index, boolean isPolling, Driver driver, BenchmarkSettings settings, Oracle oracle, Tally tally) {
        this.index = index;
        this.isPolling = isPolling;
        this.settings = settings;
        this.oracle = oracle;
        this.tally = tally;
        int poolSize = settings.connectionCount() / settings.threadCount() / 2;
        int poolIndex = settings.slice().index() * settings.threadCount() + index;
        writePool = driver.createSender(eventLoop, poolIndex, poolSize, this);
        readPool = driver.createSender(eventLoop, poolIndex, poolSize, this);
    }

    /** Runs the event loop on the calling thread until close. */
    void runLoop() {
        eventLoop.setOwningThread(Thread.currentThread());
        while (!eventLoop.isTerminated()) {
            long dueNanos = run == null ? Stage.NEVER : run.sendDueRequests();
            long waitNanos = run == null || dueNanos == Stage.NEVER ? MAX_WAIT_NANOS : dueNanos - run.getNowNanos();
            long pollNanos = System.nanoTime();
            eventLoop.run(isPolling || waitNanos <= 0 ? DO_NOT_BLOCK : waitNanos);
            previousPollNanos = pollNanos;
        }
    }

    void close() {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Completes once every reachable server has all of its connections, and fails if no server is reachable. */
    CompletableFuture<Void> connect() {
        eventLoop.execute(() -> {
            writePool.maintain();
            readPool.maintain();
            eventLoop.scheduleWithFixedDelay(this::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        });
        return connected;
    }

    /** originNanos is the value of System.nanoTime at the stage's time 0. The previous stage must have finished. */
    CompletableFuture<StageRun.Result> startStage(Stage stage, long originNanos) {
        StageRun newRun = new StageRun(this, stage, originNanos);
        eventLoop.execute(() -> run = newRun);
        return newRun.result;
    }

    @Override
    public void handleAnswer(Attempt attempt, AnswerDecoder decoder, long arrivalNanos) {
        if (run != null) {
            // The client takes the time on its own thread, where this loop's delay does not count.
            if (isPolling && settings.protocol() == Protocol.HTTP) {
                run.recordReceiveDelay(attempt, arrivalNanos - previousPollNanos);
            }
            run.handleAnswer(attempt, decoder, arrivalNanos);
        }
    }

    @Override
    public void handleRejection(String message) {
        if (run != null) {
            run.result.completeExceptionally(new IOException(message));
        }
    }

    @Override
    public void handleFailure(Attempt attempt, String cause) {
        if (run != null) {
            run.handleFailure(attempt, cause);
        }
    }

    private void runTick() {
        if (!connected.isDone() && !writePool.isConnecting() && !readPool.isConnecting()) {
            if (writePool.hasCapacity()) {
                connected.complete(null);
            } else {
                connected.completeExceptionally(
                        new IOException("no server is reachable: " + writePool.getLastConnectError()));
            }
        }
        if (!connected.isDone()) {
            return; // Reconnecting to a dead server would keep the pools connecting.
        }
        writePool.maintain();
        readPool.maintain();
        if (run != null) {
            run.checkCompletion();
        }
    }
}
