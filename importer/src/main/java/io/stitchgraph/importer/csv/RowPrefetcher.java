package io.stitchgraph.importer.csv;

import io.stitchgraph.importer.csv.RowReader.TextRow;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.FailableConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits rows on a thread of its own, and applies a function without state to them in parallel. The calling thread gets
 * the results in the order of the rows, and a failure of the reader after the rows that precede it.
 */
final class RowPrefetcher<T> {
    private static final int MAX_BATCH_CHARACTERS = 64 << 10;
    private static final int PENDING_BATCH_COUNT = 16;

    private record Batch<T>(
            List<T> items, boolean isLast, @Nullable Exception failure) {}

    private final RowReader reader;
    private final BooleanSupplier isNearEnd;
    private final Function<TextRow, T> mapRow;

    // These belong to the reading thread until it has ended.
    private @Nullable TextRow remainingRow;
    private boolean hasEnded;

    /** @param isNearEnd whether the row that has just been read, and all later ones, must be left to the calling thread */
    RowPrefetcher(RowReader reader, BooleanSupplier isNearEnd, Function<TextRow, T> mapRow) {
        this.reader = reader;
        this.isNearEnd = isNearEnd;
        this.mapRow = mapRow;
    }

    /** Returns the first row that consumer did not get, after which the reader continues, or null at the end. */
    @Nullable
    TextRow consumeRows(FailableConsumer<T, IOException> consumer) throws IOException {
        var pendingBatches = new ArrayDeque<CompletableFuture<Batch<T>>>();
        try (ExecutorService readerThread = Executors.newSingleThreadExecutor()) {
            for (boolean isLast = false; !isLast; ) {
                while (pendingBatches.size() < PENDING_BATCH_COUNT) {
                    pendingBatches.addLast(CompletableFuture.supplyAsync(this::readBatch, readerThread)
                            .thenApplyAsync(this::mapBatch));
                }
                Batch<T> batch = pendingBatches.removeFirst().get();
                for (T item : batch.items()) {
                    consumer.accept(item);
                }
                if (batch.failure() != null) {
                    throw ExceptionUtils.asRuntimeException(batch.failure());
                }
                isLast = batch.isLast();
            }
        } catch (ExecutionException e) {
            throw ExceptionUtils.asRuntimeException(e.getCause());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        return remainingRow;
    }

    private Batch<TextRow> readBatch() {
        List<TextRow> rows = new ArrayList<>();
        try {
            for (int characterCount = 0; !hasEnded && characterCount < MAX_BATCH_CHARACTERS; ) {
                TextRow row = reader.readRow();
                if (row == null || isNearEnd.getAsBoolean()) {
                    remainingRow = row;
                    hasEnded = true;
                } else {
                    rows.add(row);
                    for (String field : row.row().fields()) {
                        characterCount += field.length() + 1;
                    }
                }
            }
            return new Batch<>(rows, hasEnded, null);
        } catch (IOException | RuntimeException failure) {
            hasEnded = true;
            return new Batch<>(rows, true, failure);
        }
    }

    private Batch<T> mapBatch(Batch<TextRow> rows) {
        return new Batch<>(rows.items().stream().map(mapRow).toList(), rows.isLast(), rows.failure());
    }
}
