package io.stitchgraph.peers;

import io.stitchgraph.client.AsyncStitchgraphClient;
import io.stitchgraph.client.ConnectedResult;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Stitchgraph through its public client. Each load is a further copy with other keys. */
final class StitchgraphPeer implements Peer {
    private static final int MAX_WRITE_CALLS = 10;

    private final PeerGraph graph;
    private final AsyncStitchgraphClient client;
    private volatile String[] keys;
    private int copyCount;

    StitchgraphPeer(PeerGraph graph, AsyncStitchgraphClient client) {
        this.graph = graph;
        this.client = client;
        keys = graph.keys;
    }

    @Override
    public void loadGraph() throws InterruptedException, ExecutionException {
        String suffix = copyCount == 0 ? "" : "-" + copyCount;
        copyCount++;
        keys = Arrays.stream(graph.keys).map(key -> key + suffix).toArray(String[]::new);
        writePrefix(graph.preloadEdgeCount, 2000, 16);
    }

    @Override
    public CompletableFuture<?> writeEdges(int start, int end) {
        List<Edge> edges = new ArrayList<>(end - start);
        for (int index = start; index < end; index++) {
            edges.add(new Edge(keys[graph.sources[index]], keys[graph.targets[index]], Edge.DEFAULT_TYPE));
        }
        return sendEdges(edges, MAX_WRITE_CALLS);
    }

    @Override
    public CompletableFuture<Boolean> readConnected(int queryIndex) {
        return client.readConnected(
                        keys[graph.querySources[queryIndex]], keys[graph.queryTargets[queryIndex]], ReadMode.FRESH)
                .thenApply(ConnectedResult::connected);
    }

    /** A call that timed out is repeated, so that the stored edges stay known. Its latency includes all calls. */
    private CompletableFuture<Long> sendEdges(List<Edge> edges, int remainingCallCount) {
        return client.writeEdges(edges)
                .exceptionallyCompose(failure -> remainingCallCount > 1
                                && failure.getCause() instanceof StitchgraphException cause
                                && cause.getCode().isTransient()
                        ? sendEdges(edges, remainingCallCount - 1)
                        : CompletableFuture.failedFuture(failure));
    }
}
