package io.stitchgraph.protocol.block;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * What the root's leader sends to a server whose copy of the {@link BlockList} is behind.
 *
 * @param rootVersion the version that the leader has applied
 * @param continuesCopy false if the copy is not a prefix of the leader's list, so that entries begin with the first
 * @param isLast true if the leader has no further entry
 */
public record BlockPage(long rootVersion, boolean continuesCopy, List<BlockList.Entry> entries, boolean isLast) {
    private static final int TARGET_HASH_COUNT = 8192;

    /** Returns the entries of list after a copy with entryCount entries and copyVersion. */
    public static BlockPage create(BlockList list, long rootVersion, int entryCount, long copyVersion) {
        List<BlockList.Entry> entries = list.getEntries();
        boolean continuesCopy = entryCount > 0
                && entryCount <= entries.size()
                && entries.get(entryCount - 1).version() == copyVersion;
        int start = continuesCopy ? entryCount : 0;
        int end = start;
        for (int hashCount = 0; end < entries.size() && hashCount < TARGET_HASH_COUNT; end++) {
            hashCount += entries.get(end).change().countHashes();
        }
        return new BlockPage(rootVersion, continuesCopy, entries.subList(start, end), end == entries.size());
    }

    public static BlockPage decode(ByteReader reader) {
        return new BlockPage(
                reader.readVarint(),
                reader.readBoolean(),
                reader.readList(BlockList.Entry::decode),
                reader.readBoolean());
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(rootVersion)
                .writeBoolean(continuesCopy)
                .writeList(entries, BlockList.Entry::encode)
                .writeBoolean(isLast);
    }

    public BlockList applyTo(BlockList copy) {
        return (continuesCopy ? copy : BlockList.EMPTY).withEntries(entries);
    }

    /** Returns the version up to which the result of {@link #applyTo} has every change. */
    public long getCompleteVersion() {
        return isLast ? rootVersion : entries.getLast().version();
    }
}
