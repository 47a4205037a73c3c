package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;

import io.stitchgraph.core.EncodedList;
import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Slice;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.List;

/** Pages through the member lists of a forest. A position is that of the next record with a key in its arena. */
final class MemberLister {
    private static final int INITIAL_CAPACITY = 512;

    /** A call ends early after this many records of former members, so that its time is bounded. */
    static final int MAX_SKIPPED_RECORDS = 4096;

    private MemberLister() {}

    /** Returns the keys of at most limit members of label at version. */
    static Slice<byte[]> listMembers(
            LabelForest forest,
            long label,
            long version,
            long baseVersion,
            byte[] start,
            int limit,
            int maxSkippedCount) {
        Position position = Position.decode(start, baseVersion);
        ForestRecords records = forest.getRecords();
        long group = forest.findGroup(label);
        long node;
        if (position.baseVersion() == baseVersion || position.hasLastItem()) {
            boolean isExact = position.baseVersion() == baseVersion;
            node = isExact ? records.getArena().findAddress(position.value()) : position.findLastNode(forest, version);
            if (node == NULL || !forest.isInMemberList(node, group, version)) {
                throw new CorruptDataException(
                        "position=%d is not a member of label=%d at version=%d".formatted(node, label, version));
            }
            node = isExact ? node : forest.skipLinks(records.getNext(node), version);
        } else {
            boolean isLive = group != NULL && forest.findRoot(group, version) == group;
            node = isLive ? forest.skipLinks(group, version) : NULL;
        }
        var writer = new ByteWriter(INITIAL_CAPACITY);
        byte[] key = new byte[Keys.MAX_LENGTH];
        int keyCount = 0;
        long lastNode = NULL;
        for (int skippedCount = 0; node != NULL; node = forest.skipLinks(records.getNext(node), version)) {
            if (forest.isNode(node, version)) {
                if (keyCount == limit) {
                    break;
                }
                writer.writeBytes(key, 0, records.readKey(node, key));
                keyCount++;
                lastNode = node;
            } else if (++skippedCount > maxSkippedCount && forest.getChains().containsRecord(node)) {
                break;
            }
        }
        var keys = new EncodedList<>(List.of(EncodedList.Chunk.wrap(writer, keyCount)), ByteReader::readBytes);
        position = lastNode == NULL
                ? position
                : position.withLastKey(forest.getChains().hashKey(lastNode));
        return new Slice<>(
                keys, node == NULL ? null : position.encodeAt(records.getArena().getPosition(node), baseVersion));
    }
}
