package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * Which edges a removal takes out of the graph. A rule is tested against the edges as they were just before the removal's
 * version, and a later write adds an edge again.
 */
public sealed interface RemovalRule {
    /** Matches these edges. */
    record Edges(List<Edge> edges) implements RemovalRule {}

    /** Matches the edges that have one of these keys as their source or target. */
    record Nodes(List<byte[]> keys) implements RemovalRule {}

    /** Matches the edges whose first version is in this inclusive range. */
    record VersionRange(long fromVersion, long toVersion) implements RemovalRule {}

    /** Undoes the bulk load with loadVersion: matches the edges that only undone loads have written. */
    record Load(long loadVersion) implements RemovalRule {}

    /** Matches the edges that were last written before periodVersion, the start of a period. Undone loads do not count. */
    record Expiry(long periodVersion) implements RemovalRule {}

    /**
     * The rule of a bulk load's own version: that version does not count as a write of the edges that have one of these keys as
     * their source or target. Other writes of those edges are not affected.
     */
    record LoadExclusion(List<byte[]> keys) implements RemovalRule {}

    /** Tells the kind of the rule at the start of bytes without decoding it. */
    static boolean isExpiry(byte[] bytes) {
        return bytes[0] == 4;
    }

    static RemovalRule decode(ByteReader reader) {
        return switch (reader.readVarintBelow(6)) {
            case 0 -> new Edges(reader.readList(Edge::decode));
            case 1 -> new Nodes(reader.readList(ByteReader::readBytes));
            case 2 -> new VersionRange(reader.readVarint(), reader.readVarint());
            case 3 -> new Load(reader.readVarint());
            case 4 -> new Expiry(reader.readVarint());
            default -> new LoadExclusion(reader.readList(ByteReader::readBytes));
        };
    }

    default void encode(ByteWriter writer) {
        switch (this) {
            case Edges(List<Edge> edges) -> writer.writeVarint(0).writeList(edges, Edge::encode);
            case Nodes(List<byte[]> keys) -> writer.writeVarint(1).writeList(keys, (key, out) -> out.writeBytes(key));
            case VersionRange(long fromVersion, long toVersion) ->
                writer.writeVarint(2).writeVarint(fromVersion).writeVarint(toVersion);
            case Load(long loadVersion) -> writer.writeVarint(3).writeVarint(loadVersion);
            case Expiry(long periodVersion) -> writer.writeVarint(4).writeVarint(periodVersion);
            case LoadExclusion(List<byte[]> keys) ->
                writer.writeVarint(5).writeList(keys, (key, out) -> out.writeBytes(key));
        }
    }
}
