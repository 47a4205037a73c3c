package io.stitchgraph.protocol.restitch;

import io.stitchgraph.protocol.job.JobCluster;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.job.WorkerReport;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/**
 * Runs a merge algorithm on simulated servers, all on this thread, and prints its barriers, bytes, imbalance and time.
 * Node N is vertex N / WORKER_COUNT of worker N % WORKER_COUNT, so no keys are resolved.
 *
 * <p>Arguments: shuffle or hooking; payments, hub or path; NODE_COUNT; WORKER_COUNT; the sampled edges of each source.
 */
final class MergeAlgorithmBenchmark {
    private interface PairSink {
        void addPair(long first, long second);
    }

    private record Algorithm(PairSink pairs, Consumer<Runnable> mergePairs, IntToLongFunction getRoot) {}

    private MergeAlgorithmBenchmark() {}

    public static void main(String[] arguments) {
        int nodeCount = Integer.parseInt(arguments[2]);
        int workerCount = Integer.parseInt(arguments[3]);
        int sampleCount = Integer.parseInt(arguments[4]);
        SyntheticGraph graph = switch (arguments[1]) {
            case "payments" -> SyntheticGraph.createPayments(nodeCount);
            case "hub" -> SyntheticGraph.createTargetHub(nodeCount);
            default -> SyntheticGraph.createPath(nodeCount);
        };
        var cluster = new JobCluster(1, workerCount, 4L << 30);
        var algorithms = new Algorithm[workerCount];
        long startNanos = System.nanoTime();
        cluster.runJob(workerCount, worker -> {
            Algorithm algorithm = createAlgorithm(arguments[0], worker);
            algorithms[worker.getWorkerId()] = algorithm;
            Runnable finish = () -> worker.finishCommand(new byte[0]);
            mergeEdges(worker, graph, algorithm, 0, sampleCount, () -> {
                if (arguments[1].equals("payments") && sampleCount < 30) {
                    mergeEdges(worker, graph, algorithm, sampleCount, Integer.MAX_VALUE, finish);
                } else {
                    finish.run();
                }
            });
        });
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        int[] expected = graph.computeComponents();
        IntToLongFunction getRoot =
                node -> algorithms[node % workerCount].getRoot().applyAsLong(node / workerCount);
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

    private static Algorithm createAlgorithm(String name, Worker worker) {
        if (name.equals("hooking")) {
            var forest = new HookingForest(worker);
            return new Algorithm(forest::addPair, forest::mergePairs, forest::getRoot);
        }
        var forest = new DistributedForest(worker);
        return new Algorithm(forest::addPair, forest::mergePairs, forest::getRoot);
    }

    private static void mergeEdges(
            Worker worker, SyntheticGraph graph, Algorithm algorithm, int firstEdge, int endEdge, Runnable next) {
        int workerCount = worker.getWorkerCount();
        worker.forEachIndex(
                Math.ceilDiv(graph.nodeCount() - worker.getWorkerId(), workerCount),
                index -> {
                    int node = index * workerCount + worker.getWorkerId();
                    for (int edge = firstEdge;
                            edge < Math.min(endEdge, graph.getDegree().applyAsInt(node));
                            edge++) {
                        int target = graph.getTarget().applyAsInt(node, edge);
                        algorithm
                                .pairs()
                                .addPair(
                                        algorithm.getRoot().applyAsLong(index),
                                        Vertices.createVertex(target % workerCount, target / workerCount));
                    }
                },
                () -> algorithm.mergePairs().accept(next));
    }

    private static String describeBytes(JobCluster cluster, ToLongFunction<WorkerReport> getBytes) {
        LongSummaryStatistics bytes =
                cluster.job.getReports().stream().mapToLong(getBytes).summaryStatistics();
        return "%.1f MB (busiest %.2fx)".formatted(bytes.getSum() / 1e6, bytes.getMax() / bytes.getAverage());
    }
}
