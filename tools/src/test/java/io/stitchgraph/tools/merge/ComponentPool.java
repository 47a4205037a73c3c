package io.stitchgraph.tools.merge;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/** The light components that have no pair in flight, so their summaries are current. Single-threaded. */
final class ComponentPool {
    private final LongArrayFIFOQueue labelsAndSizes = new LongArrayFIFOQueue();
    private final LongArrayFIFOQueue shardSets = new LongArrayFIFOQueue();

    int getSize() {
        return shardSets.size();
    }

    void addComponent(Component component) {
        labelsAndSizes.enqueue(component.label() << Byte.SIZE | component.size());
        shardSets.enqueue(component.shards());
    }

    /** Removes the newest or the oldest component. */
    Component takeComponent(boolean isNewest) {
        long labelAndSize = isNewest ? labelsAndSizes.dequeueLastLong() : labelsAndSizes.dequeueLong();
        long shards = isNewest ? shardSets.dequeueLastLong() : shardSets.dequeueLong();
        return new Component(labelAndSize >>> Byte.SIZE, (int) (labelAndSize & 0xFF), shards);
    }
}
