package io.stitchgraph.protocol.root.state;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.storage.history.DeltaBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The root's state for one shard: its cut, and the deltas and assignments that the shard has not yet stored. The oldest
 * deltas may be in spill files. Owned by the event loop.
 */
public final class ShardBacklog {
    private static final int BLOCK_OVERHEAD_BYTES = 64;

    /** A file of consecutive delta blocks, which ends with the block of lastVersion. */
    public record SpillFile(String name, long lastVersion) {}

    private final int shardId;
    private final List<SpillFile> spillFiles = new ArrayList<>();
    private List<DeltaBlock> blocks = new ArrayList<>();
    /** For each of blocks, addedBytes before that block. */
    private final LongArrayList blockOffsets = new LongArrayList();

    private List<VersionAssignment> assignments = new ArrayList<>();
    private long cutIndex;
    /** The version of the newest block that has been dropped. */
    private long trimmedVersion;

    private long lastBlockVersion;
    private long addedBytes;

    ShardBacklog(int shardId) {
        this.shardId = shardId;
    }

    public long getCutIndex() {
        return cutIndex;
    }

    public long getTrimmedVersion() {
        return trimmedVersion;
    }

    public long getMemoryBytes() {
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

    void addAssignment(VersionAssignment assignment) {
        assignments.addLast(assignment);
        cutIndex = assignment.toIndex();
    }

    /** Returns the update that takes a replica from this state to version, through newBlocks. */
    public ShardUpdate createUpdate(
            long version, long newCutIndex, List<DeltaBlock> newBlocks, List<VersionAssignment> newAssignments) {
        return new ShardUpdate(shardId, lastBlockVersion, version, newCutIndex, newBlocks, newAssignments);
    }

    public ShardUpdate createPosition(long version) {
        return createUpdate(version, cutIndex, List.of(), List.of());
    }

    /** Returns an update without deltas: the cut, and the assignments that have not been dropped. version is the root's. */
    public ShardUpdate createAssignmentUpdate(long version) {
        return new ShardUpdate(shardId, version, version, cutIndex, List.of(), List.copyOf(assignments));
    }

    /** Returns false if loggedCutIndex is beyond the cut, or inside the range of an assignment. */
    public boolean canContinueFrom(long loggedCutIndex) {
        return loggedCutIndex <= cutIndex
                && assignments.stream()
                        .noneMatch(assignment ->
                                assignment.fromIndex() < loggedCutIndex && loggedCutIndex < assignment.toIndex());
    }

    /** Returns true if a log that ends at last has every entry up to the cut, and every assignment that has been dropped. */
    public boolean isCoveredByLog(LogPosition last, long loggedCutIndex) {
        if (assignments.isEmpty()) {
            return loggedCutIndex >= cutIndex;
        }
        return loggedCutIndex >= assignments.getFirst().fromIndex()
                && last.isAtLeast(
                        new LogPosition(Math.toIntExact(assignments.getLast().term()), cutIndex));
    }

    /** Returns false if the blocks in memory contradict a replica at version whose last block is the given one. */
    public boolean matchesLastBlock(long version, long blockVersion, int blockChecksum) {
        for (DeltaBlock block : blocks.reversed()) {
            if (block.version() <= version) {
                return block.version() == blockVersion && block.computeChecksum() == blockChecksum;
            }
        }
        return blockVersion
                <= (spillFiles.isEmpty() ? trimmedVersion : spillFiles.getLast().lastVersion());
    }

    public List<VersionAssignment> listAssignmentsAfter(long index) {
        return assignments.stream()
                .filter(assignment -> assignment.toIndex() > index)
                .toList();
    }

    public boolean hasDeltasAfter(long version) {
        return version >= trimmedVersion;
    }

    /** Returns the file that holds the first block after version, or null if that block is in memory. */
    public @Nullable SpillFile findSpillFile(long version) {
        return spillFiles.stream()
                .filter(file -> file.lastVersion() > version)
                .findFirst()
                .orElse(null);
    }

    public ShardUpdate readMemory(long afterVersion, long version) {
        return ShardUpdate.createPrefix(shardId, afterVersion, blocks, version, cutIndex, ShardUpdate.FETCH_BYTES);
    }

    public boolean canTrim(long retainedVersion, long loggedCutIndex) {
        return (!spillFiles.isEmpty() && spillFiles.getFirst().lastVersion() <= retainedVersion)
                || (!blocks.isEmpty() && blocks.getFirst().version() <= retainedVersion)
                || (!assignments.isEmpty() && assignments.getFirst().toIndex() <= loggedCutIndex);
    }

    void trim(long retainedVersion, long loggedCutIndex) {
        while (!spillFiles.isEmpty() && spillFiles.getFirst().lastVersion() <= retainedVersion) {
            trimmedVersion = spillFiles.removeFirst().lastVersion();
        }
        trimmedVersion = Math.max(trimmedVersion, removeBlocks(retainedVersion));
        assignments = removePrefix(
                assignments, countPrefix(assignments, assignment -> assignment.toIndex() <= loggedCutIndex));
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

    /** Returns a copy that a worker may use. Blocks and assignments are immutable and shared. */
    ShardBacklog copy() {
        var copy = new ShardBacklog(shardId);
        copy.spillFiles.addAll(spillFiles);
        copy.blocks.addAll(blocks);
        copy.assignments.addAll(assignments);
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
        writer.writeList(List.copyOf(assignments), VersionAssignment::encode);
        writer.writeVarint(cutIndex).writeVarint(trimmedVersion).writeVarint(lastBlockVersion);
    }

    static ShardBacklog decode(ByteReader reader) {
        var backlog = new ShardBacklog(reader.readVarint32());
        reader.readList(DeltaBlock::decode).forEach(backlog::addBlock);
        backlog.spillFiles.addAll(reader.readList(in -> new SpillFile(in.readString(), in.readVarint())));
        backlog.assignments.addAll(reader.readList(VersionAssignment::decode));
        backlog.cutIndex = reader.readVarint();
        backlog.trimmedVersion = reader.readVarint();
        backlog.lastBlockVersion = reader.readVarint();
        return backlog;
    }
}
