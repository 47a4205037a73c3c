package io.stitchgraph.replication.log;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.DurationHistogram;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.platform.VolatileMarker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * Group commit for all groups of a server. Records collect in the open batch while the previous batch is written; each
 * batch costs one write and one sync on the log worker. The volatile marker receives a batch's sequence number before
 * the event loop learns that the batch is durable. Owned by the event loop.
 */
final class WriteAheadLog {
    static final int DISK_INCARNATION_SLOT = 0;
    static final int SEQUENCE_SLOT = 1;

    private static final int MAX_RETAINED_BUFFER_BYTES = 4 << 20;

    /** Supplies the records that make the start of a segment a sufficient place to begin recovery. */
    interface SegmentHeader {
        /** Appends those records, and returns the sequence of the oldest batch that holds a needed entry. */
        long appendRecords();
    }

    private final EventLoop loop;
    private final Executor worker;
    private final VolatileMarker marker;
    private final LogSegments segments;
    private final DurationHistogram syncDurations;
    private final SegmentHeader segmentHeader;
    private final Runnable flushTask = this::flushBatch;
    private final Deque<Runnable> openWaiters = new ArrayDeque<>();
    private final Deque<Runnable> sealedWaiters = new ArrayDeque<>();
    private ByteWriter openBatch = new ByteWriter();
    private ByteWriter sealedBatch = new ByteWriter();
    private long openSequence;
    private long durableSequence;
    private boolean isFlushScheduled;
    private long writeStartNanos;
    private long lastWriteNanos;

    WriteAheadLog(Platform platform, LogSegments segments, long lastSequence, SegmentHeader segmentHeader) {
        loop = platform.loop();
        worker = loop.createWorker(EventLoop.WorkerKind.LOG);
        marker = platform.marker();
        syncDurations = platform.stepDurations().getHistogram(TimedStep.SYNC);
        this.segments = segments;
        this.segmentHeader = segmentHeader;
        durableSequence = lastSequence;
        openSequence = lastSequence + 1;
        LogBatch.begin(openBatch);
    }

    /** Starts a new segment, so that a torn batch is never overwritten, and blocks until its header is durable. */
    void writeFirstBatch(long diskIncarnation) {
        rollSegment();
        sealBatch().run();
        marker.setSlot(DISK_INCARNATION_SLOT, diskIncarnation);
        finishBatch();
    }

    /** Adds record to the open batch and returns that batch's sequence. */
    long appendRecord(LogRecord record) {
        record.encode(openBatch);
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.runAfterBatch(flushTask);
        }
        return openSequence;
    }

    long getDurableSequence() {
        return durableSequence;
    }

    boolean isDurable(long sequence) {
        return sequence <= durableSequence;
    }

    /** Runs task once the batch sequence is durable, which may be now. */
    void runWhenDurable(long sequence, Runnable task) {
        if (isDurable(sequence)) {
            task.run();
        } else {
            (sequence == openSequence ? openWaiters : sealedWaiters).add(task);
        }
    }

    /** Returns the duration of the last write and sync, or of the current one if that is longer. */
    long getSyncNanos() {
        return isWriting() ? Math.max(lastWriteNanos, loop.getNanoTime() - writeStartNanos) : lastWriteNanos;
    }

    private boolean isWriting() {
        return durableSequence < openSequence - 1;
    }

    private void flushBatch() {
        if (!isWriting() && openBatch.getLength() > LogBatch.HEADER_BYTES) {
            if (segments.shouldRoll(LogBatch.getPaddedLength(openBatch.getLength()))) {
                rollSegment();
            }
            Runnable write = sealBatch();
            worker.execute(() -> {
                write.run();
                loop.execute(this::finishBatch);
            });
        }
        isFlushScheduled = false;
    }

    private void rollSegment() {
        segments.rollSegment(openSequence);
        long oldestNeededSequence = Math.min(segmentHeader.appendRecords(), openSequence);
        openWaiters.add(() -> segments.releaseSegmentsBefore(oldestNeededSequence));
    }

    /** Closes the open batch and returns the blocking task that makes it durable. */
    private Runnable sealBatch() {
        ByteWriter batch = openBatch;
        openBatch = sealedBatch.getArray().length > MAX_RETAINED_BUFFER_BYTES ? new ByteWriter() : sealedBatch;
        sealedBatch = batch;
        LogBatch.begin(openBatch);
        sealedWaiters.addAll(openWaiters);
        openWaiters.clear();
        Segment segment = segments.getCurrent();
        DiskFile file = requireNonNull(segment.file);
        long offset = segment.usedBytes;
        segment.usedBytes += LogBatch.getPaddedLength(batch.getLength());
        long sequence = openSequence++;
        writeStartNanos = loop.getNanoTime();
        return () -> {
            file.write(offset, LogBatch.seal(batch, segments.getBatchSalt(segment), segments.getBinding(), sequence));
            file.sync();
            marker.setSlot(SEQUENCE_SLOT, sequence);
        };
    }

    private void finishBatch() {
        durableSequence++;
        lastWriteNanos = loop.getNanoTime() - writeStartNanos;
        syncDurations.addDuration(lastWriteNanos);
        while (!sealedWaiters.isEmpty()) {
            sealedWaiters.removeFirst().run();
        }
        flushBatch();
    }
}
