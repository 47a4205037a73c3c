package io.stitchgraph.storage.edge;

/** The recent share of repeats among the entries that a store has searched. Owned by its repeat worker. */
final class RepeatRate {
    /** Below one repeat in this many entries, a search costs more than it saves. */
    static final int MAX_ENTRIES_PER_REPEAT = 32;

    /** Odd, because the two entries of an edge can alternate. */
    private static final int SAMPLE_INTERVAL = 17;

    private static final double WINDOW_ENTRY_COUNT = 1024;

    private double repeatShare = 1;
    private long entryCount;

    /** Returns whether to search the next entry. While repeats are rare it selects a sample, which shows when they return. */
    boolean selectEntry() {
        return repeatShare * MAX_ENTRIES_PER_REPEAT >= 1 || entryCount++ % SAMPLE_INTERVAL == 0;
    }

    void recordSearch(int searchedCount, int repeatCount) {
        if (searchedCount > 0) {
            repeatShare += Math.min(1, searchedCount / WINDOW_ENTRY_COUNT)
                    * ((double) repeatCount / searchedCount - repeatShare);
        }
    }
}
