package io.stitchgraph.protocol.restitch;

import io.stitchgraph.protocol.job.JobCluster;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.model.WorkerReport;
import java.util.LongSummaryStatistics;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/**
 * Runs {@link DistributedForest} on simulated servers, all on this thread, and prints its barriers, bytes, imbalance and time.
 * Node N is vertex N / WORKER_COUNT of worker N % WORKER_COUNT, so no keys are resolved.
 *
 * <p>Arguments: payments, hub or path; NODES; WORKER_COUNT; the sampled edges of each source.
 */
final class MergeAlgorithmBenchmark {
    private MergeAlgorithmBenchmark() {}

    public static void main(String[] arguments) {
        int nodeCount = Integer.parseInt(arguments[1]);
        int workerCount = Integer.parseInt(arguments[2]);
        int sampleCount = Integer.parseInt(arguments[3]);
        SyntheticGraph graph = switch (arguments[0]) {
            case "payments" -> SyntheticGraph.createPayments(nodeCount);
            case "hub" -> SyntheticGraph.createTargetHub(nodeCount);
            default -> SyntheticGraph.createPath(nodeCount);
        };
        var cluster = new JobCluster(1, workerCount, 4L << 30);
        var forests = new DistributedForest[workerCount];
        long startNanos = System.nanoTime();
        cluster.runJob(workerCount, worker -> {
            var forest = new DistributedForest(worker);
            forests[worker.getWorkerId()] = forest;
            Runnable finish = () -> worker.finishCommand(new byte[0]);
            mergeEdges(worker, graph, forest, 0, sampleCount, () -> {
                if (arguments[0].equals("payments") && sampleCount < 30) {
                    mergeEdges(worker, graph, forest, sampleCount, Integer.MAX_VALUE, finish);
                } else {
                    finish.run();
                }
            });
        });
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        int[] expected = graph.computeComponents();
        IntToLongFunction getRoot = node -> forests[node % workerCount].getRoot(node / workerCount);
        for (int node = 0; node < nodeCount; node++) {
            long root = getRoot.applyAsLong(node);
            if (root != getRoot.applyAsLong(expected[node])
                    || expected[Vertices.getIndex(root) * workerCount + Vertices.getOwner(root)] != expected[node]) {
                throw new IllegalStateException("node=" + node + " is in a wrong component");
            }
        }
        System.out.printf(
                "%s: %d barriers, %.1f s, traffic %s, memory %s%n",
                String.join(" ", arguments),
                cluster.job.getBarrierCount(),
                seconds,
                describeBytes(cluster, WorkerReport::receivedBytes),
                describeBytes(cluster, WorkerReport::memoryBytes));
    }

    private static void mergeEdges(
            Worker worker, SyntheticGraph graph, DistributedForest forest, int firstEdge, int endEdge, Runnable next) {
        int workerCount = worker.getWorkerCount();
        worker.forEachIndex(
                Math.ceilDiv(graph.nodeCount() - worker.getWorkerId(), workerCount),
                index -> {
                    int node = index * workerCount + worker.getWorkerId();
                    for (int edge = firstEdge;
                            edge < Math.min(endEdge, graph.getDegree().applyAsInt(node));
                            edge++) {
                        int target = graph.getTarget().applyAsInt(node, edge);
                        forest.addPair(
                                forest.getRoot(index),
                                Vertices.createVertex(target % workerCount, target / workerCount));
                    }
                },
                () -> forest.mergePairs(next));
    }

    private static String describeBytes(JobCluster cluster, ToLongFunction<WorkerReport> getBytes) {
        LongSummaryStatistics bytes =
                cluster.job.getReports().stream().mapToLong(getBytes).summaryStatistics();
        return "%.1f MB (busiest %.2fx)".formatted(bytes.getSum() / 1e6, bytes.getMax() / bytes.getAverage());
    }
}
