package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.CacheBudget;
import io.stitchgraph.platform.EventLoop;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one kind of filter of a store's files in memory while it is in use and the server's {@link CacheBudget} has space.
 * A missing filter only costs block reads. So the large filters of sort keys take no memory on a replica that searches no
 * repeats. Owned by the event loop.
 */
final class FilterCache {
    /** The filters are dropped after one to two such periods without a request. */
    static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final StoreContext context;
    private final TaskScope scope;
    private final KeyFilter.Kind kind;
    private final Supplier<List<RunFile>> currentFiles;
    /** The filters that are loaded or being loaded. */
    private final Map<RunFile, CachedFilter> filters = new LinkedHashMap<>();

    private EventLoop.@Nullable Timer idleTimer;
    private long lastCheckNanos;
    private boolean hasNewFiles = true;
    private boolean hasRecentRequest;
    private boolean isLoading;

    FilterCache(StoreContext context, TaskScope scope, KeyFilter.Kind kind, Supplier<List<RunFile>> currentFiles) {
        this.context = context;
        this.scope = scope;
        this.kind = kind;
        this.currentFiles = currentFiles;
    }

    /** Loads the missing filters in the background. Precedes each use of them, and is cheap. */
    void requestFilters() {
        hasRecentRequest = true;
        if (!isLoading && (hasNewFiles || context.loop.getNanoTime() - lastCheckNanos > RETRY_NANOS)) {
            loadNextFilter();
        }
    }

    /** Follows each change of the current files. */
    void handleChange(List<RunFile> replacedFiles) {
        hasNewFiles = true;
        replacedFiles.forEach(this::dropFilter);
        if (hasRecentRequest && !isLoading) {
            loadNextFilter();
        }
    }

    void dropFilters() {
        List.copyOf(filters.keySet()).forEach(this::dropFilter);
        hasNewFiles = true;
        if (idleTimer != null) {
            idleTimer.cancel();
            idleTimer = null;
        }
    }

    /** A small file comes first, because its filter saves as many block reads as that of a large one. */
    private void loadNextFilter() {
        hasNewFiles = false;
        lastCheckNanos = context.loop.getNanoTime();
        CachedFilter next = currentFiles.get().stream()
                .filter(file -> !file.isLegacy() && !filters.containsKey(file))
                .min(Comparator.comparingLong(RunFile::getFileBytes))
                .map(CachedFilter::new)
                .orElse(null);
        isLoading =
                next != null && !scope.isCancelled() && !scope.isDamaged() && context.cacheBudget.reserveEntry(next);
        if (next == null || !isLoading) {
            return;
        }
        filters.put(next.file, next);
        scheduleIdleCheck();
        scope.submitTask(context.mergeWorker, () -> next.file.readFilter(kind, context.memory), filter -> {
            if (filters.containsKey(next.file)) {
                next.file.setFilter(kind, filter);
            }
            loadNextFilter();
        });
    }

    private void scheduleIdleCheck() {
        if (idleTimer == null) {
            idleTimer = context.loop.schedule(IDLE_NANOS, () -> {
                idleTimer = null;
                if (hasRecentRequest) {
                    hasRecentRequest = false;
                    scheduleIdleCheck();
                } else {
                    dropFilters();
                }
            });
        }
    }

    /** A worker may still be testing the filter, so the garbage collector releases its memory. */
    private void dropFilter(RunFile file) {
        CachedFilter filter = filters.remove(file);
        if (filter != null) {
            context.cacheBudget.releaseEntry(filter);
            file.setFilter(kind, null);
        }
    }

    private final class CachedFilter implements CacheBudget.Entry {
        final RunFile file;

        CachedFilter(RunFile file) {
            this.file = file;
        }

        @Override
        public long getByteCount() {
            return kind.estimateBytes(file.index.summary());
        }

        @Override
        public void evictEntry() {
            dropFilter(file);
        }
    }
}
