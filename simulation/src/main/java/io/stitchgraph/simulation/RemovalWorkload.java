package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawElement;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.ViolationError.checkThat;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Removals of every kind, blocks and unblocks beside a {@link Workload}. Most name what the workload has just written or
 * is about to write, so that they race with its writes, repeats and bans.
 */
final class RemovalWorkload {
    private static final int MAX_RUNNING_COUNT = 3;
    private static final int MAX_REMOVAL_COUNT = 16;
    private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(90);

    private final GraphCluster cluster;
    private final RecordingClient client;
    private final Workload workload;
    private final OperationWorkload operations;
    private final SplittableRandom random;
    private final OperationCaller caller;
    private final boolean mayLackCapacity;
    private final List<Remover> removers = new ArrayList<>();
    private final Map<String, Long> counters = new TreeMap<>();
    private long minLoadVersion;
    private int pendingUnblockCount;
    private boolean isEnabled;
    private boolean isStopped;
    private boolean hasShortPeriods;

    RemovalWorkload(
            GraphCluster cluster,
            RecordingClient client,
            Workload workload,
            OperationWorkload operations,
            SplittableRandom random,
            List<Fault> faults) {
        this.cluster = cluster;
        this.client = client;
        this.workload = workload;
        this.operations = operations;
        this.random = random;
        mayLackCapacity = faults.contains(Fault.LOW_DISK_SPACE) || faults.contains(Fault.FULL_DISK);
        caller = new OperationCaller(cluster, client, random);
    }

    void startRemovals() {
        isEnabled = true;
        if (drawChance(random, 0.6)) {
            var periodDays = OptionalDouble.of(drawLogUniform(random, 200, 3_000)
                    / (double) Duration.ofDays(1).toMillis());
            caller.<Settings>retryCall(
                    "changeSettings",
                    (service, callback) -> service.changeSettings(
                            Map.of(Setting.EXPIRY_PERIOD_DAYS, periodDays), OperationCaller.TIMEOUT_MILLIS, callback),
                    () -> isStopped,
                    _ -> hasShortPeriods = true);
        }
        startNextRemoval();
    }

    private void startNextRemoval() {
        if (isStopped || removers.size() == MAX_REMOVAL_COUNT) {
            return;
        }
        if (!workload.getSentEdges().isEmpty()
                && removers.stream().filter(remover -> !remover.isEnded()).count() < MAX_RUNNING_COUNT) {
            var remover = new Remover(
                    cluster,
                    client,
                    caller,
                    "removal" + removers.size(),
                    drawSelection(),
                    /* removesIsolatedNodes= */ drawChance(random, 0.3),
                    /* isDryRun= */ drawChance(random, 0.1));
            removers.add(remover);
            if (drawChance(random, 0.1)) {
                caller.runLater(Draws.drawMillis(random, 5, 1_000), remover::cancelRemoval);
            }
        }
        caller.runLater(Draws.drawMillis(random, 20, 3_000), this::startNextRemoval);
    }

    void startPathRemoval() {
        Selection selection = takePathSelection();
        if (selection != null) {
            removers.add(new Remover(
                    cluster,
                    client,
                    caller,
                    "removal" + removers.size(),
                    selection,
                    /* removesIsolatedNodes= */ false,
                    /* isDryRun= */ false));
        }
    }

    void stopRemovals() {
        isStopped = true;
    }

    /**
     * Undoes no further load before oldestVersion. Returns whether every removal so far is accepted, and has ended unless
     * its version must be above oldestVersion.
     */
    BooleanSupplier prepareRetention(long oldestVersion) {
        minLoadVersion = Math.max(minLoadVersion, oldestVersion);
        List<Remover> earlierRemovers = List.copyOf(removers);
        return () -> earlierRemovers.stream()
                .allMatch(remover ->
                        remover.isEnded() || (remover.isAccepted() && remover.getPriorVersion() >= oldestVersion));
    }

    /** Returns the highest oldestVersion for which a retention waits for no removal, or empty if none is running. */
    OptionalLong findVersionBeforeRunningRemovals() {
        return removers.stream()
                .filter(remover -> !remover.isEnded())
                .mapToLong(Remover::getPriorVersion)
                .min();
    }

    boolean isEnabled() {
        return isEnabled;
    }

    boolean hasStarted() {
        return !removers.isEmpty();
    }

    /** Waits on a healthy cluster until every removal and unblock has ended. */
    void finishRemovals() {
        cluster.waitUntil(
                () -> "%d unblocks and these removals have ended: %s"
                        .formatted(
                                pendingUnblockCount,
                                removers.stream()
                                        .filter(remover -> !remover.isEnded())
                                        .toList()),
                FINISH_TIMEOUT,
                () -> pendingUnblockCount == 0 && removers.stream().allMatch(Remover::isEnded));
        removers.forEach(this::countEnd);
    }

