package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.CacheBudget;
import io.stitchgraph.platform.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link FingerprintTable} of a store's entries while the store searches repeats and the server's {@link
 * CacheBudget} has space. The table gets only entries that the store has, and none of a batch that may never be logged.
 * Owned by the event loop, and the table by the repeat worker. journal/edge-store-cost.md has the measurements.
 */
final class RepeatCache implements CacheBudget.Entry {
    private static final int MAX_SLOT_COUNT = 1 << 24;

    /** A table has at most this fraction of the memory for indexes, which leaves most of the budget to the filters. */
    private static final int MEMORY_DIVISOR = 16;

    /** Two buckets of four slots overflow for about 1% of the entries at this load. */
    private static final double MAX_LOAD = 0.7;

    private final StoreContext context;
    private final TaskScope scope;
    private @Nullable FingerprintTable table;
    private EventLoop.@Nullable Timer idleTimer;
    private int slotCount;
    private int entryCount;
    private boolean hasRecentRequest;

    RepeatCache(StoreContext context, TaskScope scope) {
        this.context = context;
        this.scope = scope;
    }

    /** Returns the table for a task that is submitted to the repeat worker next, or null without memory for one. */
    @Nullable
    FingerprintTable requestTable() {
        hasRecentRequest = true;
        if (table == null && reserveSlots(FingerprintTable.MIN_SLOT_COUNT)) {
            table = new FingerprintTable(context.random, context.memory);
            resizeTable(table);
            scheduleIdleCheck();
        }
        return table;
    }

    /** Takes each {@link EdgeBatch} that has been added to the store. */
    void addBatch(byte[] array, int offset, int length) {
        FingerprintTable target = table;
        if (target == null || length == 0) {
            return;
        }
        growTable(target, (long) entryCount + BatchIndex.estimateCount(length));
        scope.submitTask(
                context.repeatWorker,
                () -> {
                    var entries = new BatchIndex(array, offset, length);
                    long[] fingerprints = target.computeFingerprints(entries);
                    for (int index = 0; index < entries.getCount(); index++) {
                        target.prefetchBuckets(fingerprints, index);
                        target.putVersion(fingerprints, index, entries.getVersion(index));
                    }
                    return target.getEntryCount();
                },
                count -> entryCount = count);
    }

    void dropTable() {
        context.cacheBudget.releaseEntry(this);
        evictEntry();
    }

    @Override
    public long getByteCount() {
        return (long) slotCount * FingerprintTable.SLOT_BYTES;
    }

    /** A worker may still use the table, so the garbage collector releases its memory. */
    @Override
    public void evictEntry() {
        table = null;
        slotCount = 0;
        entryCount = 0;
        if (idleTimer != null) {
            idleTimer.cancel();
            idleTimer = null;
        }
    }

    private void growTable(FingerprintTable target, long expectedCount) {
        int oldSlotCount = slotCount;
        long maxSlotCount = Math.min(
                MAX_SLOT_COUNT, context.memory.getMaxIndexBytes() / MEMORY_DIVISOR / FingerprintTable.SLOT_BYTES);
        while (expectedCount > MAX_LOAD * slotCount && 2L * slotCount <= maxSlotCount) {
            if (!reserveSlots(2 * slotCount)) {
                break;
            }
        }
        if (slotCount != oldSlotCount) {
            resizeTable(target);
        }
    }

    /** Returns false, and keeps the present reservation, if the budget lacks the space. */
    private boolean reserveSlots(int newSlotCount) {
        if ((long) (newSlotCount - slotCount) * FingerprintTable.SLOT_BYTES > context.cacheBudget.getFreeBytes()) {
            return false;
        }
        context.cacheBudget.releaseEntry(this);
        slotCount = newSlotCount;
        return context.cacheBudget.reserveEntry(this);
    }

    private void resizeTable(FingerprintTable target) {
        int newSlotCount = slotCount;
        context.repeatWorker.execute(() -> target.resizeTable(newSlotCount));
    }

    private void scheduleIdleCheck() {
        idleTimer = context.loop.schedule(FilterCache.IDLE_NANOS, () -> {
            if (hasRecentRequest) {
                hasRecentRequest = false;
                scheduleIdleCheck();
            } else {
                dropTable();
            }
        });
    }
}
