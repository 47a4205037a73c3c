package io.stitchgraph.storage.history;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.history.DeltaHistory.Gap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Maps disjoint ranges of versions to the parts of a delta history that hold their blocks. Not thread-safe. */
final class ExtentIndex {
    /** Adjacent batches share an extent until it reaches this size. */
    static final int EXTENT_BYTES = 64 << 10;

    /** The batches from position to endPosition hold at least the blocks in (afterVersion, lastVersion]. */
    record Extent(long afterVersion, long lastVersion, long position, long endPosition) {}

    private final NavigableMap<Long, Extent> extents = new TreeMap<>();

    /** Returns the extent that holds the first block after version, or null. */
    @Nullable
    Extent findExtent(long version) {
        Map.Entry<Long, Extent> entry = extents.floorEntry(version);
        return entry != null && entry.getValue().lastVersion() > version ? entry.getValue() : null;
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(extents.size());
        for (Extent extent : extents.values()) {
            writer.writeVarint(extent.afterVersion()).writeVarint(extent.lastVersion() - extent.afterVersion());
            writer.writeVarint(extent.position()).writeVarint(extent.endPosition() - extent.position());
        }
    }

    /** Replaces the extents with those that {@link #encode} wrote. */
    void decodeExtents(ByteReader reader) {
        extents.clear();
        for (int count = reader.readLength(); count > 0; count--) {
            long afterVersion = reader.readVarint();
            long lastVersion = afterVersion + reader.readVarint();
            long position = reader.readVarint();
            putExtent(new Extent(afterVersion, lastVersion, position, position + reader.readVarint()));
        }
    }

    /** Like {@link #findExtent}, but skips a gap. */
    @Nullable
    Extent findNextExtent(long version) {
        Extent extent = findExtent(version);
        Map.Entry<Long, Extent> next = extents.higherEntry(version);
        return extent != null || next == null ? extent : next.getValue();
    }

    /** Adds batch, which replaces whatever held its versions. */
    void addBatch(HistoryBatch batch) {
        long afterVersion = batch.previousVersion();
        long lastVersion = batch.getLastVersion();
        splitExtent(afterVersion);
        splitExtent(lastVersion);
        extents.subMap(afterVersion, lastVersion).clear();
        Extent previous = findExtent(afterVersion - 1);
        putExtent(
                previous != null
                                && previous.endPosition() == batch.position()
                                && previous.endPosition() - previous.position() < EXTENT_BYTES
                        ? new Extent(previous.afterVersion(), lastVersion, previous.position(), batch.endPosition())
                        : new Extent(afterVersion, lastVersion, batch.position(), batch.endPosition()));
    }

    void removeExtent(Extent extent) {
        extents.remove(extent.afterVersion());
    }

    /** Returns the ranges from baseVersion to lastVersion that no extent holds, in order. */
    List<Gap> listGaps(long baseVersion, long lastVersion) {
        List<Gap> gaps = new ArrayList<>();
        long version = baseVersion;
        for (Extent extent : extents.values()) {
            if (extent.afterVersion() > version) {
                gaps.add(new Gap(version, extent.afterVersion()));
            }
            version = Math.max(version, extent.lastVersion());
        }
        if (lastVersion > version) {
            gaps.add(new Gap(version, lastVersion));
        }
        return List.copyOf(gaps);
    }

    /** Passes the start and end of each range of bytes before fileBytes that no extent covers. */
    void visitHoles(long fileBytes, BiConsumer<Long, Long> visitor) {
        long position = 0;
        for (Extent extent : extents.values().stream()
                .sorted(Comparator.comparingLong(Extent::position))
                .toList()) {
            if (extent.position() > position) {
                visitor.accept(position, extent.position());
            }
            position = Math.max(position, extent.endPosition());
        }
        if (fileBytes > position) {
            visitor.accept(position, fileBytes);
        }
    }

    private void splitExtent(long version) {
        Extent extent = findExtent(version);
        if (extent != null && extent.afterVersion() < version) {
            putExtent(new Extent(extent.afterVersion(), version, extent.position(), extent.endPosition()));
            putExtent(new Extent(version, extent.lastVersion(), extent.position(), extent.endPosition()));
        }
    }

    private void putExtent(Extent extent) {
        extents.put(extent.afterVersion(), extent);
    }
}
