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
import java.util.stream.LongStream;

/** Remembers a hash of each edge of an import, to tell its new edges from those of other writers. Owned by one thread. */
final class ImportedEdges {
    /** Bounds the memory, at 8 bytes for each edge, and the time of {@link #containsAllNewEdges}. */
    private static final int MAX_EDGE_COUNT = 2_000_000;

    /** The read needs every shard, and the import, which has succeeded, must not wait long for one that is down. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final LongStream.Builder hashes = LongStream.builder();
    private long edgeCount;

    void addEdge(Edge edge) {
        if (++edgeCount <= MAX_EDGE_COUNT) {
            hashes.add(hashEdge(edge.source(), edge.target(), edge.type()));
        }
    }

    /**
     * Returns true only if the cluster shows that each edge that is new after afterVersion, up to toVersion, is one of
     * these. Call it once.
     */
    boolean containsAllNewEdges(StitchgraphClient client, long afterVersion, long toVersion) {
        if (edgeCount > MAX_EDGE_COUNT) {
            return false;
        }
        long[] sortedHashes = hashes.build().sorted().toArray();
        try (ExportReader records = client.withTimeout(READ_TIMEOUT)
                .openIncrement(afterVersion, null, IncrementPart.TAIL, ReadMode.pinned(toVersion))) {
            while (records.hasNext()) {
                if (records.next() instanceof VersionedEdge edge
                        && Arrays.binarySearch(sortedHashes, hashEdge(edge.source(), edge.target(), edge.type())) < 0) {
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
