package io.stitchgraph.workload.report;

import java.util.BitSet;

/**
 * When requests of one kind succeeded during a step.
 *
 * @param longestGapMillis the longest interval in which none succeeded
 * @param servedMillis a little-endian bit set with one bit for each millisecond, set if a request succeeded in it
 */
public record ServiceRecord(int longestGapMillis, byte[] servedMillis) {
    public static ServiceRecord summarize(BitSet servedMillis, long durationMillis) {
        long longestGap = 0;
        for (int gapStart = servedMillis.nextClearBit(0); gapStart < durationMillis; ) {
            int nextServed = servedMillis.nextSetBit(gapStart);
            int gapEnd = nextServed < 0 ? Math.toIntExact(durationMillis) : nextServed;
            longestGap = Math.max(longestGap, gapEnd - gapStart);
            gapStart = servedMillis.nextClearBit(gapEnd);
        }
        return new ServiceRecord((int) longestGap, servedMillis.toByteArray());
    }

    ServiceRecord combine(ServiceRecord other, long durationMillis) {
        BitSet union = BitSet.valueOf(servedMillis);
        union.or(BitSet.valueOf(other.servedMillis));
        return summarize(union, durationMillis);
    }
}
