package io.stitchgraph.simulation;

import io.stitchgraph.protocol.api.ClusterVersionRange;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed: load under faults, then recovery without faults, then the audit, then sometimes an {@link UnevenRestore}. Runs on the calling thread. */
final class Simulation {
    private static final Logger LOGGER = LoggerFactory.getLogger(Simulation.class);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration LOG_CLOCK_RESOLUTION = Duration.ofNanos(100_000);
    private static final long LARGE_HEAP_BYTES = 1L << 30;

    /** For this long, new operations start beside a {@link BusyPhase}. */
    private static final Duration BUSY_DURATION = Duration.ofSeconds(5);

    private static final Duration FINALIZATION_INTERVAL = Duration.ofSeconds(1);

    /** Each seed that is a multiple of this also runs a {@link ClockSimulation}. */
    private static final int CLOCK_SEED_INTERVAL = 4;

    private static final double UNEVEN_RESTORE_PROBABILITY = 0.2;

    private static final double OPERATIONS_PROBABILITY = 0.5;
    private static final double REMOVALS_PROBABILITY = 0.6;
    private static final double BAN_PATHS_PROBABILITY = 0.5;
    private static final double FEED_PROBABILITY = 0.5;
    private static final double RETENTION_PROBABILITY = 0.4;
    private static final double TARGETED_FAULTS_PROBABILITY = 0.5;
    private static final double KNOBS_PROBABILITY = 0.5;
    private static final double BUSY_PROBABILITY = 0.2;
    private static final double LEGACY_RUNS_PROBABILITY = 0.25;

    private final SplittableRandom random;

    /** Separate from random, so that a seed has the same cluster and faults with and without operations. */
    private final SplittableRandom operationRandom;

    private final SplittableRandom targetRandom;
    private final SplittableRandom removalRandom;
    private final SplittableRandom feedRandom;
    private final SplittableRandom retentionRandom;
    private final SplittableRandom knobRandom;

    /** Whether the seed may have operations, {@link TargetedFaults}, {@link RelayFaults} and {@link LegacyRuns}. */
    private final boolean hasExtensions;

    private final boolean hasOperations;
    private final SimulationConfig config;
    private final SeedKnobs knobs;
    private final GraphCluster cluster;
    private final RecordingClient client;
    private long traceHash;

    /**
     * What a passing seed did.
     *
     * @param traceHash a hash of every frame with its sender, receiver and time
     * @param counters the servers' counters, the injected faults and the calls' results
     */
    record Result(long traceHash, Map<String, Long> counters) {}

    /** A failed seed. The message has the command that replays it. */
    static final class SeedFailedException extends RuntimeException {
        SeedFailedException(long seed, String context, Throwable cause) {
            super(
                    "seed %d failed: %s%n  %s%n  replay: bin/simulate --seeds %d --verbose"
                            .formatted(seed, cause.getMessage(), context, seed),
                    cause);
        }
    }

    private Simulation(long seed, Set<Fault> possibleFaults, boolean hasExtensions) {
        this.hasExtensions = hasExtensions;
        operationRandom = new SplittableRandom(~seed);
        targetRandom = new SplittableRandom(~seed).split();
        removalRandom = new SplittableRandom(seed).split().split();
        feedRandom = new SplittableRandom(~seed).split().split();
        retentionRandom = new SplittableRandom(~seed).split().split().split();
        hasOperations = hasExtensions && Draws.drawChance(operationRandom, OPERATIONS_PROBABILITY);
        random = new SplittableRandom(seed);
        config = SimulationConfig.drawConfig(random.split(), possibleFaults, hasExtensions);
        cluster = new GraphCluster(
                random.nextLong(),
                config.settings(),
                Math.floorMod(config.settings().hashSeed() >> 8, 3));
        knobRandom = new SplittableRandom(seed).split().split().split();
        knobs = new SeedKnobs(
                seed,
                hasExtensions && Draws.drawChance(knobRandom, KNOBS_PROBABILITY) ? knobRandom.nextDouble(0.1, 0.7) : 0);
        if (hasExtensions && Math.floorMod(config.settings().hashSeed() >> 16, 3) > 0) {
            knobs.minimizeKnobs(BanPathWorkload.PRUNING_KNOBS);
            knobs.minimizeKnobs(List.of("ballPeriodMillis")); // Or the first search would select the degree for good.
        }
        cluster.setKnobs(knobs);
        client = new RecordingClient(cluster);
        if (config.hasLargeHeap()) {
            cluster.getServerIds()
                    .forEach(id -> cluster.getServer(id).getMemory().setMaxHeapBytes(LARGE_HEAP_BYTES));
        }
    }

