package io.stitchgraph.platform;

/**
 * A few words outside the data directory that survive a process crash but not a reboot. They are evidence that the
 * disk has not gone back in time. All slots are 0 after a reboot. Calls are thread-safe and do not block.
 */
public interface VolatileMarker {
    int SLOT_COUNT = 8;

    long getSlot(int index);

    /** Writes one slot atomically. Writes by one thread survive a crash in program order. */
    void setSlot(int index, long value);

    /** Returns whether the next start is likely to find the slots. Only availability depends on it. */
    boolean outlivesProcess();
}
