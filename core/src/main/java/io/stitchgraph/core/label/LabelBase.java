package io.stitchgraph.core.label;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes the state from which a {@link LabelIndex} starts after retention, in place of the deltas up to version.
 *
 * @param version the last version up to the oldest one that has deltas for this shard and no open stage, or 0
 * @param historyChecksum that of the replaced deltas
 * @param heavyTotals the last totals of each heavy component that the replaced deltas have
 */
public record LabelBase(long version, long historyChecksum, List<HeavyTotals> heavyTotals) {
    public static final LabelBase NONE = new LabelBase(0, 0, List.of());

    /** A summary without a shard set, from the deltas of version. */
    public record HeavyTotals(long label, long version, long size, long bannedCount) {
        private static HeavyTotals decode(ByteReader reader) {
            return new HeavyTotals(reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readVarint());
        }

        private void encode(ByteWriter writer) {
            writer.writeVarint(label).writeVarint(version).writeVarint(size).writeVarint(bannedCount);
        }
    }

    static LabelBase decode(ByteReader reader) {
        return new LabelBase(reader.readVarint(), reader.readLong(), reader.readList(HeavyTotals::decode));
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(version).writeLong(historyChecksum).writeList(heavyTotals, HeavyTotals::encode);
    }

    public @Nullable HeavyTotals findTotals(long label) {
        return heavyTotals.stream()
                .filter(totals -> totals.label() == label)
                .findAny()
                .orElse(null);
    }
}
