package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Keys.decodeKey;
import static io.stitchgraph.simulation.Keys.encodeKey;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.oracle.BanWrite;
import io.stitchgraph.oracle.BulkLoad;
import io.stitchgraph.oracle.FeedEvent;
import io.stitchgraph.oracle.GraphTotals;
import io.stitchgraph.oracle.ListingKind;
import io.stitchgraph.oracle.Outcome;
import io.stitchgraph.oracle.PathChecker;
import io.stitchgraph.oracle.Removal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Everything that clients sent and received, as values. */
record History(
        List<EdgeWrite> edgeWrites,
        List<BanWrite> banWrites,
        List<BulkLoad> loads,
        List<Answer> answers,
        List<Removal> removals,
        List<Unblock> unblocks,
        List<Skip> skips) {
    History() {
        this(
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
    }

    record TextEdge(String source, String target, String type) {
        Edge toEdge() {
            return new Edge(encodeKey(source), encodeKey(target), encodeKey(type));
        }
    }

    record StoredEdge(TextEdge edge, long version) {
        static StoredEdge decodeEdge(VersionedEdge versionedEdge) {
            Edge edge = versionedEdge.edge();
            return new StoredEdge(
                    new TextEdge(decodeKey(edge.source()), decodeKey(edge.target()), decodeKey(edge.type())),
                    versionedEdge.version());
        }
    }

    record StoredBan(String key, boolean banned, long version) {
        static StoredBan decodeBan(BanChange change) {
            return new StoredBan(decodeKey(change.node()), change.banned(), change.version());
        }
    }

    record EdgeWrite(List<TextEdge> edges, Outcome outcome) {}

    record Unblock(List<String> keys, long version) {}

    /** The edges that an acknowledged write has skipped for a block. A skipped ban counts as a self loop. */
    record Skip(List<TextEdge> edges, Outcome outcome) {}

    /** A claim about the graph at one version. origin identifies the call. */
    sealed interface Answer {
        String origin();

        long version();
    }

    record ConnectedAnswer(String origin, long version, String first, String second, boolean connected)
            implements Answer {}

    /** check passes the answer of a search to the oracle, with origin as its evidence. */
    record SearchAnswer(String origin, long version, BiConsumer<PathChecker, String> check) implements Answer {}

    /** The events that one consumer has read after afterVersion, which are complete up to version. */
    record FeedAnswer(String origin, long afterVersion, long version, long oldestVersion, List<FeedEvent> events)
            implements Answer {}

    record DryRunAnswer(String origin, long version, Removal.Selector selector, long edgeCount) implements Answer {}

    record AuditAnswer(String origin, long version, GraphTotals totals) implements Answer {}

    record NodeAnswer(
            String origin,
            long version,
            String key,
            boolean banned,
            @Nullable String componentId,
            long size,
            long bannedCount)
            implements Answer {}

    /**
     * The pages of one listing.
     *
     * @param items keys, or {@link StoredEdge} values
     * @param isComplete false if a page failed, or the client stopped early
     */
    record ListingAnswer(
            String origin,
            long version,
            String key,
            ListingKind kind,
            @Nullable String componentId,
            long size,
            List<?> items,
            boolean isComplete)
            implements Answer {}

    /** The chunks of one export. shardId is null for all shards. */
    record ExportAnswer(
            String origin,
            long version,
            @Nullable Integer shardId,
            List<StoredEdge> edges,
            List<StoredBan> bans,
            boolean isComplete)
            implements Answer {}
}
