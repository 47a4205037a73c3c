package io.stitchgraph.protocol.restitch;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.job.JobException;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.storage.history.DeltaBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a worker read its shard's replica, which the event loop owns. Methods are called on the worker's thread, and so
 * are their functions and continuations unless stated otherwise. A replica that cannot answer fails the job.
 */
public final class ReplicaReader {
    private static final long WAIT_TIMEOUT_NANOS = 10_000 * MILLISECOND;
    private static final long MAX_POLL_NANOS = 50 * MILLISECOND;

    /** The reads of one slice on the event loop. */
    private static final int SLICE_SIZE = 256;

    /** The heap of one slice with the longest keys, whose array doubles as it grows. */
    private static final int MAX_SLICE_BYTES = SLICE_SIZE * 2 * Keys.MAX_LENGTH;

    /** Receives the state of one key. */
    public interface NodeConsumer {
        void acceptNode(int keyIndex, long label, boolean isBanned);
    }

    /** Receives the result for one position of the input. */
    public interface ResultConsumer<T> {
        void acceptResult(int position, T result);
    }

    /** Reads on the event loop, and then passes the results on the worker's thread. */
    private record Slice(Consumer<LabelIndex> read, Runnable passResults) {}

    private final Worker worker;
    private final EventLoop loop;
    private final Supplier<@Nullable ShardReplica> findReplica;

    /** findReplica is called on the event loop. */
    public ReplicaReader(Worker worker, EventLoop loop, Supplier<@Nullable ShardReplica> findReplica) {
        this.worker = worker;
        this.loop = loop;
        this.findReplica = findReplica;
    }

    /**
     * Calls attempt on the event loop until it returns a result, while the replica serves.
     *
     * @param expectation completes "its replica does not ..."
     */
    public <T> void pollReplica(String expectation, Function<ShardReplica, @Nullable T> attempt, Consumer<T> next) {
        worker.<T>callOnLoop(onDone -> poll(expectation, attempt, loop.getNanoTime(), onDone), next);
    }

    /** Must precede the other reads at version. */
    public void waitForVersion(long version, Runnable next) {
        pollReplica("reach version " + version, replica -> replica.findIndex(version), _ -> next.run());
    }

    /** Looks up the keys that getKeyIndex returns for the positions from 0 to count - 1, in that order. */
    public void findNodes(
            KeyDictionary keys,
            int count,
            IntUnaryOperator getKeyIndex,
            long version,
            NodeConsumer consumer,
            Runnable next) {
        byte[] key = new byte[Keys.MAX_LENGTH];
        IntFunction<Slice> createSlice = start -> {
            var batch = new NodeBatch();
            for (int position = start; position < getSliceEnd(start, count); position++) {
                batch.addKey(key, 0, keys.readKey(getKeyIndex.applyAsInt(position), key), version);
            }
            return new Slice(index -> index.findNodes(batch), () -> {
                for (int offset = 0; offset < batch.getCount(); offset++) {
                    consumer.acceptNode(
                            getKeyIndex.applyAsInt(start + offset), batch.getLabel(offset), batch.isBanned(offset));
                }
            });
        };
        runBatches(0, count, version, createSlice, next);
    }

    /** Calls read on the event loop for the label of each position. getLabel returns NONE to skip a position. */
    public <T> void readLabels(
            int count,
            IntToLongFunction getLabel,
            long version,
            BiFunction<LabelIndex, Long, @Nullable T> read,
            ResultConsumer<T> consumer,
            Runnable next) {
        IntFunction<Slice> createSlice = start -> {
            long[] labels = new long[getSliceEnd(start, count) - start];
            for (int offset = 0; offset < labels.length; offset++) {
                labels[offset] = getLabel.applyAsLong(start + offset);
            }
            List<@Nullable T> results = new ArrayList<>(labels.length);
            return new Slice(
                    index -> {
                        for (long label : labels) {
                            results.add(label == Labels.NONE ? null : read.apply(index, label));
                        }
                    },
                    () -> {
                        for (int offset = 0; offset < labels.length; offset++) {
                            if (labels[offset] != Labels.NONE) {
                                consumer.acceptResult(start + offset, requireNonNull(results.get(offset)));
                            }
                        }
                    });
        };
        runBatches(0, count, version, createSlice, next);
    }

