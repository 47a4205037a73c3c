package io.stitchgraph.peers;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** A system under test. Indexes refer to a {@link PeerGraph}. Thread-safe. */
interface Peer {
    /** Makes the system hold exactly the preloaded edges, as far as later requests can tell. */
    void loadGraph() throws Exception;

    /** Completes when the edges with an index in [start, end) are durable on two of three servers. */
    CompletableFuture<?> writeEdges(int start, int end);

    CompletableFuture<Boolean> readConnected(int queryIndex);

    /** Writes the first edgeCount edges, with laneCount requests in flight. */
    default void writePrefix(int edgeCount, int batchSize, int laneCount)
            throws InterruptedException, ExecutionException {
        var lanes = new CompletableFuture<?>[laneCount];
        for (int start = 0; start < edgeCount; start += batchSize) {
            int laneIndex = start / batchSize % laneCount;
            if (start / batchSize >= laneCount) {
                lanes[laneIndex].get();
            }
            lanes[laneIndex] = writeEdges(start, Math.min(edgeCount, start + batchSize));
        }
        for (int index = 0; index < Math.min(laneCount, Math.ceilDiv(edgeCount, batchSize)); index++) {
            lanes[index].get();
        }
    }

    static String readResource(String name) throws IOException {
        try (var input = Objects.requireNonNull(Peer.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
