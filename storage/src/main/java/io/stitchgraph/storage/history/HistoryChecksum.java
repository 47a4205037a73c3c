package io.stitchgraph.storage.history;

/** The checksum of all delta blocks of a shard up to that of lastVersion. It does not depend on how a file stores them. */
public record HistoryChecksum(long lastVersion, long value) {
    public static final HistoryChecksum EMPTY = new HistoryChecksum(0, 0);

    /** Odd, so that equal blocks never cancel an earlier difference. */
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Adds the blocks in (lastVersion, maxVersion]. blocks must be consecutive, and leave no gap after lastVersion. */
    public HistoryChecksum addBlocks(Iterable<DeltaBlock> blocks, long maxVersion) {
        HistoryChecksum checksum = this;
        for (DeltaBlock block : blocks) {
            if (block.version() > lastVersion && block.version() <= maxVersion) {
                checksum = new HistoryChecksum(
                        block.version(),
                        (checksum.value * MULTIPLIER + block.version()) * MULTIPLIER + block.computeChecksum());
            }
        }
        return checksum;
    }
}
