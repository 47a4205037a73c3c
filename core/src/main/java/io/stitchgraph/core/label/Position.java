package io.stitchgraph.core.label;

import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;

/**
 * Where a listing continues. Retention keeps the order of the items but moves them, and replicas change their
 * {@link LabelBase} at different times. So an index with another base continues after the last listed item.
 *
 * @param value identifies the next record in an index with baseVersion
 * @param lastHash the hash of the last listed key
 * @param lastVersion the version of that item, or {@link #NO_ITEM}
 */
record Position(long value, long baseVersion, long lastHash, long lastVersion) {
    static final long NO_ITEM = 0;

    /** No index has its baseVersion. */
    private static final Position START = new Position(0, -1, 0, NO_ITEM);

    /** The lastVersion of a position from a release before 0.6.0, which has only the value. */
    private static final long UNKNOWN_ITEM = -1;

    /** @throws CorruptDataException if bytes is neither empty nor a position that an index with indexBaseVersion can use */
    static Position decode(byte[] bytes, long indexBaseVersion) {
        if (bytes.length == 0) {
            return START;
        }
        var reader = new ByteReader(bytes);
        long value = reader.readVarint();
        Position position = reader.hasRemaining()
                ? new Position(value, reader.readVarint(), reader.readLong(), reader.readVarint())
                : new Position(value, 0, 0, UNKNOWN_ITEM);
        if (value < 0
                || reader.hasRemaining()
                || (position.lastVersion < 0 && position.baseVersion != indexBaseVersion)) {
            throw new CorruptDataException("position of " + bytes.length + " bytes is malformed or outdated");
        }
        return position;
    }

    boolean hasLastItem() {
        return lastVersion != NO_ITEM;
    }

    /** For a listing whose items have no version. */
    Position withLastKey(long hash) {
        return withLastItem(hash, 1);
    }

    Position withLastItem(long hash, long version) {
        return new Position(value, baseVersion, hash, version);
    }

    /** Returns the record of the last listed key at version. */
    long findLastNode(LabelForest forest, long version) {
        long node = forest.findNodeByHash(lastHash, version);
        if (node == PagedArena.NULL) {
            throw new CorruptDataException("the position follows a key that is absent at version=" + version);
        }
        return node;
    }

    /** Returns the record of the last removal, up to version, of the last listed key. */
    long findLastTombstone(LabelForest forest, long version) {
        long tombstone = forest.findLastTombstone(forest.getChains().findNewestByHash(lastHash), version);
        if (tombstone == PagedArena.NULL) {
            throw new CorruptDataException("the position follows a key that has no removal up to version=" + version);
        }
        return tombstone;
    }

    /** Encodes the position with this last item that continues at nextValue in an index with indexBaseVersion. */
    byte[] encodeAt(long nextValue, long indexBaseVersion) {
        return new ByteWriter(32)
                .writeVarint(nextValue)
                .writeVarint(indexBaseVersion)
                .writeLong(lastHash)
                .writeVarint(lastVersion)
                .toByteArray();
    }
}
