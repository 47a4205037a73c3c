package io.stitchgraph.replication.log;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.replication.Scrubber;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The files of the write-ahead log. Overwriting allocated blocks makes a sync cheap, so segments are zero-filled or
 * recycled in the background before they are needed. They start small and double in size, which keeps an idle server
 * small. If no spare segment is ready, the current one grows. Owned by the event loop.
 */
final class LogSegments {
    private static final int MIN_SEGMENT_BYTES = 64 << 10;
    private static final int MAX_SEGMENT_BYTES = 16 << 20;

    /** The size of the first segment and of each synced piece of a zero fill, which can delay a sync of the log. */
    private static final int FILL_BYTES = 256 << 10;

    private final Directory directory;
    private final EventLoop loop;
    private final Executor worker;
    private final Random random;
    private final Scrubber scrubber;
    private final long binding;
    private final int fullCapacity;
    private final Deque<Segment> usedSegments;
    private final Deque<Segment> readySpares = new ArrayDeque<>();

    /** Counts the spares that are ready or being prepared. */
    private int spareCount;

    private long maxSpareCount = 1;
    private long nextNumber;
    private boolean isRollRequested;

    /** The segments with lower numbers may hold bytes that must be erased. They are deleted instead of recycled. */
    private long firstCleanNumber;

    /** Blocks until the first spare is ready. */
    LogSegments(
            Platform platform,
            Directory directory,
            List<Segment> recoveredSegments,
            int checkpointBytes,
            long binding,
            Scrubber scrubber) {
        this.binding = binding;
        this.scrubber = scrubber;
        this.directory = directory;
        loop = platform.loop();
        worker = loop.createWorker(EventLoop.WorkerKind.BACKGROUND);
        random = platform.random();
        fullCapacity = LogBatch.getPaddedLength(Math.clamp(checkpointBytes, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES));
        usedSegments = new ArrayDeque<>(recoveredSegments);
        nextNumber = usedSegments.isEmpty() ? 0 : usedSegments.getLast().number + 1;
        Segment first = createSpare(Math.min(FILL_BYTES, fullCapacity));
        fillSegment(first);
        readySpares.add(first);
    }

    int getFullCapacity() {
        return fullCapacity;
    }

    Segment getCurrent() {
        return usedSegments.getLast();
    }

    long getBinding() {
        return binding;
    }

    long getBatchSalt(Segment segment) {
        return segment.salt ^ binding;
    }

    List<Segment> listUsedSegments() {
        return List.copyOf(usedSegments);
    }

    boolean isUsed(Segment segment) {
        return usedSegments.contains(segment);
    }

    /** Blocks. */
    DiskFile openSegment(Segment segment) {
        return directory.openLogFile(segment.getName());
    }

    /** Runs task before any segment that is used now is recycled or deleted, and then onDone on the loop. */
    <T> void runOnWorker(Supplier<T> task, Consumer<T> onDone) {
        worker.execute(() -> {
            T result = task.get();
            loop.execute(() -> onDone.accept(result));
        });
    }

    /** Makes the next batch start a new segment, whose header moves on the groups that need the damaged one. */
    void markDamaged(Segment segment, String reason) {
        segment.isDamaged = true;
        isRollRequested = true;
        scrubber.reportDamage(
                segment.getPath(),
                "file %s is damaged or misplaced: %s; rewriting its records from memory"
                        .formatted(segment.getPath(), reason));
    }

    /** Makes every present segment stale, and replaces the spares, which keep the bytes of their earlier use. */
    void expireSegments() {
        firstCleanNumber = nextNumber;
        isRollRequested = true;
        while (!readySpares.isEmpty()) {
            deleteSpare(readySpares.removeLast());
        }
        Segment spare = createSpare(getCurrent().capacity);
        prepareSpare(spare, () -> fillSegment(spare));
    }

    boolean hasStaleSegments() {
        return isStale(usedSegments.getFirst());
    }

    /** Runs onDone once the deletions so far are durable. */
    void syncDeletions(Runnable onDone) {
        runOnWorker(
                () -> {
                    directory.sync();
                    return onDone;
                },
                Runnable::run);
    }

    private boolean isStale(Segment segment) {
        return segment.number < firstCleanNumber;
    }

    /** Returns whether the segment that holds the batch sequence, or a later one, is damaged or stale and has a successor. */
    boolean needsRewriteSince(long sequence) {
        return listSegmentsSince(sequence).stream()
                .anyMatch(segment -> segment.isDamaged || (isStale(segment) && !isStale(getCurrent())));
    }

