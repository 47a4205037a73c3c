package io.stitchgraph.protocol.restitch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.JobCluster;
import io.stitchgraph.protocol.job.model.WorkerReport;
import io.stitchgraph.storage.edge.EdgeCursor;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class GraphLabelerTest {
    static List<SyntheticGraph> listGraphs() {
        return List.of(
                SyntheticGraph.createPayments(5000),
                SyntheticGraph.createSparse(5000),
                SyntheticGraph.createPath(5000),
                SyntheticGraph.createTargetHub(5000),
                SyntheticGraph.createSourceHub(5000),
                SyntheticGraph.createPath(1));
    }

    @ParameterizedTest
    @MethodSource("listGraphs")
    void matchesASequentialUnionFindOnAFaultyNetwork(SyntheticGraph graph) {
        for (int shardCount : new int[] {1, 3, 13}) {
            JobCluster cluster = createFaultyCluster(shardCount);
            assertPartition(graph, labelGraph(cluster, graph, new Partitioner(shardCount, shardCount)));
        }
    }

    @Test
    void distinguishesKeysWithEqualHashes() {
        SyntheticGraph graph = SyntheticGraph.createSparse(300);
        var partitioner = new Partitioner(1, 4, 0xC00000);

        assertPartition(graph, labelGraph(new JobCluster(1, 3, 1 << 20), graph, partitioner));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void balancesTrafficDespiteAGiantOrAHub(boolean isHub) {
        SyntheticGraph graph = isHub ? SyntheticGraph.createTargetHub(400_000) : SyntheticGraph.createPayments(100_000);
        var cluster = new JobCluster(1, 16, 1 << 30);

        assertPartition(graph, labelGraph(cluster, graph, new Partitioner(1, 16)));

        LongSummaryStatistics bytes = cluster.job.getReports().stream()
                .mapToLong(WorkerReport::receivedBytes)
                .summaryStatistics();
        // A hub's edges stay with their sources: the busiest worker receives under 1 byte for each of its own.
        assertThat((double) bytes.getMax()).isLessThan(isHub ? graph.nodeCount() / 16.0 : 1.2 * bytes.getAverage());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1 << 20})
    void findsTheComponentsOfSparseIds(int maxCentralIdCount) {
        SyntheticGraph graph = SyntheticGraph.createSparse(4000);
        int workerCount = 5;
        IntToLongFunction toId = node -> node * 1_000_000_007_000L;
        long[] components = new long[graph.nodeCount()];
        Arrays.fill(components, -1);
        JobCluster cluster = createFaultyCluster(maxCentralIdCount);

        cluster.runJob(workerCount, worker -> {
            var pairs = new PairComponents(worker, maxCentralIdCount);
            for (int node = worker.getWorkerId(); node < graph.nodeCount(); node += workerCount) {
                pairs.addPair(toId.applyAsLong(node), toId.applyAsLong(node));
                for (int edge = 0; edge < graph.getDegree().applyAsInt(node); edge++) {
                    pairs.addPair(
                            toId.applyAsLong(node),
                            toId.applyAsLong(graph.getTarget().applyAsInt(node, edge)));
                }
            }
            pairs.findComponents(() -> {
                for (int index = 0; index < pairs.getIdCount(); index++) {
                    int node = (int) (pairs.getId(index) / toId.applyAsLong(1));
                    long representative = pairs.getRepresentative(pairs.getId(index));
                    assertThat(components[node]).isIn(-1L, representative);
                    components[node] = representative;
                }
                worker.finishCommand(new byte[0]);
            });
        });

        assertPartition(graph, components);
        for (long representative : components) {
            assertThat(components[(int) (representative / toId.applyAsLong(1))]).isEqualTo(representative);
        }
    }

    private static JobCluster createFaultyCluster(long seed) {
        var cluster = new JobCluster(seed, 3, 1 << 20);
        cluster.simulation
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE
                        .withLoss(0.05)
                        .withDuplication(0.1)
                        .withReordering(0.1, Duration.ofMillis(200)));
        return cluster;
    }

    /** Returns the component of each node. */
    static long[] labelGraph(JobCluster cluster, SyntheticGraph graph, Partitioner partitioner) {
        long[] components = new long[graph.nodeCount()];
        long[] edgeCount = {0};
        cluster.runJob(partitioner.getShardCount(), worker -> {
            int[] nodes = IntStream.range(0, graph.nodeCount())
                    .filter(node -> partitioner.getShard(encodeKey(node)) == worker.getWorkerId())
                    .toArray();
            var labeler = new GraphLabeler(worker, partitioner);
            labeler.labelEdges(() -> new SyntheticCursor(graph, nodes), _ -> {}, () -> {
                for (int node : nodes) {
                    byte[] key = encodeKey(node);
                    components[node] = labeler.getComponent(labeler.getKeys().addKey(key, 0, key.length));
                }
                assertThat(labeler.getKeys().getCount()).isEqualTo(nodes.length);
                edgeCount[0] += labeler.getEdgeCount();
                worker.finishCommand(new byte[0]);
            });
        });
        assertThat(edgeCount[0])
                .isEqualTo(IntStream.range(0, graph.nodeCount())
                        .map(graph.getDegree())
                        .sum());
        return components;
    }

    static void assertPartition(SyntheticGraph graph, long[] components) {
        Map<Long, Integer> lowestNodes = new HashMap<>();
        int[] actual = new int[graph.nodeCount()];
        Arrays.setAll(actual, node -> lowestNodes.computeIfAbsent(components[node], _ -> node));
        assertThat(Arrays.mismatch(actual, graph.computeComponents()))
                .as("the first node in a wrong component")
                .isEqualTo(-1);
    }

    private static byte[] encodeKey(int node) {
        return ("account:" + node).getBytes(UTF_8);
    }

    private static final class SyntheticCursor implements EdgeCursor {
        private final SyntheticGraph graph;
        private final int[] sources;
        private final byte[] array = new byte[64];
        private int sourceIndex;
        private int edgeIndex = -1;
        private int sourceLength;
        private int targetLength;

        SyntheticCursor(SyntheticGraph graph, int[] sources) {
            this.graph = graph;
            this.sources = sources;
        }

        @Override
        public boolean advanceEdge() {
            edgeIndex++;
            while (sourceIndex < sources.length
                    && edgeIndex == graph.getDegree().applyAsInt(sources[sourceIndex])) {
                sourceIndex++;
                edgeIndex = 0;
            }
            if (sourceIndex == sources.length) {
                return false;
            }
            sourceLength = putKey(sources[sourceIndex], 0);
            targetLength = putKey(graph.getTarget().applyAsInt(sources[sourceIndex], edgeIndex), sourceLength);
            return true;
        }

        private int putKey(int node, int offset) {
            byte[] key = encodeKey(node);
            System.arraycopy(key, 0, array, offset, key.length);
            return key.length;
        }

        @Override
        public byte[] getArray() {
            return array;
        }

        @Override
        public int getSourceOffset() {
            return 0;
        }

        @Override
        public int getSourceLength() {
            return sourceLength;
        }

        @Override
        public int getTargetOffset() {
            return sourceLength;
        }

        @Override
        public int getTargetLength() {
            return targetLength;
        }

        @Override
        public int getTypeOffset() {
            return 0;
        }

        @Override
        public int getTypeLength() {
            return 1;
        }

        @Override
        public void writeReverseRecord(ByteWriter writer) {
            throw new UnsupportedOperationException("the labeler reads no reverse entries");
        }

        @Override
        public long getVersion() {
            return 1;
        }

        @Override
        public boolean isNewSource() {
            return edgeIndex == 0;
        }
    }
}
