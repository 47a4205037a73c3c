package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawElement;
import static io.stitchgraph.simulation.Draws.drawMillis;
import static io.stitchgraph.simulation.OperationCaller.TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A cluster under {@link ClockFaults} and outages, with edgeLifetimeDays, historyDays and removals. Its oracle has the true
 * time: nothing goes early, a time from right clocks stays, and everything goes once it is due. The whole-history oracle
 * cannot follow removals that the root starts itself, so this is a run of its own. Runs on the calling thread.
 */
final class ClockSimulation {
    /** A jump of the monotonic clock is left out, because together with a wall clock that is ahead it is time that has passed. */
    private static final Set<Fault> FAULTS = EnumSet.of(
            Fault.CRASH,
            Fault.POWER_LOSS,
            Fault.CLUSTER_CRASH,
            Fault.CLUSTER_POWER_LOSS,
            Fault.PAUSE,
            Fault.PARTITION,
            Fault.ONE_WAY_PARTITION,
            Fault.FRAME_LOSS,
            Fault.DELAYED_LINKS,
            Fault.ROLLING_RESTART);

    /** A report that is delayed makes a median late, and the time then runs at half speed. */
    private static final long TIME_TOLERANCE_MILLIS = FaultInjector.MAX_FAULT_MILLIS + 1_000;

    private static final Duration DELETION_TIMEOUT = Duration.ofSeconds(90);

    /** One edge between two nodes of its own. */
    private static final class Probe {
        final TextEdge edge;
        final List<Call<Components>> writes = new ArrayList<>();
        boolean isRemoved;

        Probe(int index) {
            edge = new TextEdge("account:" + index, "card:" + index, "link");
        }
    }

    private final SplittableRandom random;
    private final SimulationConfig config;
    private final GraphCluster cluster;
    private final RecordingClient client;
    private final OperationCaller caller;
    private final ClockFaults clockFaults;
    private final boolean isFinalized;
    private final Duration lifetime;
    private final List<Probe> probes = new ArrayList<>();
    private final List<Remover> removers = new ArrayList<>();

    /** The writes that were acknowledged before the first step of a clock. */
    private final List<Call<Components>> datedWrites = new ArrayList<>();

    private long expiredCount;
    private long checkedTimeCount;
    private boolean isStopped;

    ClockSimulation(long seed) {
        random = new SplittableRandom(seed * 31).split();
        config = SimulationConfig.drawConfig(random.split(), FAULTS, /* hasExtensions= */ true);
        cluster = new GraphCluster(random.nextLong(), config.settings(), 0);
        isFinalized = drawChance(random, 0.75);
        cluster.setKnobs((name, _, defaultValue) -> !isFinalized && name.equals(ClusterVersionRange.FIRST_VERSION_KNOB)
                ? ClusterVersionRange.SUPPORTED.min()
                : defaultValue);
        client = new RecordingClient(cluster);
        caller = new OperationCaller(cluster, client, random.split());
        clockFaults = new ClockFaults(cluster, random.split());
        lifetime = drawMillis(random, 3_000, 20_000);
    }

    @Override
    public String toString() {
        return "with clock faults: micros=%d isFinalized=%b lifetime=%s %s"
                .formatted(getNanoTime() / 1000, isFinalized, lifetime, config);
    }

    /** Returns counters. */
    Map<String, Long> runPhases() {
        var faults = new FaultInjector(cluster, client, config, random.split());
        cluster.waitUntilReady();
        // A new cluster has no time until its first leader has heard most clocks.
        client.retryCall(() -> client.<VersionTime>sendCall(
                "readTime",
                getFirstServerId(),
                TIMEOUT_MILLIS,
                (service, callback) -> service.readTime(ReadMode.FRESH, TIMEOUT_MILLIS, callback)));
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        HistoryDaysWorkload.sendDuration(caller, Setting.EDGE_LIFETIME_DAYS, lifetime, () -> false);
        // Without a retention, the first versions stay for the check of their times.
        HistoryDaysWorkload history =
                drawChance(random, 0.6) ? new HistoryDaysWorkload(cluster, client, random.split(), () -> 0) : null;
        sendCalls();
        faults.startFaults();
        clockFaults.scheduleStep();
        cluster.getScheduler().runFor(config.duration().plusSeconds(10));

        faults.stopFaults();
        clockFaults.stopFaults();
        isStopped = true;
        cluster.waitUntilReady();
        client.waitForAllCalls();
        // Before the finalization, a time that is ahead can delay every deletion by an hour.
        if (isFinalized) {
            cluster.waitUntil(
                    () -> "these removals have ended: " + removers,
                    DELETION_TIMEOUT,
                    () -> removers.stream().allMatch(Remover::isEnded));
            waitForExpiry();
            if (history != null) {
                history.stopCalls();
                history.waitForDeletion();
                history.finishRetentions();
            } else {
                datedWrites.forEach(write -> client.retryCall(() -> checkTime(getFirstServerId(), write)));
            }
        }
        return Map.of(
                "clock_steps",
                clockFaults.getStepCount(),
                "clock_steps_before_finalization",
                isFinalized ? 0 : clockFaults.getStepCount(),
                "clock_probes_expired",
                expiredCount,
                "clock_times_checked",
                checkedTimeCount,
                "clock_removals_beside_history_days",
                history == null ? 0L : removers.size());
    }

