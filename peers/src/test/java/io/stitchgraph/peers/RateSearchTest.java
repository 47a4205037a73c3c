package io.stitchgraph.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RateSearchTest {
    private static final PeerGraph GRAPH = new PeerGraph(20_000);
    private static final Duration STEP_DURATION = Duration.ofMillis(200);

    private final MemoryPeer peer = new MemoryPeer();
    private final StringWriter output = new StringWriter();

    @Test
    void acceptsRightAnswersAndLoadsTheGraphAgainWhenItEnds() throws Exception {
        findHighestRate();
        assertThat(output.toString()).containsSubsequence("preload", "warm-up", "preload", "open-loop");
    }

    @Test
    void failsOnLostWrites() {
        peer.losesWrites = true;
        assertThatThrownBy(this::findHighestRate).hasMessageContaining("answers were wrong");
    }

    @Test
    void failsOnAFalseConnection() {
        peer.answerEditor = _ -> CompletableFuture.completedFuture(true);
        assertThatThrownBy(this::findHighestRate).hasMessageContaining("answers were wrong");
    }

    @Test
    void findsNoRateIfQueriesAreSlow() throws Exception {
        peer.answerEditor = answer -> answer.thenApplyAsync(
                isConnected -> isConnected, CompletableFuture.delayedExecutor(11, TimeUnit.MILLISECONDS));
        assertThat(findHighestRate()).isZero();
    }

    @Test
    void countsFailedQueriesWithInfiniteLatency() throws Exception {
        peer.loadGraph();
        peer.answerEditor = _ -> CompletableFuture.failedFuture(new IOException("refused"));
        LoadStep.Result result = new LoadStep(GRAPH, peer, GRAPH.preloadEdgeCount, 10_000, STEP_DURATION).runLoad();
        assertThat(result.queryP50Millis()).isInfinite();
    }

    private long findHighestRate() throws Exception {
        return new RateSearch(GRAPH, peer, STEP_DURATION, () -> 0, new PrintWriter(output)).findHighestRate();
    }

    /** A union-find that shares no state with the graph's reference. */
    private static final class MemoryPeer implements Peer {
        private final int[] parents = new int[GRAPH.nodeCount];
        boolean losesWrites;
        UnaryOperator<CompletableFuture<Boolean>> answerEditor = UnaryOperator.identity();

        @Override
        public void loadGraph() throws InterruptedException, ExecutionException {
            Arrays.setAll(parents, node -> node);
            writePrefix(GRAPH.preloadEdgeCount, 700, 4);
        }

        @Override
        public synchronized CompletableFuture<?> writeEdges(int start, int end) {
            for (int index = start; index < end && !(losesWrites && index % 2 == 0); index++) {
                parents[findRoot(GRAPH.sources[index])] = findRoot(GRAPH.targets[index]);
            }
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public synchronized CompletableFuture<Boolean> readConnected(int queryIndex) {
            return answerEditor.apply(CompletableFuture.completedFuture(
                    findRoot(GRAPH.querySources[queryIndex]) == findRoot(GRAPH.queryTargets[queryIndex])));
        }

        private int findRoot(int node) {
            int root = node;
            while (parents[root] != root) {
                parents[root] = parents[parents[root]];
                root = parents[root];
            }
            return root;
        }
    }
}
