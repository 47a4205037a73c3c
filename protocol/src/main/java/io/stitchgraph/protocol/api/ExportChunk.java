package io.stitchgraph.protocol.api;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bounded, possibly empty part of an export.
 *
 * @param next null in the last chunk
 * @param banTimes for each of banChanges, its time as in a {@link BanEvent}, or {@link BanNote#NO_TIME} if that is unknown
 */
public record ExportChunk(
        long version,
        List<VersionedEdge> edges,
        List<BanChange> banChanges,
        List<Node> nodes,
        List<BareNode> bareNodes,
        @Nullable Position next,
        List<byte[]> removedNodes,
        List<Edge> removedEdges,
        List<Long> banTimes) {
    /** Creates a chunk without times, and without removals, which only an increment has. */
    public ExportChunk(
            long version,
            List<VersionedEdge> edges,
            List<BanChange> banChanges,
            List<Node> nodes,
            List<BareNode> bareNodes,
            @Nullable Position next) {
        this(
                version,
                edges,
                banChanges,
                nodes,
                bareNodes,
                next,
                List.of(),
                List.of(),
                Collections.nCopies(banChanges.size(), BanNote.NO_TIME));
    }

    public ExportChunk withBanTimes(List<Long> times) {
        return new ExportChunk(version, edges, banChanges, nodes, bareNodes, next, removedNodes, removedEdges, times);
    }

    public int countLines() {
        return edges.size()
                + banChanges.size()
                + nodes.size()
                + bareNodes.size()
                + removedNodes.size()
                + removedEdges.size();
    }

    /** Returns the highest version of an item, or 0. */
    public long findMaxVersion() {
        return Stream.of(
                        edges.stream().mapToLong(VersionedEdge::version),
                        banChanges.stream().mapToLong(BanChange::version),
                        bareNodes.stream().mapToLong(BareNode::version))
                .flatMapToLong(versions -> versions)
                .max()
                .orElse(0);
    }

    /** What an export reads of a shard. The graph has BAN_CHANGES, EDGES and BARE_NODES, and the components have NODES. */
    public enum Section {
        BAN_CHANGES,
        EDGES,
        NODES,
        BARE_NODES,
        /** The first section of a salvage: the shard's edges that their origins have not handed over. */
        UNSHIPPED_EDGES,
        /** The rest of a salvage. The items of both are not limited by the version of their chunks. */
        SALVAGE,
        /** Only in an increment, like REMOVED_EDGES. */
        REMOVED_NODES,
        REMOVED_EDGES,
        /** The only section of an export of keys. */
        KEYS
    }

    /** One line of an export of components. In an export of keys, componentId is null and banned is false. */
    public record Node(byte[] key, @Nullable String componentId, boolean banned) {}

    /** Where an export continues. Opaque to the caller. */
    public record Position(
            long version,
            int shardId,
            int lastShardId,
            Section section,
            byte[] shardPosition,
            int firstShardId,
            @Nullable Increment increment) {
        /** Creates a position in an export that is no increment. */
        public Position(long version, int shardId, int lastShardId, Section section, byte[] shardPosition) {
            this(version, shardId, lastShardId, section, shardPosition, shardId, null);
        }

        public long getAfterVersion() {
            return increment == null ? 0 : increment.afterVersion();
        }

        public Position moveTo(int newShardId, Section newSection, byte[] newShardPosition) {
            return new Position(
                    version, newShardId, lastShardId, newSection, newShardPosition, firstShardId, increment);
        }
    }
}
