package io.stitchgraph.workload.load;

import io.netty.channel.EventLoop;
import io.stitchgraph.workload.check.Oracle;
import io.stitchgraph.workload.load.Connection.Attempt;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One event loop and its connections, which outlive the stages. Writes and reads have separate pools, so that stalled
 * writes do not delay reads. The event loop owns all state; connect and startStage may be called from any thread.
 */
final class Worker implements Connection.Listener {
    private static final long TICK_MILLIS = 20;

    final int index;
    final EventLoop eventLoop;
    final BenchmarkSettings settings;
    final Oracle oracle;
    final Tally tally;
    final ConnectionPool writePool;
    final ConnectionPool readPool;
    private final CompletableFuture<Void> connected = new CompletableFuture<>();
    private @Nullable StageRun run;

    Worker(
            int index,
            EventLoop eventLoop,
            List<Server> servers,
            BenchmarkSettings settings,
            Oracle oracle,
            Tally tally) {
        this.index = index;
        this.eventLoop = eventLoop;
        this.settings = settings;
        this.oracle = oracle;
        this.tally = tally;
        int poolSize = settings.connectionCount() / settings.threadCount() / 2;
        int poolIndex = settings.slice().index() * settings.threadCount() + index;
        writePool = new ConnectionPool(eventLoop, servers, poolIndex, poolSize, this);
        readPool = new ConnectionPool(eventLoop, servers, poolIndex, poolSize, this);
    }

    /** Completes once every reachable server has all of its connections, and fails if no server is reachable. */
    CompletableFuture<Void> connect() {
        eventLoop.execute(() -> {
            writePool.maintain(0);
            readPool.maintain(0);
            eventLoop.scheduleWithFixedDelay(this::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        });
        return connected;
    }

    /** originNanos is the value of System.nanoTime at the stage's time 0. The previous stage must have finished. */
    CompletableFuture<StageRun.Result> startStage(Stage stage, long originNanos) {
        StageRun newRun = new StageRun(this, stage, originNanos);
        eventLoop.execute(() -> {
            run = newRun;
            newRun.sendDueRequests();
        });
        return newRun.result;
    }

    @Override
    public void handleResponse(Attempt attempt, int status, byte[] body, int bodyLength) {
        if (run != null) {
            run.handleResponse(attempt, status, body, bodyLength);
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
            if (writePool.hasIdleConnection()) {
                connected.complete(null);
            } else {
                connected.completeExceptionally(
                        new IOException("no server is reachable: " + writePool.getLastConnectError()));
            }
        }
        if (!connected.isDone()) {
            return; // Reconnecting to a dead server would keep the pools connecting.
        }
        long stageNanos = run == null ? 0 : run.getNowNanos();
        writePool.maintain(stageNanos);
        readPool.maintain(stageNanos);
        if (run != null) {
            run.sendDueRequests();
            run.checkCompletion();
        }
    }
}
