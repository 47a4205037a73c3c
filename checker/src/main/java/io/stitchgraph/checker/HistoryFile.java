package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** A history as gzipped JSON Lines. Any thread may append; one background thread compresses and writes. */
final class HistoryFile implements AutoCloseable {
    private static final Event HEADER = new Event.Header(1);
    private static final int MAX_QUEUED_EVENTS = 100_000;

    private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final long originNanos = System.nanoTime();
    private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_EVENTS);
    private final ExecutorService writerThread = Executors.newSingleThreadExecutor();
    private final SequenceWriter writer;
    private volatile @Nullable IOException writeFailure;

    HistoryFile(Path path) throws IOException {
        var output = new GZIPOutputStream(Files.newOutputStream(path, StandardOpenOption.CREATE_NEW), 1 << 16) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        };
        writer = Json.MAPPER.writerFor(Event.class).withRootValueSeparator("\n").writeValues(output);
        appendEvent(HEADER);
    }

    /** Passes the events to consumer in the order in which they were appended. */
    static void readEvents(Path path, Consumer<Event> consumer) throws IOException {
        try (var input = new GZIPInputStream(Files.newInputStream(path), 1 << 16);
                MappingIterator<Event> events =
                        Json.MAPPER.readerFor(Event.class).readValues(input)) {
            if (!events.hasNextValue() || !events.nextValue().equals(HEADER)) {
                throw new IOException(path + " does not start with " + HEADER);
            }
            while (events.hasNextValue()) {
                consumer.accept(events.nextValue());
            }
        }
    }

    long getTimeMicros() {
        return originMicros + (System.nanoTime() - originNanos) / 1000;
    }

    void appendEvent(Event event) {
        queuePermits.acquireUninterruptibly();
        writerThread.execute(() -> {
            try {
                writer.write(event);
            } catch (IOException e) {
                writeFailure = e;
            } finally {
                queuePermits.release();
            }
        });
    }

    @Override
    public void close() throws IOException {
        writerThread.close();
        writer.close();
        IOException failure = writeFailure;
        if (failure != null) {
            throw failure;
        }
    }
}
