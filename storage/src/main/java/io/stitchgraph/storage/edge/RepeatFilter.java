package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import java.util.concurrent.TimeUnit;

/** Copies an {@link EdgeBatch} without its repeats, for one call of {@link EdgeStore#dropRepeats}. Runs on a worker. */
final class RepeatFilter implements EdgeBatch.Visitor {
    /** With files beyond the page cache, writing a repeat is faster than finding it. This bounds a batch's delay. */
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int ENTRIES_PER_CLOCK_READ = 32;

    private final StoreContext context;
    private final RepeatLookup lookup;
    private final long startNanos;
    private final EdgeBatch.Writer output = new EdgeBatch.Writer();
    private final EdgeView entry = new EdgeView();
    private int entryCount;
    private boolean hasTimedOut;

    /** Called on the event loop. */
    RepeatFilter(StoreContext context, RepeatLookup lookup) {
        this.context = context;
        this.lookup = lookup;
        startNanos = context.loop.getNanoTime();
    }

    byte[] filterBatch(byte[] array, int offset, int length) {
        EdgeBatch.readBatch(array, offset, length, this);
        return output.toByteArray();
    }

    @Override
    public void addEdges(long version, byte[] array, int offset, int length) {
        entry.version = version;
        for (var reader = new ByteReader(array, offset, length); reader.hasRemaining(); ) {
            int start = reader.getPosition();
            entry.parseRecord(reader);
            entry.updateSortKey(context.partitioner);
            if (entryCount++ % ENTRIES_PER_CLOCK_READ == 0) {
                hasTimedOut = context.loop.getNanoTime() - startNanos > TIMEOUT_NANOS;
            }
            if (hasTimedOut || !lookup.isRepeat(entry)) {
                output.addEdges(version, array, start, reader.getPosition() - start);
            }
        }
    }

    @Override
    public void markRemoval(long version) {
        output.markRemoval(version);
    }

    @Override
    public void markPeriod(long version) {
        output.markPeriod(version);
    }
}