    static Result runSeed(long seed) {
        Result result = runSeed(seed, EnumSet.allOf(Fault.class), /* hasExtensions= */ true);
        if (seed % CLOCK_SEED_INTERVAL == 0) {
            result.counters().putAll(runClockSeed(seed));
        }
        return result;
    }

    static Map<String, Long> runClockSeed(long seed) {
        var simulation = new ClockSimulation(seed);
        try {
            return simulation.runPhases();
        } catch (RuntimeException | AssertionError failure) {
            throw new SeedFailedException(seed, simulation.toString(), failure);
        }
    }

    /** With fixed possibleFaults, a seed draws the same configuration after new kinds of fault have been added. */
    static Result runSeed(long seed, Set<Fault> possibleFaults) {
        return runSeed(seed, possibleFaults, /* hasExtensions= */ false);
    }

    private static Result runSeed(long seed, Set<Fault> possibleFaults, boolean hasExtensions) {
        var simulation = new Simulation(seed, possibleFaults, hasExtensions);
        try {
            return simulation.runPhases();
        } catch (RuntimeException | AssertionError | StackOverflowError failure) {
            long nowMicros = simulation.cluster.getScheduler().getNanoTime() / 1000;
            throw new SeedFailedException(
                    seed,
                    "micros=" + nowMicros + " " + simulation.config + " knobs=" + simulation.knobs.getLoweredValues(),
                    failure);
        }
    }

    private Result runPhases() {
        if (LOGGER.isInfoEnabled()) {
            updateLogClock();
            LOGGER.info("{}", config);
        }
        cluster.getNetwork().setFilter(this::hashFrame);
        // The other seeds keep partial partitions visible to Raft and to the roles.
        cluster.setIndirectRoutes(config.settings().hashSeed() % 3 != 0);
        var faults = new FaultInjector(cluster, client, config, random.split());
        var workload = new Workload(cluster, client, random.split());
        if (!config.startsDuringCreation()) {
            cluster.waitUntilReady();
        }
        workload.startCalls(config.callsPerSecond());
        if (config.hasBulkWrites()) {
            workload.startBulkWrites();
        }
        var operations = new OperationWorkload(cluster, client, workload, operationRandom, config.faults());
        if (hasOperations) {
            operations.startOperations();
        }
        faults.startFaults();
        if (hasExtensions && !config.faults().isEmpty()) {
            faults.startRelayFaults(
                    client, new SplittableRandom(~config.settings().hashSeed()));
        }
        if (hasExtensions && Draws.drawChance(targetRandom, TARGETED_FAULTS_PROBABILITY)) {
            new TargetedFaults(cluster, faults, config, targetRandom.split()).pollActivities();
        }
        var removals = new RemovalWorkload(cluster, client, workload, operations, removalRandom, config.faults());
        if (hasExtensions && Draws.drawChance(targetRandom, LEGACY_RUNS_PROBABILITY)) {
            workload.disableNeighborListings();
            faults.convertRunsAtRestarts(targetRandom.split());
        } else if (hasExtensions && Draws.drawChance(removalRandom, REMOVALS_PROBABILITY)) {
            removals.startRemovals();
        }
        var pathRandom = new SplittableRandom(config.settings().hashSeed()).split();
        if (hasExtensions && Draws.drawChance(pathRandom, BAN_PATHS_PROBABILITY)) {
            workload.startBanPaths(pathRandom, Draws.drawLogUniform(pathRandom, 20, 120));
        }
        FeedConsumer feed = hasExtensions && Draws.drawChance(feedRandom, FEED_PROBABILITY)
                ? new FeedConsumer(cluster, client, feedRandom, 0)
                : null;
        var times = new TimeWorkload(cluster, client, removalRandom.split());
        if (hasExtensions) {
            times.startCalls();
        }
        var retentions = new RetentionWorkload(cluster, client, removals, retentionRandom);
        if (hasExtensions && Draws.drawChance(retentionRandom, RETENTION_PROBABILITY)) {
            retentions.startRetentions();
        }
        if (hasExtensions && knobRandom.nextBoolean()) {
            cluster.getScheduler()
                    .schedule(knobRandom.nextLong(config.duration().toNanos()), this::finalizeUpgrade);
        }
        cluster.getScheduler().runFor(config.duration());

        faults.stopFaults();
        times.stopCalls();
        Runnable stopOperations = () -> {
            operations.stopOperations();
            removals.stopRemovals();
            retentions.stopRetentions();
        };
        long callNanos = Draws.drawMillis(random, 1, 3_000).toNanos();
        boolean isBusy = hasExtensions && Draws.drawChance(knobRandom, BUSY_PROBABILITY);
        if (!isBusy) {
            stopOperations.run();
            // The cluster must recover under load, and also without any write to prompt it.
            cluster.getScheduler().schedule(callNanos, workload::stopCalls);
        }
        cluster.waitUntil("every placement change is finished", RECOVERY_TIMEOUT, faults::isPlacementSettled);
        cluster.waitUntilReady();
        cluster.waitUntil("all latent damage is repaired", RECOVERY_TIMEOUT, faults::isDamageRepaired);
        cluster.waitUntilReady();
        var busyPhase = new BusyPhase(cluster, operations, knobRandom);
        if (isBusy) {
            busyPhase.start();
            cluster.getScheduler().runFor(BUSY_DURATION);
            stopOperations.run();
        } else {
            workload.stopCalls();
        }
        operations.finishOperations();
        removals.finishRemovals();
        Map<String, Long> retentionCounters = retentions.finishRetentions();
        if (isBusy) {
            busyPhase.stop();
            workload.stopCalls();
            operations.finishAudits();
            cluster.waitUntilReady();
        }
        cluster.waitUntil(
                () -> "these files are deleted: " + LeftoverFiles.listPaths(cluster),
                RECOVERY_TIMEOUT,
                () -> LeftoverFiles.listPaths(cluster).isEmpty());
        long feedEventCount = feed == null ? 0 : feed.finishReading().size();
        workload.listNeighborsOfTargets();
        if (removals.hasStarted()) {
            workload.listMembersById();
        }
        new FinalAudit(cluster, client).runAudit();
        if (hasOperations || removals.hasStarted()) {
            operations.checkRootTotals();
        }

        Map<String, Long> counters = new TreeMap<>(cluster.sumCounters());
        counters.putAll(operations.getCounters());
        counters.putAll(removals.getCounters());
        counters.put("feed_events", feedEventCount);
        counters.putAll(retentionCounters);
        if (hasExtensions) {
            counters.put(
                    "increment_removals",
                    new IncrementAudit(cluster, client, feedRandom.split()).checkRandomIncrement());
        }
        List<Long> gapTimes = client.getVersions().listGapTimes();
        faults.getRecoveryCauses().checkGaps(gapTimes);
        counters.put("version_gaps", (long) gapTimes.size());
        if (Draws.drawChance(random, UNEVEN_RESTORE_PROBABILITY)) {
            boolean isServing = new UnevenRestore(cluster, client, random.split()).runRestore();
            counters.put(isServing ? "uneven_restores_served" : "uneven_restores_refused", 1L);
        }
        faults.getFaultCounts().forEach((name, count) -> counters.put("fault_" + name.toLowerCase(Locale.ROOT), count));
        client.countCalls().forEach((name, count) -> counters.put("calls_" + name.toLowerCase(Locale.ROOT), count));
        knobs.getLoweredValues().keySet().forEach(name -> counters.put("knob_" + name, 1L));
        counters.put("busy_phases", isBusy ? 1L : 0L);
        counters.put("simulated_millis", cluster.getScheduler().getNanoTime() / 1_000_000);
        counters.put("simulated_frames", cluster.getNetwork().getFrameCount());
        return new Result(traceHash, counters);
    }