    boolean shouldRoll(int batchBytes) {
        return (isRollRequested || getCurrent().usedBytes + batchBytes > getCurrent().capacity)
                && !readySpares.isEmpty();
    }

    /** Makes the oldest spare the current segment. No write may be in progress. */
    void rollSegment(long firstSequence) {
        Segment previous = usedSegments.peekLast();
        if (previous != null && previous.file != null) {
            worker.execute(previous.file::close);
            previous.file = null;
        }
        Segment next = readySpares.removeFirst();
        spareCount--;
        isRollRequested = false;
        next.firstSequence = firstSequence;
        usedSegments.add(next);
    }

    /** Returns the size of the segments from the one that holds the batch sequence to the newest. */
    long countBytesSince(long sequence) {
        return listSegmentsSince(sequence).stream()
                .mapToLong(segment -> segment.usedBytes)
                .sum();
    }

    private List<Segment> listSegmentsSince(long sequence) {
        List<Segment> segments = new ArrayList<>();
        for (Segment segment : usedSegments.reversed()) {
            segments.add(segment);
            if (segment.firstSequence <= sequence) {
                break;
            }
        }
        return segments;
    }

    /** Returns the size of all files, with each spare at the full capacity. */
    long countDiskBytes() {
        return (long) spareCount * fullCapacity
                + usedSegments.stream()
                        .mapToLong(segment -> Math.max(segment.capacity, segment.usedBytes))
                        .sum();
    }

    /** Deletes the ready spares beyond maxBytes, and recycles no more than that from now on. One spare always stays. */
    void limitSpares(long maxBytes) {
        maxSpareCount = Math.max(1, maxBytes / fullCapacity);
        while (spareCount > maxSpareCount && readySpares.size() > 1) {
            deleteSpare(readySpares.removeLast());
        }
    }

    private void deleteSpare(Segment spare) {
        spareCount--;
        worker.execute(() -> {
            requireNonNull(spare.file).close();
            directory.deleteEntry(spare.getName());
        });
    }

    /** Returns whether {@link #releaseSegmentsBefore} would release a segment. */
    boolean hasSegmentBefore(long sequence) {
        return listSegmentsSince(sequence).size() < usedSegments.size();
    }

    /** Recycles or deletes the segments that end before the batch sequence, and makes sure that a spare follows. */
    void releaseSegmentsBefore(long sequence) {
        Segment oldest = usedSegments.removeFirst();
        while (!usedSegments.isEmpty() && usedSegments.getFirst().firstSequence <= sequence) {
            releaseSegment(oldest);
            oldest = usedSegments.removeFirst();
        }
        usedSegments.addFirst(oldest);
        if (spareCount == 0) {
            Segment spare = createSpare(Math.min(2 * getCurrent().capacity, fullCapacity));
            prepareSpare(spare, () -> fillSegment(spare));
        }
    }

    private void releaseSegment(Segment segment) {
        scrubber.reportRepair(segment.getPath());
        if (segment.isDamaged || isStale(segment) || segment.capacity != fullCapacity || spareCount >= maxSpareCount) {
            worker.execute(() -> directory.deleteEntry(segment.getName()));
            return;
        }
        Segment spare = createSpare(fullCapacity);
        prepareSpare(spare, () -> {
            try {
                directory.renameEntry(segment.getName(), spare.getName());
            } catch (UncheckedIOException failure) {
                if (directory.listNames().contains(segment.getName())) {
                    throw failure;
                }
                // The file has been deleted, and no group needs its records any more.
                fillSegment(spare);
                return;
            }
            directory.sync();
            spare.file = directory.openLogFile(spare.getName());
        });
    }

    private Segment createSpare(long capacity) {
        spareCount++;
        return new Segment(nextNumber++, random.nextLong(), capacity);
    }

    private void prepareSpare(Segment spare, Runnable preparation) {
        worker.execute(() -> {
            preparation.run();
            loop.execute(() -> {
                if (isStale(spare)) {
                    deleteSpare(spare);
                } else {
                    readySpares.add(spare);
                }
            });
        });
    }

    private void fillSegment(Segment segment) {
        DiskFile file = directory.openLogFile(segment.getName());
        byte[] zeros = new byte[(int) Math.min(FILL_BYTES, segment.capacity)];
        for (long offset = 0; offset < segment.capacity; offset += zeros.length) {
            file.write(offset, ByteBuffer.wrap(zeros, 0, (int) Math.min(zeros.length, segment.capacity - offset)));
            file.sync();
        }
        directory.sync();
        segment.file = file;
    }
}