    Map<String, Long> getCounters() {
        return counters;
    }

    /** Returns null if the {@link BanPathWorkload} has nothing to remove. */
    private @Nullable Selection takePathSelection() {
        List<String> keys = removers.size() % 2 == 1 ? workload.takeRemovableKeys() : List.of();
        if (!keys.isEmpty()) {
            return Selection.selectNodes(keys, /* blocks= */ false);
        }
        List<TextEdge> edges = workload.takeRemovableEdges();
        return edges.isEmpty() ? null : Selection.selectEdges(edges);
    }

    private Selection drawSelection() {
        Selection pathSelection = removers.size() % 3 < 2 ? takePathSelection() : null;
        if (pathSelection != null) {
            return pathSelection;
        }
        if (hasShortPeriods && drawChance(random, 0.4)) {
            return Selection.selectLastSeenBefore(cluster.getScheduler().getNanoTime()
                    - Draws.drawMillis(random, 1, 5_000).toNanos());
        }
        List<BulkLoader> loads = operations.listDoneLoads().stream()
                .filter(loader -> loader.getVersion() >= minLoadVersion)
                .toList();
        if (!loads.isEmpty() && drawChance(random, 0.25)) {
            return Selection.selectLoad(drawElement(random, loads));
        }
        if (drawChance(random, 0.2)) {
            long fromVersion = client.getVersions().drawReadableVersion(random);
            long toVersion = fromVersion + drawLogUniform(random, 1, 300) - 1;
            // The cluster refuses a bound between 1 and its first version.
            return Selection.selectVersions(fromVersion, fromVersion == 0 ? Math.min(toVersion, 1) : toVersion);
        }
        if (random.nextBoolean()) {
            return Selection.selectEdges(drawList(60, this::drawEdge));
        }
        List<String> keys = drawList(12, this::drawKey);
        boolean blocks = drawChance(random, 0.4);
        if (blocks && drawChance(random, 0.7)) {
            String requestId = "unblock" + removers.size();
            caller.runLater(Draws.drawMillis(random, 100, 5_000), () -> unblockKeys(requestId, keys));
        }
        return Selection.selectNodes(keys, blocks);
    }

    private TextEdge drawEdge() {
        List<TextEdge> edges = workload.getSentEdges();
        TextEdge edge = random.nextBoolean()
                ? drawElement(random, edges)
                : edges.get(edges.size() - drawLogUniform(random, 1, edges.size()));
        // The workload writes some edges again in the other direction.
        return drawChance(random, 0.8)
                ? edge
                : new TextEdge(/* source= */ edge.target(), /* target= */ edge.source(), edge.type());
    }

    private String drawKey() {
        return random.nextBoolean() ? drawEdge().source() : workload.drawNearbyKey(random, 30);
    }

    private <T> List<T> drawList(int maxSize, Supplier<T> drawItem) {
        return Stream.generate(drawItem)
                .limit(drawLogUniform(random, 1, maxSize))
                .toList();
    }

    private void unblockKeys(String requestId, List<String> keys) {
        if (isStopped) {
            return;
        }
        pendingUnblockCount++;
        long startNanos = cluster.getScheduler().getNanoTime();
        caller.<OperationStatus>retryCall(
                "unblockNodes " + requestId,
                (service, callback) -> service.unblockNodes(
                        requestId, Keys.encodeKeys(keys), OperationCaller.TIMEOUT_MILLIS, callback),
                () -> false,
                status -> {
                    pendingUnblockCount--;
                    counters.merge("unblocks_done", 1L, Long::sum);
                    long version = requireNonNull(status.record().result()).version();
                    client.getVersions()
                            .recordWrite(
                                    requestId,
                                    startNanos,
                                    cluster.getScheduler().getNanoTime(),
                                    version);
                    client.addOperation(history -> history.unblocks().add(new History.Unblock(keys, version)));
                });
    }

    private void countEnd(Remover remover) {
        OperationRecord record = remover.getRecord();
        RemovalRequest request = remover.getRequest();
        boolean isDone = record.state() == OperationRecord.State.DONE;
        checkThat(
                isDone
                        || (remover.isCancelled() && record.error().contains("cancelled"))
                        || (request.selector() instanceof RemovalRequest.Nodes
                                && record.error().contains("banned"))
                        || (mayLackCapacity && record.error().contains("disk")),
                "a fault may only delay a removal: %s",
                remover);
        String kind = request.selector().getClass().getSimpleName().toLowerCase(Locale.ROOT);
        counters.merge(
                !isDone ? "removals_failed" : request.isDryRun() ? "dry_runs_done" : "removals_of_" + kind,
                1L,
                Long::sum);
        counters.merge("removal_retries", record.attempt().number() - 1L, Long::sum);
    }
}
