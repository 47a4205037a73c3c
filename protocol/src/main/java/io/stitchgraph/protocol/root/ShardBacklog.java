package io.stitchgraph.protocol.root;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Outcome;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.storage.DeltaBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The root's state for one shard: its cut, and the deltas and outcomes that the shard has not yet stored. The oldest
 * deltas may be in spill files. Owned by the event loop.
 */
final class ShardBacklog {
    private static final int BLOCK_OVERHEAD_BYTES = 64;

    /** A file of consecutive delta blocks, which ends with the block of lastVersion. */
    record SpillFile(String name, long lastVersion) {}

    private final int shardId;
    private final List<SpillFile> spillFiles = new ArrayList<>();
    private List<DeltaBlock> blocks = new ArrayList<>();
    /** For each of blocks, addedBytes before that block. */
    private final LongArrayList blockOffsets = new LongArrayList();

    private List<Outcome> outcomes = new ArrayList<>();
    private long cutIndex;
    /** The version of the newest block that has been dropped. */
    private long trimmedVersion;

    private long lastBlockVersion;
    private long addedBytes;

    ShardBacklog(int shardId) {
        this.shardId = shardId;
    }

    long getCutIndex() {
        return cutIndex;
    }

    long getTrimmedVersion() {
        return trimmedVersion;
    }

    long getMemoryBytes() {
        return blocks.isEmpty() ? 0 : addedBytes - blockOffsets.getLong(0);
    }

    List<SpillFile> getSpillFiles() {
        return spillFiles;
    }

    List<DeltaBlock> copyBlocks() {
        return List.copyOf(blocks);
    }

    void addBlock(DeltaBlock block) {
        blocks.addLast(block);
        lastBlockVersion = block.version();
        blockOffsets.add(addedBytes);
        addedBytes += block.deltas().length + BLOCK_OVERHEAD_BYTES;
    }

    void addOutcome(Outcome outcome) {
        outcomes.addLast(outcome);
        cutIndex = outcome.toIndex();
    }

    /** Returns the update that takes a replica from this state to version, through newBlocks. */
    ShardUpdate createUpdate(long version, long newCutIndex, List<DeltaBlock> newBlocks, List<Outcome> newOutcomes) {
        return new ShardUpdate(shardId, lastBlockVersion, version, newCutIndex, newBlocks, newOutcomes);
    }

    ShardUpdate createPosition(long version) {
        return createUpdate(version, cutIndex, List.of(), List.of());
    }

    /** Returns an update without deltas: the cut at version, and the outcomes up to it that have not been dropped. */
    ShardUpdate createOutcomeUpdate(long version) {
        List<Outcome> prefix = outcomes.stream()
                .takeWhile(outcome -> outcome.version() <= version)
                .toList();
        long prefixCutIndex = outcomes.stream()
                .skip(prefix.size())
                .mapToLong(Outcome::fromIndex)
                .findFirst()
                .orElse(cutIndex);
        return new ShardUpdate(shardId, version, version, prefixCutIndex, List.of(), prefix);
    }

    /** Returns false if loggedCutIndex is beyond the cut, or inside the range of an outcome. */
    boolean canContinueFrom(long loggedCutIndex) {
        return loggedCutIndex <= cutIndex
                && outcomes.stream()
                        .noneMatch(
                                outcome -> outcome.fromIndex() < loggedCutIndex && loggedCutIndex < outcome.toIndex());
    }

    /** Returns true if a log that ends at last has every entry up to the cut, and every outcome that has been dropped. */
    boolean isCoveredByLog(LogPosition last, long loggedCutIndex) {
        if (outcomes.isEmpty()) {
            return loggedCutIndex >= cutIndex;
        }
        return loggedCutIndex >= outcomes.getFirst().fromIndex()
                && last.isAtLeast(
                        new LogPosition(Math.toIntExact(outcomes.getLast().term()), cutIndex));
    }

    /** Returns false if the blocks in memory contradict a replica at version whose last block is the given one. */
    boolean matchesLastBlock(long version, long blockVersion, int blockChecksum) {
        for (DeltaBlock block : blocks.reversed()) {
            if (block.version() <= version) {
                return block.version() == blockVersion && block.computeChecksum() == blockChecksum;
            }
        }
        return blockVersion
                <= (spillFiles.isEmpty() ? trimmedVersion : spillFiles.getLast().lastVersion());
    }

