package io.stitchgraph.replication.log;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.replication.Scrubber;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Verifies the durable batches of the write-ahead log in the background. All that a segment is needed for is also in
 * memory, so the repair is a new segment that makes the damaged one obsolete. Owned by the event loop.
 */
final class LogScrubber implements Scrubber.Target {
    /** The batches from sequence to before endSequence, of which the first is at offset. */
    private record Range(Segment segment, long offset, long sequence, long endSequence) {}

    /** The rest of a range after a step, or the whole range and the reason for its damage. */
    private record StepResult(Range rest, String damage) {}

    private final LogSegments segments;
    private final WriteAheadLog writeAheadLog;
    private final Runnable startSegment;

    LogScrubber(LogSegments segments, WriteAheadLog writeAheadLog, Runnable startSegment) {
        this.segments = segments;
        this.writeAheadLog = writeAheadLog;
        this.startSegment = startSegment;
    }

    @Override
    public Scrubber.Pass startPass() {
        Deque<Range> ranges = new ArrayDeque<>();
        long endSequence = writeAheadLog.getDurableSequence() + 1;
        for (Segment segment : segments.listUsedSegments().reversed()) {
            if (segment.firstSequence < endSequence) {
                ranges.addFirst(new Range(segment, 0, segment.firstSequence, endSequence));
                endSequence = segment.firstSequence;
            }
        }
        return listener -> runStep(ranges, listener);
    }

    private void runStep(Deque<Range> ranges, Scrubber.StepListener listener) {
        ranges.removeIf(range -> !segments.isUsed(range.segment()));
        Range range = ranges.poll();
        if (range == null) {
            listener.finishStep(0, true);
            return;
        }
        segments.runOnWorker(() -> verifyRange(range), result -> {
            if (!result.damage().isEmpty()) {
                if (segments.isUsed(range.segment())) {
                    segments.markDamaged(range.segment(), result.damage());
                    startSegment.run();
                }
            } else if (result.rest().sequence() < range.endSequence()) {
                ranges.addFirst(result.rest());
            }
            listener.finishStep(result.rest().offset() - range.offset(), false);
        });
    }

    /** Runs on the worker that renames and deletes segments, so the file still exists. */
    private StepResult verifyRange(Range range) {
        try (DiskFile file = segments.openSegment(range.segment())) {
            byte[] bytes = readBytes(file, range.offset(), Scrubber.STEP_BYTES);
            int firstBatchBytes = LogBatch.readPaddedLength(bytes);
            if (firstBatchBytes > bytes.length) {
                bytes = readBytes(file, range.offset(), firstBatchBytes);
            }
            int offset = 0;
            long sequence = range.sequence();
            while (sequence < range.endSequence()) {
                LogBatch batch = LogBatch.decode(bytes, offset, segments.getBatchSalt(range.segment()));
                if (batch == null || batch.sequence() != sequence) {
                    break;
                }
                offset += batch.paddedBytes();
                sequence++;
            }
            // A later batch may only be cut off by the end of bytes. The next step starts with it.
            if (offset == 0) {
                throw new CorruptDataException(
                        "it lacks an intact batch with sequence=%d at offset=%d".formatted(sequence, range.offset()));
            }
            return new StepResult(
                    new Range(range.segment(), range.offset() + offset, sequence, range.endSequence()), "");
        } catch (CorruptDataException | DamagedEntryException failure) {
            return new StepResult(range, String.valueOf(failure.getMessage()));
        }
    }

    private static byte[] readBytes(DiskFile file, long offset, int maxBytes) {
        byte[] bytes = new byte[Math.clamp(file.getSize() - offset, 0, maxBytes)];
        file.read(offset, ByteBuffer.wrap(bytes));
        return bytes;
    }
}
