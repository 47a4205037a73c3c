package io.stitchgraph.protocol.job;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.job.model.WorkerReport;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.JobMessage;
import io.stitchgraph.storage.edge.SnapshotUnavailableException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a {@link JobProgram} runs on: a low-priority thread, memory, and steps with the job's other workers.
 *
 * <p>A program is a chain of continuations. It calls one method that takes a continuation, on its thread, and returns.
 * All workers must make the same sequence of calls of {@link #runExchange}, {@link #gatherValues} and {@link
 * #finishCommand}, each of which is one barrier. After the job has ended, no continuation runs. An exception in one
 * fails the job.
 */
public final class Worker {
    private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
    private static final int INDEXES_PER_TASK = 16 << 10;
    private static final int MAX_BUFFER_BYTES = 4 << 20;

    private static final long MAX_SLICE_INTERVAL_NANOS = 4_000_000;

    private record ReceivedBlock(JobMessage.BlockId id, Bytes records) {}

    private final JobHost host;
    private final WorkerGroup group;
    private final int workerId;
    private final int blockBytes;
    private final long heapShareBytes;
    private final EventLoop loop;
    private final Executor executor;
    private final Executor secondExecutor;
    private final JobMemory memory;
    private final BlockChannel channel;
    private final AtomicLong busyNanos = new AtomicLong();
    private volatile int progressPermille;
    private volatile boolean isClosed;
    private @Nullable JobProgram program;

    // Owned by the worker's thread.
    private final List<ReceivedBlock> earlyBlocks = new ArrayList<>();
    private @Nullable ExchangeDriver driver;
    private @Nullable Consumer<long[][]> onValues;
    private int step;

    Worker(JobHost host, WorkerGroup group, int workerId, int blockBytes, long heapShareBytes) {
        this.host = host;
        this.group = group;
        this.workerId = workerId;
        this.blockBytes = blockBytes;
        this.heapShareBytes = heapShareBytes;
        loop = host.getPlatform().loop();
        executor = loop.createWorker(EventLoop.WorkerKind.BATCH);
        secondExecutor = loop.createWorker(EventLoop.WorkerKind.BATCH);
        memory = new JobMemory(host.getPlatform().memory(), host.getBudget());
        channel = new BlockChannel(
                host, group, workerId, (id, records) -> submitTask(() -> handleBlock(new ReceivedBlock(id, records))));
    }

    public int getWorkerId() {
        return workerId;
    }

    public int getWorkerCount() {
        return group.getAssignments().size();
    }

    public int getShardId() {
        return group.getAssignments().get(workerId).shardId();
    }

    public int getServerId(int anyWorkerId) {
        return group.getServerId(anyWorkerId);
    }

    /** Returns the size of a full block. It shrinks as more workers share a heap. */
    public int getBlockBytes() {
        return blockBytes;
    }

    /**
     * Returns the heap that each of a program's few buffers may take. All workers of a server fill theirs at the same
     * time, so nothing on the heap may be bounded only by a constant, or by a count of keys.
     */
    public int getBufferBytes() {
        return (int) Math.min(heapShareBytes, MAX_BUFFER_BYTES);
    }

    /** Like {@link #getBufferBytes} without its constant upper bound, for a buffer that all shards share. */
    public long getHeapShareBytes() {
        return heapShareBytes;
    }

    /** Thread-safe. */
    public long getNanoTime() {
        return loop.getNanoTime();
    }

    public JobMemory getMemory() {
        return memory;
    }

    /** Reports a fraction from 0 to 1 to {@link Job#getProgress}. Thread-safe. */
    public void setProgress(double fraction) {
        progressPermille = (int) Math.clamp(1000 * fraction, 0, 1000);
    }

    public void runExchange(Exchange exchange, Runnable next) {
        runExchange(exchange, new long[0], _ -> next.run());
    }

    /**
     * Combines {@link #runExchange(Exchange, Runnable)} and {@link #gatherValues} in one barrier. values is read after
     * this worker's last reply, so the exchange may still change it.
     */
    public void runExchange(Exchange exchange, long[] values, Consumer<long[][]> next) {
        driver = new ExchangeDriver(this, exchange, () -> gatherValues(values, next));
        submitTask(driver::sendBlocks);
        List<ReceivedBlock> blocks = List.copyOf(earlyBlocks);
        earlyBlocks.clear();
        blocks.forEach(block -> submitTask(() -> handleBlock(block)));
    }

    /** Continues the current exchange, if any, whose {@link Exchange#hasInput} may have become true. */
    public void resumeExchange() {
        if (driver != null) {
            driver.resumeProducing();
        }
    }

    /** Runs work beside the program, after all earlier such work. It must not use {@link #getMemory}. */
    public void callOnSecondThread(Runnable work, Runnable next) {
        secondExecutor.execute(() -> runTask(() -> {
            work.run();
            submitTask(next);
        }));
    }

    /** Passes the values of all workers, by worker id. They go through the coordinator, so they must be few. */
    public void gatherValues(long[] values, Consumer<long[][]> next) {
        onValues = next;
        var writer = new ByteWriter().writeVarint(values.length);
        Arrays.stream(values).forEach(writer::writeVarint);
        submitLoopTask(() -> group.handleArrival(workerId, false, writer.toByteArray()));
    }

    /** Returns the sum of one element of the gathered values of all workers. */
    public static long sumValues(long[][] values, int index) {
        return Arrays.stream(values).mapToLong(row -> row[index]).sum();
    }

    /** Ends the current command with a small result for the coordinator. */
    public void finishCommand(byte[] result) {
        submitLoopTask(() -> group.handleArrival(workerId, true, result));
    }

    /** Calls slice, which should take a few milliseconds at most, until it returns false. */
    public void runSlices(BooleanSupplier slice, Runnable next) {
        submitTask(() -> {
            if (slice.getAsBoolean()) {
                runSlices(slice, next);
            } else {
                next.run();
            }
        });
    }

    /** Calls action for each index from 0 to count - 1, in slices. */
    public void forEachIndex(int count, IntConsumer action, Runnable next) {
        int[] start = {0};
        runSlices(
                () -> {
                    int end = start[0] + Math.min(INDEXES_PER_TASK, count - start[0]);
                    for (int index = start[0]; index < end; index++) {
                        action.accept(index);
                    }
                    start[0] = end;
                    return end < count;
                },
                next);
    }

    /** Runs call on the event loop. It must pass one result to its argument, from any thread, or fail the job. */
    public <T> void callOnLoop(Consumer<Consumer<T>> call, Consumer<T> next) {
        submitLoopTask(() -> call.accept(result -> submitTask(() -> next.accept(result))));
    }

    /** Like {@link #callOnLoop}, for a call that sends byteCount bytes. It yields to checks as the blocks of an exchange do. */
    public <T> void sendOnLoop(int byteCount, Consumer<Consumer<T>> call, Consumer<T> next) {
        callOnLoop(onDone -> host.paceTransfer(byteCount, () -> runTask(() -> call.accept(onDone))), next);
    }

    /** Returns the timeout of a wait that has lasted waitedNanos; see {@link JobTimeouts}. Called on the event loop. */
    public long extendTimeout(long baseTimeoutNanos, long waitedNanos) {
        return baseTimeoutNanos
                + JobTimeouts.computeExtensionNanos(group.getAgeTicks() * JobTimeouts.TICK_NANOS - waitedNanos);
    }

    /**
     * Calls slice on the event loop until it returns false, and yields to checks. A slice should take about 50
     * microseconds. It may use the program's state unless another chain of continuations does so meanwhile.
     */
    public void runSlicesOnLoop(BooleanSupplier slice, Runnable next) {
        loop.execute(() -> host.getLoopPacer()
                .submitLoopStep(
                        MAX_SLICE_INTERVAL_NANOS,
                        () -> runTask(() -> {
                            if (slice.getAsBoolean()) {
                                runSlicesOnLoop(slice, next);
                            } else {
                                submitTask(next);
                            }
                        })));
    }

    /** Fails the job, and names this server. Thread-safe. */
    public void failJob(JobFailure.Cause cause, String message) {
        var failure = new JobFailure(
                cause,
                host.getServerId(),
                "shard %d on server %d: %s".formatted(getShardId(), host.getServerId(), message));
        isClosed = true;
        loop.execute(() -> group.fail(failure));
    }

    /** Returns true once the job has ended on this server. Thread-safe. */
    public boolean isClosed() {
        return isClosed;
    }

    void setProgram(JobProgram program) {
        this.program = program;
    }

    BlockChannel getChannel() {
        return channel;
    }

    WorkerReport getReport() {
        return new WorkerReport(
                workerId,
                busyNanos.get(),
                channel.getSentBytes(),
                channel.getReceivedBytes(),
                memory.getMemoryBytes(),
                memory.getSpilledBytes(),
                progressPermille);
    }

    void handleRelease(JobMessage.Release release) {
        channel.discardReplies();
        submitTask(() -> {
            step++;
            driver = null;
            var payload = new ByteReader(release.payload());
            if (release.isCommand()) {
                requireNonNull(program).runCommand(payload);
            } else {
                Consumer<long[][]> next = requireNonNull(onValues);
                onValues = null;
                next.accept(payload.readList(Worker::decodeValues).toArray(long[][]::new));
            }
        });
    }

    void close() {
        isClosed = true;
        channel.close();
        executor.execute(() -> {
            memory.releaseAll();
            loop.execute(requireNonNull(program)::close);
        });
    }

    /** Called on the worker's thread, on which onReply runs too. */
    void sendBlock(int receiverId, Bytes records, Consumer<Bytes> onReply) {
        submitLoopTask(() -> channel.sendBlock(receiverId, records, reply -> submitTask(() -> onReply.accept(reply))));
    }

    void submitTask(Runnable task) {
        executor.execute(() -> runTask(task));
    }

    private void submitLoopTask(Runnable task) {
        loop.execute(() -> runTask(task));
    }

    /** A block can precede this worker's call of runExchange, and the release of the barrier before that call. */
    private void handleBlock(ReceivedBlock block) {
        if (driver == null || block.id().step() != step) {
            earlyBlocks.add(block);
            return;
        }
        Bytes reply = driver.handleBlock(block.id().senderId(), block.records());
        submitLoopTask(() -> channel.sendReply(block.id(), reply));
    }

    /** After an exception the program's state is undefined, so no later task runs. */
    private void runTask(Runnable task) {
        if (isClosed) {
            return;
        }
        long startNanos = loop.getNanoTime();
        try {
            task.run();
        } catch (JobException exception) {
            failJob(exception.getFailureCause(), String.valueOf(exception.getMessage()));
        } catch (CorruptDataException | SnapshotUnavailableException | UncheckedIOException exception) {
            failJob(JobFailure.Cause.UNAVAILABLE, String.valueOf(exception.getMessage()));
        } catch (InternalError error) {
            // The JVM reports an I/O error of a mapped file this way, at some point after the access.
            failJob(JobFailure.Cause.UNAVAILABLE, "cannot access the job's scratch file: " + error.getMessage());
        } catch (RuntimeException exception) {
            LOGGER.error("The worker of shard {} failed", getShardId(), exception);
            failJob(JobFailure.Cause.INTERNAL, exception.toString());
        }
        busyNanos.addAndGet(loop.getNanoTime() - startNanos);
    }

    private static long[] decodeValues(ByteReader reader) {
        ByteReader row = reader.readSlice();
        long[] values = new long[row.readLength()];
        Arrays.setAll(values, _ -> row.readVarint());
        return values;
    }
}
