package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawElement;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.ViolationError.checkThat;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.oracle.GraphTotals;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bulk loads and audits beside a {@link Workload}. A load has keys of its own, keys that exist, and keys that the
 * workload is about to write or ban. It may repeat earlier edges or a whole earlier load, and be cancelled or abandoned.
 */
final class OperationWorkload {
    private static final int MAX_LOAD_EDGE_COUNT = 1_500;
    private static final int MAX_RUNNING_COUNT = 3;
    private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(90);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final Workload workload;
    private final SplittableRandom random;
    private final OperationCaller caller;
    private final boolean mayLackCapacity;

    private final List<BulkLoader> loaders = new ArrayList<>();
    private final List<BulkLoader> abandonedLoaders = new ArrayList<>();
    private final List<List<TextEdge>> inputs = new ArrayList<>();
    private final Set<String> runningAuditIds = new TreeSet<>();
    private final Map<String, Long> counters = new TreeMap<>();
    private @Nullable GraphTotals lastTotals;
    private int operationCount;
    private boolean isStopped;

    OperationWorkload(
            GraphCluster cluster,
            RecordingClient client,
            Workload workload,
            SplittableRandom random,
            List<Fault> faults) {
        this.cluster = cluster;
        this.client = client;
        this.workload = workload;
        this.random = random;

        mayLackCapacity = faults.contains(Fault.LOW_DISK_SPACE) || faults.contains(Fault.FULL_DISK);
        caller = new OperationCaller(cluster, client, random);
    }

    void startOperations() {
        if (isStopped) {
            return;
        }
        long runningLoadCount =
                loaders.stream().filter(loader -> !loader.isEnded()).count();
        if (runningLoadCount + runningAuditIds.size() < MAX_RUNNING_COUNT) {
            if (drawChance(random, 0.75)) {
                startLoad();
            } else {
                startAudit(
                        random.nextBoolean()
                                ? ReadMode.FRESH
                                : new ReadMode.Pinned(client.getVersions().drawReadableVersion(random)));
            }
        }
        caller.runLater(Draws.drawMillis(random, 100, 3_000), this::startOperations);
    }

    void startAuditUnlessRunning() {
        if (runningAuditIds.isEmpty()) {
            startAudit(ReadMode.FRESH);
        }
    }

    void finishAudits() {
        cluster.waitUntil("the last audit has ended", FINISH_TIMEOUT, runningAuditIds::isEmpty);
    }

    /** Starts no more operations. */
    void stopOperations() {
        isStopped = true;
    }

    /** Waits on a healthy cluster until every operation has ended. */
    void finishOperations() {
        cluster.waitUntil(this::describeOperations, FINISH_TIMEOUT, () -> {
            abandonedLoaders.stream().filter(loader -> !loader.isCancelled()).forEach(BulkLoader::cancelLoad);
            return runningAuditIds.isEmpty() && loaders.stream().allMatch(BulkLoader::isEnded);
        });
        for (BulkLoader loader : loaders) {
            OperationRecord record = loader.findStatus().orElseThrow().record();
            countEnd(record, loader.isCancelled());
            if (record.state() == OperationRecord.State.DONE) {
                readBeforeLoad(inputs.get(loaders.indexOf(loader)), loader.getVersion());
            }
        }
    }

    /** Audits an idle cluster, and compares the totals with those that the root has kept across the switches. */
    void checkRootTotals() {
        startAudit(ReadMode.FRESH);
        finishAudits();
        GraphTotals expected = requireNonNull(lastTotals);
        Supplier<ServerStatus.Graph> getGraph =
                () -> cluster.getStatuses().getFirst().graph();
        cluster.waitUntil(() -> getGraph.get() + " matches " + expected, FINISH_TIMEOUT, () -> {
            ServerStatus.Graph graph = getGraph.get();
            return graph.nodeCount() == expected.nodeCount()
                    && graph.componentCount() == expected.componentCount()
                    && graph.largestComponents().getFirst().size() == expected.largestComponentSize();
        });
    }

    List<BulkLoader> listDoneLoads() {
        return loaders.stream().filter(BulkLoader::isDone).toList();
    }

    Map<String, Long> getCounters() {
        return counters;
    }

    private String describeOperations() {
        return "these operations have ended: audits=" + runningAuditIds + " loads="
                + loaders.stream()
                        .filter(loader -> !loader.isEnded())
                        .map(BulkLoader::findStatus)
                        .toList();
    }

    /**
     * The version before a load must show none of its hidden nodes. historyDays may delete that version at any time, also
     * during the read.
     */
    void readBeforeLoad(List<TextEdge> edges, long loadVersion) {
        List<String> keys = edges.stream().map(TextEdge::target).limit(200).toList();
        var mode = new ReadMode.Pinned(loadVersion - 1);
        if (!isExpired(mode)) {
            // The client rejects VERSION_EXPIRED for a version that no retention has deleted.
            client.retryCallUntil(
                    () -> client.readComponents(
                            drawElement(random, cluster.getServerIds()),
                            keys,
                            mode,
                            RecordingClient.DEFAULT_TIMEOUT_MILLIS),
                    call -> call.isSuccessful() || call.getErrorCode() == ErrorCode.VERSION_EXPIRED);
        }
    }