    /** A cluster that has started at the previous cluster version changes its formats under load and faults. */
    private void finalizeUpgrade() {
        if (cluster.getStatuses().stream()
                        .anyMatch(status -> status.clusterVersion() < ClusterVersionRange.SUPPORTED.max())
                && knobs.getLoweredValues().containsKey(ClusterVersionRange.FIRST_VERSION_KNOB)) {
            var _ = client.<Integer>sendUncheckedCall(
                    "finalizeUpgrade",
                    Draws.drawElement(knobRandom, cluster.getServerIds()),
                    OperationCaller.TIMEOUT_MILLIS,
                    (service, callback) -> service.finalizeUpgrade(OperationCaller.TIMEOUT_MILLIS, callback));
            cluster.getScheduler().schedule(FINALIZATION_INTERVAL.toNanos(), this::finalizeUpgrade);
        }
    }

    private boolean hashFrame(int senderId, int receiverId, byte[] frame) {
        long[] words = {traceHash, cluster.getScheduler().getNanoTime(), senderId, receiverId, Arrays.hashCode(frame)};
        traceHash = traceHash * 31 + Arrays.hashCode(words);
        return true;
    }

    /** Log lines show the thread's name, so this gives each one its virtual time. */
    private void updateLogClock() {
        Thread.currentThread().setName("%.4f".formatted(cluster.getScheduler().getNanoTime() / 1e9));
        cluster.getScheduler().schedule(LOG_CLOCK_RESOLUTION.toNanos(), this::updateLogClock);
    }
}
