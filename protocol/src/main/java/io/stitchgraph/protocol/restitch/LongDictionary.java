package io.stitchgraph.protocol.restitch;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.Memory;

/** Numbers distinct longs from 0, in the order of their first addition, outside the heap. */
public final class LongDictionary {
    public static final int ABSENT = KeyDictionary.ABSENT;

    private final KeyDictionary keys;
    private final byte[] buffer = new byte[Long.BYTES];

    public LongDictionary(Memory memory) {
        keys = new KeyDictionary(memory, new Partitioner(0, 1));
    }

    public int getCount() {
        return keys.getCount();
    }

    /** Returns the index of key, or {@link #ABSENT}. */
    public int findKey(long key) {
        Segments.ARRAY_LONG.set(buffer, 0, key);
        return keys.findKey(buffer, 0, buffer.length);
    }

    /** Adds key unless it is present, and returns its index. */
    public int addKey(long key) {
        Segments.ARRAY_LONG.set(buffer, 0, key);
        return keys.addKey(buffer, 0, buffer.length);
    }

    public long getKey(int index) {
        keys.readKey(index, buffer);
        return (long) Segments.ARRAY_LONG.get(buffer, 0);
    }
}