    List<Outcome> listOutcomesAfter(long index) {
        return outcomes.stream().filter(outcome -> outcome.toIndex() > index).toList();
    }

    boolean hasDeltasAfter(long version) {
        return version >= trimmedVersion;
    }

    /** Returns the file that holds the first block after version, or null if that block is in memory. */
    @Nullable
    SpillFile findSpillFile(long version) {
        return spillFiles.stream()
                .filter(file -> file.lastVersion() > version)
                .findFirst()
                .orElse(null);
    }

    ShardUpdate readMemory(long afterVersion, long version) {
        return ShardUpdate.createPrefix(shardId, afterVersion, blocks, version, cutIndex, ShardUpdate.FETCH_BYTES);
    }

    boolean canTrim(long retainedVersion, long loggedCutIndex) {
        return (!spillFiles.isEmpty() && spillFiles.getFirst().lastVersion() <= retainedVersion)
                || (!blocks.isEmpty() && blocks.getFirst().version() <= retainedVersion)
                || (!outcomes.isEmpty() && outcomes.getFirst().toIndex() <= loggedCutIndex);
    }

    void trim(long retainedVersion, long loggedCutIndex) {
        while (!spillFiles.isEmpty() && spillFiles.getFirst().lastVersion() <= retainedVersion) {
            trimmedVersion = spillFiles.removeFirst().lastVersion();
        }
        trimmedVersion = Math.max(trimmedVersion, removeBlocks(retainedVersion));
        outcomes = removePrefix(outcomes, countPrefix(outcomes, outcome -> outcome.toIndex() <= loggedCutIndex));
    }

    /** Replaces the blocks that file holds, unless they have all been trimmed while it was written. */
    void addSpillFile(SpillFile file) {
        if (file.lastVersion() > trimmedVersion) {
            spillFiles.add(file);
            removeBlocks(file.lastVersion());
        }
    }

    /** Returns the version of the last block that was removed, or 0. */
    private long removeBlocks(long maxVersion) {
        int count = countPrefix(blocks, block -> block.version() <= maxVersion);
        long removedVersion = count == 0 ? 0 : blocks.get(count - 1).version();
        blocks = removePrefix(blocks, count);
        blockOffsets.removeElements(0, count);
        return removedVersion;
    }

    /** A binary search. isInPrefix must be true for a prefix of items, and false for the rest. */
    private static <T> int countPrefix(List<T> items, Predicate<T> isInPrefix) {
        int low = 0;
        int high = items.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isInPrefix.test(items.get(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Copies the rest, because visiting thousands of old items stalls the loop (journal/loop-stalls.md). */
    private static <T> List<T> removePrefix(List<T> items, int count) {
        return count == 0 ? items : new ArrayList<>(items.subList(count, items.size()));
    }

    /** Returns a copy that a worker may use. Blocks and outcomes are immutable and shared. */
    ShardBacklog copy() {
        var copy = new ShardBacklog(shardId);
        copy.spillFiles.addAll(spillFiles);
        copy.blocks.addAll(blocks);
        copy.outcomes.addAll(outcomes);
        copy.cutIndex = cutIndex;
        copy.trimmedVersion = trimmedVersion;
        copy.lastBlockVersion = lastBlockVersion;
        copy.blockOffsets.addAll(blockOffsets);
        copy.addedBytes = addedBytes;
        return copy;
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(shardId).writeList(copyBlocks(), DeltaBlock::encode);
        writer.writeList(spillFiles, (file, out) -> out.writeString(file.name()).writeVarint(file.lastVersion()));
        writer.writeList(List.copyOf(outcomes), Outcome::encode);
        writer.writeVarint(cutIndex).writeVarint(trimmedVersion).writeVarint(lastBlockVersion);
    }

    static ShardBacklog decode(ByteReader reader) {
        var backlog = new ShardBacklog(reader.readVarint32());
        reader.readList(DeltaBlock::decode).forEach(backlog::addBlock);
        backlog.spillFiles.addAll(reader.readList(in -> new SpillFile(in.readString(), in.readVarint())));
        backlog.outcomes.addAll(reader.readList(Outcome::decode));
        backlog.cutIndex = reader.readVarint();
        backlog.trimmedVersion = reader.readVarint();
        backlog.lastBlockVersion = reader.readVarint();
        return backlog;
    }
}
