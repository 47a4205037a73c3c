package io.stitchgraph.storage.history;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The checksums of some prefixes of a delta history, so that any other needs only a short read. Not thread-safe. */
final class ChecksumIndex {
    private static final int INTERVAL_BYTES = 256 << 10;

    private final NavigableMap<Long, HistoryChecksum> checksumsByVersion = new TreeMap<>();
    private HistoryChecksum base;
    private HistoryChecksum last;
    private long unindexedBytes;

    ChecksumIndex() {
        this(HistoryChecksum.EMPTY);
    }

    /** base is the checksum of the blocks that the history no longer has. */
    ChecksumIndex(HistoryChecksum base) {
        this.base = base;
        last = base;
    }

    HistoryChecksum getBase() {
        return base;
    }

    /** Follows {@link #decodeChecksums}. */
    void setBase(HistoryChecksum decodedBase) {
        base = decodedBase;
    }

    /** Returns the checksum of the longest prefix that has been added. */
    HistoryChecksum getLast() {
        return last;
    }

    /** Returns the newest known checksum that covers no block after version. */
    HistoryChecksum findFloor(long version) {
        if (version >= last.lastVersion()) {
            return last;
        }
        Map.Entry<Long, HistoryChecksum> entry = checksumsByVersion.floorEntry(version);
        return entry == null ? base : entry.getValue();
    }

    /** Returns the oldest known checksum that covers version, which must not exceed that of {@link #getLast}. */
    HistoryChecksum findCeiling(long version) {
        Map.Entry<Long, HistoryChecksum> entry = checksumsByVersion.ceilingEntry(version);
        return entry == null ? last : entry.getValue();
    }

    /** Adds the consecutive blocks that follow afterVersion, if they extend the longest prefix. blocks must not be empty. */
    void addBlocks(long afterVersion, List<DeltaBlock> blocks) {
        if (afterVersion > last.lastVersion() || blocks.getLast().version() <= last.lastVersion()) {
            return;
        }
        last = last.addBlocks(blocks, Long.MAX_VALUE);
        for (DeltaBlock block : blocks) {
            unindexedBytes += block.deltas().length + 1L;
        }
        if (unindexedBytes >= INTERVAL_BYTES) {
            checksumsByVersion.put(last.lastVersion(), last);
            unindexedBytes = 0;
        }
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(checksumsByVersion.size() + 1L);
        Stream.concat(checksumsByVersion.values().stream(), Stream.of(last))
                .forEach(checksum -> writer.writeVarint(checksum.lastVersion()).writeLong(checksum.value()));
    }

    /** Adds the checksums that {@link #encode} wrote to an empty index. */
    void decodeChecksums(ByteReader reader) {
        for (int count = reader.readLength(); count > 0; count--) {
            last = new HistoryChecksum(reader.readVarint(), reader.readLong());
            checksumsByVersion.put(last.lastVersion(), last);
        }
    }
}
