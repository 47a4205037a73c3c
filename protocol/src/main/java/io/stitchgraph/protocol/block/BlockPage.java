package io.stitchgraph.protocol.block;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the root's leader sends to a server whose copy of the {@link BlockList} is behind.
 *
 * @param rootVersion the version that the leader has applied
 * @param continuesCopy false if the copy is not a prefix of the leader's list, so that entries begin with the first
 * @param isLast true if the leader has no further entry
 * @param purgedVersion that of the leader's list. It is encoded only if it is not 0, which needs cluster version 7.
 */
public record BlockPage(
        long rootVersion, boolean continuesCopy, List<BlockList.Entry> entries, boolean isLast, long purgedVersion) {
    static final int TARGET_HASH_COUNT = 8192;

    /** Returns the entries of list after a copy with entryCount entries and copyVersion. A purge changes only the count. */
    public static BlockPage create(BlockList list, long rootVersion, int entryCount, long copyVersion) {
        List<BlockList.Entry> entries = list.getEntries();
        int knownCount = entryCount == 0 ? 0 : list.countEntriesThrough(copyVersion);
        boolean continuesCopy = knownCount > 0 && entries.get(knownCount - 1).version() == copyVersion;
        int start = continuesCopy ? knownCount : 0;
        int end = start;
        for (int hashCount = 0; end < entries.size() && hashCount < TARGET_HASH_COUNT; end++) {
            hashCount += entries.get(end).change().countHashes();
        }
        return new BlockPage(
                rootVersion,
                continuesCopy,
                entries.subList(start, end),
                end == entries.size(),
                list.getPurgedVersion());
    }

    public static BlockPage decode(ByteReader reader) {
        return new BlockPage(
                reader.readVarint(),
                reader.readBoolean(),
                reader.readList(BlockList.Entry::decode),
                reader.readBoolean(),
                reader.hasRemaining() ? reader.readVarint() : 0);
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(rootVersion)
                .writeBoolean(continuesCopy)
                .writeList(entries, BlockList.Entry::encode)
                .writeBoolean(isLast);
        if (purgedVersion != 0) {
            writer.writeVarint(purgedVersion);
        }
    }

    /** Returns null if copy may have a block whose unblock the leader has purged. It must then be fetched from the start. */
    public @Nullable BlockList applyTo(BlockList copy) {
        if (!continuesCopy) {
            return BlockList.createEmpty(purgedVersion).withEntries(entries);
        }
        if (copy.getPurgedVersion() == purgedVersion) {
            return copy.withEntries(entries);
        }
        return copy.getPurgedVersion() < purgedVersion && purgedVersion <= copy.getVersion()
                ? copy.purgeThrough(purgedVersion).withEntries(entries)
                : null;
    }

    /** Returns the version up to which the result of {@link #applyTo} has every change. */
    public long getCompleteVersion() {
        return isLast ? rootVersion : entries.getLast().version();
    }
}