    /**
     * Decodes the shard's delta records in (afterVersion, version] into batch, in order. For each record, consumer gets
     * the array to which the offsets of batch refer, and the record's index in batch. The job fails if one of those
     * versions activates a stage.
     */
    public void readDeltas(
            long afterVersion, long version, DeltaBatch batch, ObjIntConsumer<byte[]> consumer, Runnable next) {
        if (afterVersion >= version) {
            next.run();
            return;
        }
        worker.<Optional<ShardUpdate>>callOnLoop(
                onDone -> getReplica()
                        .readDeltas(
                                afterVersion,
                                worker.getBufferBytes(),
                                update -> onDone.accept(Optional.ofNullable(update))),
                result -> {
                    ShardUpdate update =
                            result.orElseThrow(() -> createFailure("have the deltas after version " + afterVersion));
                    update.truncateAt(version).blocks().forEach(block -> scanBlock(block, batch, consumer));
                    readDeltas(update.version(), version, batch, consumer, next);
                });
    }

    private static void scanBlock(DeltaBlock block, DeltaBatch batch, ObjIntConsumer<byte[]> consumer) {
        var deltas = new ByteReader(block.deltas());
        if (StageDelta.decodeIfPresent(deltas) instanceof StageDelta.Activate) {
            throw new JobException(JobFailure.Cause.UNAVAILABLE, "version " + block.version() + " activates a stage");
        }
        batch.beginVersion();
        while (deltas.hasRemaining()) {
            int count = batch.readRecords(deltas);
            for (int index = 0; index < count; index++) {
                consumer.accept(block.deltas(), index);
            }
        }
    }

    /** Returns the index for one slice on the event loop. */
    public LabelIndex getIndex(long version) {
        LabelIndex index = getReplica().findIndex(version);
        if (index == null) {
            throw createFailure("have version " + version + " any longer");
        }
        return index;
    }

    private static int getSliceEnd(int start, int count) {
        return start + Math.min(SLICE_SIZE, count - start);
    }

    private void runBatches(int start, int count, long version, IntFunction<Slice> createSlice, Runnable next) {
        if (start == count) {
            next.run();
            return;
        }
        int batchSize = SLICE_SIZE * Math.max(1, worker.getBufferBytes() / MAX_SLICE_BYTES);
        int end = start + Math.min(batchSize, count - start);
        List<Slice> slices = new ArrayList<>();
        for (int sliceStart = start; sliceStart < end; sliceStart = getSliceEnd(sliceStart, end)) {
            slices.add(createSlice.apply(sliceStart));
        }
        var unreadSlices = slices.iterator();
        worker.runSlicesOnLoop(
                () -> {
                    unreadSlices.next().read().accept(getIndex(version));
                    return unreadSlices.hasNext();
                },
                () -> {
                    slices.forEach(slice -> slice.passResults().run());
                    runBatches(end, count, version, createSlice, next);
                });
    }

    private <T> void poll(
            String expectation, Function<ShardReplica, @Nullable T> attempt, long startNanos, Consumer<T> onDone) {
        if (worker.isClosed()) {
            return;
        }
        ShardReplica replica = findReplica.get();
        T result = replica == null || replica.findEdgeStore() == null ? null : attempt.apply(replica);
        long elapsedNanos = loop.getNanoTime() - startNanos;
        if (result != null) {
            onDone.accept(result);
        } else if (replica == null || elapsedNanos > worker.extendTimeout(WAIT_TIMEOUT_NANOS, elapsedNanos)) {
            worker.failJob(JobFailure.Cause.UNAVAILABLE, "its replica does not " + expectation);
        } else {
            loop.schedule(
                    Math.clamp(elapsedNanos / 4, MILLISECOND, MAX_POLL_NANOS),
                    () -> poll(expectation, attempt, startNanos, onDone));
        }
    }

    private ShardReplica getReplica() {
        ShardReplica replica = findReplica.get();
        if (replica == null) {
            throw createFailure("exist any longer");
        }
        return replica;
    }

    private static JobException createFailure(String expectation) {
        return new JobException(JobFailure.Cause.UNAVAILABLE, "its replica does not " + expectation);
    }
}
