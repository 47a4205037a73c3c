package io.stitchgraph.importer.write;

import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.IncrementPart;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.client.VersionedEdge;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Remembers a hash of each edge of an import, to tell its new edges from those of other writers. Owned by one thread. */
final class ImportedEdges {
    /** Bounds the memory, at 8 bytes for each edge, and the time of {@link #readNewEdges}. */
    private static final int MAX_EDGE_COUNT = 2_000_000;

    /** Bounds that time beside heavy traffic. */
    private static final int MAX_READ_COUNT = 5 * MAX_EDGE_COUNT;

    /** The read needs every shard, and the import, which has succeeded, must not wait long for one that is down. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final LongStream.Builder hashes = LongStream.builder();
    private long edgeCount;
    private long @Nullable [] sortedHashes;

    void addEdge(Edge edge) {
        if (++edgeCount <= MAX_EDGE_COUNT) {
            hashes.add(hashEdge(edge.source(), edge.target(), edge.type()));
        }
    }

    /**
     * Passes each edge that is new after afterVersion, up to toVersion, and whether it is one of these, until visitor returns false.
     * Returns true only if it has passed them all. No edge may be added afterwards.
     */
    boolean readNewEdges(
            StitchgraphClient client, long afterVersion, long toVersion, BiPredicate<VersionedEdge, Boolean> visitor) {
        if (edgeCount > MAX_EDGE_COUNT) {
            return false;
        }
        if (sortedHashes == null) {
            sortedHashes = hashes.build().sorted().toArray();
        }
        try (ExportReader records = client.withTimeout(READ_TIMEOUT)
                .openIncrement(afterVersion, null, IncrementPart.TAIL, ReadMode.pinned(toVersion))) {
            for (long readCount = 0; records.hasNext(); readCount++) {
                if (readCount == MAX_READ_COUNT
                        || (records.next() instanceof VersionedEdge edge
                                && !visitor.test(
                                        edge,
                                        Arrays.binarySearch(
                                                        sortedHashes,
                                                        hashEdge(edge.source(), edge.target(), edge.type()))
                                                >= 0))) {
                    return false;
                }
            }
            return true;
        } catch (StitchgraphException _) {
            return false; // The import has succeeded, and its undo then names its files.
        }
    }

    private static long hashEdge(String... fields) {
        long hash = 0;
        for (String field : fields) {
            for (int index = 0; index <= field.length(); index++) {
                hash = Long.rotateLeft(
                        (hash ^ (index < field.length() ? field.charAt(index) : -1)) * HASH_MULTIPLIER, 29);
            }
        }
        return hash;
    }
}
