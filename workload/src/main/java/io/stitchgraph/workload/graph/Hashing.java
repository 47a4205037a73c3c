package io.stitchgraph.workload.graph;

/** Stateless pseudo-random functions. The mix function is an invertible permutation, so keys can be decoded. */
final class Hashing {
    private static final long MULTIPLIER = 0xd6e8feb86659fd93L;
    private static final long INVERSE_MULTIPLIER = 0xcfee444d8b59a89bL;

    private Hashing() {}

    static long mix(long value) {
        return applyRounds(value, MULTIPLIER);
    }

    static long unmix(long value) {
        return applyRounds(value, INVERSE_MULTIPLIER);
    }

    static long hash(long seed, long value) {
        return mix(mix(seed + MULTIPLIER) + value);
    }

    /** Maps a hash to a uniform value in [0, 1). */
    static double toFraction(long hash) {
        return (hash >>> 11) * 0x1.0p-53;
    }

    /** Maps a hash to an index below count. The lowest 1% of the indexes receive 22% of the hashes. */
    static long toSkewedIndex(long hash, long count) {
        double fraction = toFraction(hash);
        return (long) (fraction * fraction * fraction * (double) count);
    }

    /** Maps a hash to an index below count, with a probability of about 1 / (index + 1), normalized. */
    static long toZipfIndex(long hash, long count) {
        return Math.min(count, (long) StrictMath.pow((double) (count + 1), toFraction(hash))) - 1;
    }

    private static long applyRounds(long value, long multiplier) {
        long result = (value ^ (value >>> 32)) * multiplier;
        result = (result ^ (result >>> 32)) * multiplier;
        return result ^ (result >>> 32);
    }
}
