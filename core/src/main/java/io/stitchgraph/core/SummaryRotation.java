package io.stitchgraph.core;

/**
 * Divides the versions into periods, and assigns the summaries of a heavy component to the next shard in each. Stored
 * histories depend on it. journal/heavy-summaries.md has the design.
 */
public record SummaryRotation(int shardCount, int periodLength) {
    private static final int MAX_PERIOD_LENGTH = 256;

    /** A small heavyThreshold shortens the periods, as it does everything else that needs a large graph. */
    public static SummaryRotation create(int shardCount, int heavyThreshold) {
        return new SummaryRotation(shardCount, Math.clamp(heavyThreshold / 2, 2, MAX_PERIOD_LENGTH));
    }

    public long getPeriod(long version) {
        return version / periodLength;
    }

    public long getFirstVersion(long period) {
        return period * periodLength;
    }

    /** Returns the last version before the period of version, which is -1 for the first period. */
    public long getVersionBeforePeriod(long version) {
        return getFirstVersion(getPeriod(version)) - 1;
    }

    public int getShard(long label, long version) {
        return (int) ((Labels.getHomeShard(label) + getPeriod(version)) % shardCount);
    }
}