    private void startLoad() {
        String name = "load" + operationCount++;
        List<TextEdge> edges =
                !inputs.isEmpty() && drawChance(random, 0.1) ? drawElement(random, inputs) : drawEdges(name);
        inputs.add(edges);
        var loader = new BulkLoader(
                cluster, client, caller, name, edges, random.nextInt(1, 4), drawLogUniform(random, 50, 500));
        loaders.add(loader);
        boolean isAbandoned = drawChance(random, 0.05);
        if (isAbandoned) {
            abandonedLoaders.add(loader);
        }
        if (isAbandoned || drawChance(random, 0.1)) {
            caller.runLater(Draws.drawMillis(random, 10, 3_000), loader::cancelLoad);
        }
        loader.startLoad(isAbandoned);
        if (drawChance(random, 0.5)) {
            workload.addRepeatableEdges(edges.stream().limit(50).toList());
        }
    }

    /** With few keys for its edges a load has a giant, and with many it has small components. */
    private List<TextEdge> drawEdges(String name) {
        int edgeCount = drawLogUniform(random, 1, MAX_LOAD_EDGE_COUNT + 1) - 1;
        int ownKeyCount = 1 + (int) (edgeCount * random.nextDouble(0.3, 6));
        double sharedKeyProbability = drawChance(random, 0.15) ? random.nextInt(2) : random.nextDouble(0.4);
        double repeatProbability = drawChance(random, 0.3) ? random.nextDouble() : 0;
        int keyRange = drawLogUniform(random, 10, 3_000);
        Supplier<String> drawKey = () -> drawChance(random, sharedKeyProbability)
                ? workload.drawNearbyKey(random, keyRange)
                : name + ":" + random.nextInt(ownKeyCount);
        List<TextEdge> edges = new ArrayList<>(workload.takeLoadEdges());
        while (edges.size() < edgeCount) {
            List<TextEdge> sentEdges = workload.getSentEdges();
            edges.add(
                    !sentEdges.isEmpty() && drawChance(random, repeatProbability)
                            ? drawElement(random, sentEdges)
                            : new TextEdge(drawKey.get(), drawKey.get(), "link"));
        }
        return edges;
    }

    private void startAudit(ReadMode mode) {
        String requestId = "audit" + operationCount++;
        runningAuditIds.add(requestId);
        caller.<OperationStatus>retryCall(
                "startAudit " + mode,
                (service, callback) -> service.startAudit(requestId, mode, OperationCaller.TIMEOUT_MILLIS, callback),
                () -> isExpired(mode) && runningAuditIds.remove(requestId),
                started -> caller.pollOperation(started.record().formatPublicId(), status -> {
                    if (status.record().isEnded()) {
                        runningAuditIds.remove(requestId);
                        checkAudit(status.record());
                    }
                }));
    }

    private boolean isExpired(ReadMode mode) {
        return mode instanceof ReadMode.Pinned(long version)
                && version < client.getVersions().getRequestedOldestVersion();
    }

    private void checkAudit(OperationRecord record) {
        if (record.error().contains("retention")
                && isExpired(new ReadMode.Pinned(record.definition().version()))) {
            return;
        }
        countEnd(record, false);
        OperationResult result = record.result();
        if (result == null) {
            return;
        }
        Map<String, Long> counts = result.counts();
        checkThat(requireNonNull(counts.get(OperationResult.MISMATCH_COUNT)) == 0, "an audit fails: %s", record);
        var totals = new GraphTotals(
                requireNonNull(counts.get("edgeCount")),
                requireNonNull(counts.get("nodeCount")),
                requireNonNull(counts.get("componentCount")),
                requireNonNull(counts.get("largestComponentSize")));
        lastTotals = totals;
        client.addAnswer(() -> new History.AuditAnswer(record.definition().name(), result.version(), totals));
    }

    private void countEnd(OperationRecord record, boolean isCancelled) {
        boolean isDone = record.state() == OperationRecord.State.DONE;
        checkThat(
                isDone
                        || (isCancelled && record.error().contains("cancelled"))
                        || (mayLackCapacity && record.error().contains("disk")),
                "a fault may only delay an operation: %s",
                record);
        String kind = record.getKind().name().toLowerCase(Locale.ROOT);
        counters.merge(kind + (isDone ? "s_done" : "s_failed"), 1L, Long::sum);
        counters.merge(kind + "s_across_recovery", record.recoveryRevision() == 0 ? 0L : 1L, Long::sum);
        counters.merge(kind + "_retries", record.attempt().number() - 1L, Long::sum);
    }
}