    private void sendCalls() {
        if (isStopped) {
            return;
        }
        int serverId = drawElement(random, cluster.getServerIds());
        if (cluster.getServer(serverId).isRunning()) {
            if (probes.isEmpty() || drawChance(random, 0.4)) {
                probes.add(new Probe(probes.size()));
                writeProbe(serverId, probes.getLast());
            } else if (drawChance(random, 0.2)) {
                writeProbe(serverId, drawElement(random, probes));
            } else if (drawChance(random, 0.03)) {
                removeProbe(drawElement(random, probes));
            }
            readProbes(serverId);
            if (!datedWrites.isEmpty()) {
                checkTime(serverId, drawElement(random, datedWrites));
            }
        }
        caller.runLater(drawMillis(random, 30, 400), this::sendCalls);
    }

    private void writeProbe(int serverId, Probe probe) {
        Call<Components> write = client.writeEdges(serverId, List.of(probe.edge), List.of(), TIMEOUT_MILLIS);
        write.addSuccessHandler(_ -> {
            probe.writes.add(write);
            if (clockFaults.getStepCount() == 0) {
                datedWrites.add(write);
            }
        });
    }

    private void removeProbe(Probe probe) {
        probe.isRemoved = true;
        removers.add(new Remover(
                cluster,
                client,
                caller,
                "removal" + removers.size(),
                Remover.Selection.selectEdges(List.of(probe.edge)),
                /* removesIsolatedNodes= */ false,
                /* isDryRun= */ false));
    }

    /** An edge must be there if a write of it was acknowledged before the read, and began less than the lifetime before its end. */
    private Call<Components> readProbes(int serverId) {
        List<Probe> known = List.copyOf(probes);
        Call<Components> read = client.readComponents(
                serverId, known.stream().map(probe -> probe.edge.source()).toList(), ReadMode.FRESH, TIMEOUT_MILLIS);
        return read.addSuccessHandler(result -> {
            long sinceNanos = read.getEndNanos() - HistoryDaysWorkload.computeMinTrueNanos(lifetime);
            expiredCount = 0;
            for (int index = 0; index < known.size(); index++) {
                Probe probe = known.get(index);
                if (result.nodes().get(index).size() < 2 && !probe.isRemoved && !probe.writes.isEmpty()) {
                    expiredCount++;
                    probe.writes.forEach(write -> checkThat(
                            write.getEndNanos() >= read.getStartNanos() || write.getStartNanos() < sinceNanos,
                            "%s lacks %s, although %s began less than lifetime=%s ago",
                            read,
                            probe.edge,
                            write,
                            lifetime));
                }
            }
        });
    }

    private Call<VersionTime> checkTime(int serverId, Call<Components> write) {
        var mode = new ReadMode.Pinned(write.getResult().stamp().version());
        return client.<VersionTime>sendRead(
                        "readTime",
                        serverId,
                        mode,
                        TIMEOUT_MILLIS,
                        (service, callback) -> service.readTime(mode, TIMEOUT_MILLIS, callback))
                .addSuccessHandler(time -> {
                    checkedTimeCount++;
                    checkThat(
                            time.epochMillis()
                                            >= SimulatedServer.toEpochMillis(write.getStartNanos())
                                                    - TIME_TOLERANCE_MILLIS
                                    && time.epochMillis()
                                            <= SimulatedServer.toEpochMillis(write.getEndNanos())
                                                    + TIME_TOLERANCE_MILLIS,
                            "%s had right clocks, but has %s",
                            write,
                            time);
                });
    }

    private void waitForExpiry() {
        long deadlineNanos = getNanoTime() + lifetime.plus(DELETION_TIMEOUT).toNanos();
        while (client.retryCall(() -> readProbes(getFirstServerId())).nodes().stream()
                .anyMatch(node -> node.size() == 2)) {
            checkThat(
                    getNanoTime() < deadlineNanos,
                    "edges remain for timeout=%s after their lifetime",
                    DELETION_TIMEOUT);
            cluster.getScheduler().runFor(Duration.ofMillis(300));
        }
    }

    private int getFirstServerId() {
        return cluster.getServerIds().getFirst();
    }

    private long getNanoTime() {
        return cluster.getScheduler().getNanoTime();
    }
}
