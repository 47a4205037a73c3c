package io.stitchgraph.simulation;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Knobs;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.ProtocolServer;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.HandoverState;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.coordinator.OperationJob;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.testkit.Scheduler;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedNetwork;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Production servers on simulated machines, as their operator sees them. */
final class GraphCluster {
    /** The slowest speed of a server's clock, relative to true time. */
    static final double MIN_CLOCK_RATE = 0.99;

    private static final Logger LOGGER = LoggerFactory.getLogger(GraphCluster.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(60);
    private static final int ZONE_COUNT = 3;

    private final SimulatedCluster machines;
    private final ClusterSettings settings;
    private final Partitioner partitioner;
    private final Set<Integer> serverIds = new TreeSet<>();
    private final Set<Integer> foundingIds = new HashSet<>();
    private final Map<Integer, Incarnation> incarnations = new TreeMap<>();
    private final Map<String, Long> stoppedCounters = new TreeMap<>();

    private @Nullable Duration replacementDelay;
    private boolean hasIndirectRoutes = true;
    private int checkLoopCount;
    private Knobs knobs = Knobs.DEFAULTS;

    /** Starts the founding servers. */
    GraphCluster(long seed, ClusterSettings settings) {
        this(seed, settings, 0);
    }

    /** Each server gets checkLoopCount further event loops, each with a gateway for checks. */
    GraphCluster(long seed, ClusterSettings settings, int checkLoopCount) {
        this(new SimulatedCluster(seed), settings);
        this.checkLoopCount = checkLoopCount;
        for (ServerAddress address : settings.foundingServers()) {
            foundingIds.add(address.id());
            startServer(address.id());
        }
    }

    /** Starts no server, so that the caller can fill their disks. */
    GraphCluster(SimulatedCluster machines, ClusterSettings settings) {
        this.settings = settings;
        this.machines = machines;
        partitioner = new Partitioner(settings.hashSeed(), settings.shardCount());
    }

    static ServerAddress createAddress(int serverId) {
        String host = "server-" + serverId;
        return new ServerAddress(serverId, host + ":1", "http://" + host, host, "zone-" + serverId % ZONE_COUNT);
    }

    static List<ServerAddress> createAddresses(int serverCount) {
        return IntStream.range(0, serverCount)
                .mapToObj(GraphCluster::createAddress)
                .toList();
    }

    /** Returns the addresses of servers that share one host, like those of a local cluster. */
    static List<ServerAddress> createLocalAddresses(int serverCount) {
        return createAddresses(serverCount).stream()
                .map(server -> new ServerAddress(
                        server.id(), "local:" + (server.id() + 1), server.url(), server.machine(), server.zone()))
                .toList();
    }

    Scheduler getScheduler() {
        return machines.getScheduler();
    }

    SimulatedNetwork getNetwork() {
        return machines.getNetwork();
    }

    SimulatedServer getServer(int serverId) {
        return machines.getServer(serverId);
    }

    /** Applies to the servers whose start has yet to run, which at first are all. */
    void setReplacementDelay(Duration delay) {
        replacementDelay = delay;
    }

    /** Applies to the servers whose start has yet to run, which at first are all. */
    void setKnobs(Knobs knobs) {
        this.knobs = knobs;
    }

    /** While this is false, no frame passes through a third server, so a blocked or slow link is not bypassed. */
    void setIndirectRoutes(boolean isEnabled) {
        hasIndirectRoutes = isEnabled;
    }

    boolean hasIndirectRoutes() {
        return hasIndirectRoutes;
    }

    ClusterSettings getSettings() {
        return settings;
    }

    int getShardId(String key) {
        return partitioner.getShard(Keys.encodeKey(key));
    }

    /** Returns the servers that are meant to run: those that were started and have not been retired. */
    List<Integer> getServerIds() {
        return List.copyOf(serverIds);
    }

    /** Starts the server unless it is running. */
    void startServer(int serverId) {
        SimulatedServer server = getServer(serverId);
        if (server.isRunning()) {
            return;
        }
        LOGGER.info("starting serverId={}", serverId);
        serverIds.add(serverId);
        Platform machine = server.start();
        Platform platform = machine.withNetwork(new DirectOnlyNetwork(machine.network(), () -> !hasIndirectRoutes));
        var incarnation = new Incarnation(server, platform.loop(), getScheduler());
        Incarnation previous = incarnations.put(serverId, incarnation);
        if (previous != null) {
            previous.restartNanos = getScheduler().getNanoTime();
            previous.addCounters(stoppedCounters);
            previous.listActivities().forEach(activity -> countActivity("stops_in_", activity));
        }
        server.execute(() -> {
            var protocolServer =
                    ProtocolServer.start(platform.withKnobs(knobs), settings, serverId, foundingIds.contains(serverId));
            if (replacementDelay != null) {
                protocolServer.setReplacementDelay(replacementDelay);
            }
            foundingIds.remove(serverId);
            server.setListener(protocolServer);
            incarnation.protocol = protocolServer;
            incarnation.checkLoops =
                    Stream.generate(server::addLoop).limit(checkLoopCount).toList();
            incarnation.checkServices = protocolServer.startCheckGateways(incarnation.checkLoops);
        });
    }

    /** Switches the server off for good. */
    void retireServer(int serverId) {
        LOGGER.info("retiring serverId={}", serverId);
        serverIds.remove(serverId);
        getServer(serverId).losePower();
    }

    /** Leaves a removed server running with whatever it has on disk. It gets no more requests or faults. */
    void abandonServer(int serverId) {
        LOGGER.info("abandoning serverId={}", serverId);
        getServer(serverId).getDisk().clearFaults();
        startServer(serverId);
        getServer(serverId).resume();
        serverIds.remove(serverId);
    }

    /** Returns the newest process of the server, which may have stopped. */
    Incarnation getIncarnation(int serverId) {
        return Objects.requireNonNull(incarnations.get(serverId));
    }

    /** Returns the server's own view, or nothing if it is stopped or paused. */
    Optional<ServerStatus> findStatus(int serverId) {
        Incarnation incarnation = getIncarnation(serverId);
        return incarnation.isRunning() && !getServer(serverId).isPaused()
                ? Optional.ofNullable(incarnation.protocol).map(ProtocolServer::getStatus)
                : Optional.empty();
    }

    /** Returns the status of each server that answers. */
    List<ServerStatus> getStatuses() {
        return serverIds.stream().flatMap(id -> findStatus(id).stream()).toList();
    }

    static List<ServerStatus.Group> getGroups(ServerStatus status) {
        return Stream.concat(status.shards().stream(), Stream.of(status.root())).toList();
    }

    /** Returns the server whose replica claims to lead the group in the highest term. */
    Optional<Integer> findLeaderId(int groupId) {
        Map<Long, Integer> leaderIdsByTerm = new TreeMap<>();
        for (ServerStatus status : getStatuses()) {
            status.replicas().stream()
                    .filter(replica -> replica.groupId() == groupId && replica.leader())
                    .forEach(replica -> leaderIdsByTerm.put(replica.term(), status.serverId()));
        }
        return leaderIdsByTerm.values().stream().reduce((older, newer) -> newer);
    }

    /** Returns true if all servers are ready and have the same placement, in which no replica is moving. */
    boolean isReady() {
        List<ServerStatus> statuses = getStatuses();
        return statuses.size() == serverIds.size()
                && statuses.stream()
                        .allMatch(status -> status.ready()
                                && status.placementEpoch()
                                        == statuses.getFirst().placementEpoch()
                                && hasSettledPlacement(status));
    }

    private boolean hasSettledPlacement(ServerStatus status) {
        return serverIds.equals(new TreeSet<>(
                        status.servers().stream().map(ServerAddress::id).toList()))
                && getGroups(status).stream()
                        .allMatch(group -> Set.copyOf(group.replicas()).equals(Set.copyOf(group.targetReplicas())));
    }

    void waitUntilReady() {
        waitUntil("every server is ready", READY_TIMEOUT, this::isReady);
    }

    /** Runs the cluster until condition holds, and reports the state of each server if timeout passes first. */
    void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        waitUntil(() -> description, timeout, condition);
    }

    void waitUntil(Supplier<String> description, Duration timeout, BooleanSupplier condition) {
        long deadlineNanos = getScheduler().getNanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (getScheduler().getNanoTime() >= deadlineNanos) {
                throw new ViolationError("no progress: timeout=%s passed before %s%n%s"
                        .formatted(timeout, description.get(), describeServers()));
            }
            getScheduler().runFor(POLL_INTERVAL);
        }
    }

    /** Counts damage to the disk of serverId for each activity of its running process. */
    void countDamage(int serverId) {
        if (getIncarnation(serverId).isRunning()) {
            getIncarnation(serverId).listActivities().forEach(activity -> countActivity("damage_in_", activity));
        }
    }

    private void countActivity(String prefix, String activity) {
        stoppedCounters.merge(prefix + activity.replace(' ', '_'), 1L, Long::sum);
    }

    /** Returns each counter, summed over every process so far. */
    Map<String, Long> sumCounters() {
        Map<String, Long> counters = new TreeMap<>(stoppedCounters);
        incarnations.values().forEach(incarnation -> incarnation.addCounters(counters));
        return counters;
    }

    String describeServers() {
        List<String> lines = new ArrayList<>();
        for (int serverId : serverIds) {
            lines.add("  serverId=" + serverId + " "
                    + findStatus(serverId).map(GraphCluster::describeStatus).orElse("does not answer"));
        }
        return String.join("\n", lines);
    }

    private static String describeStatus(ServerStatus status) {
        var text = new StringBuilder("ready=%b version=%d placementEpoch=%d"
                .formatted(status.ready(), status.version(), status.placementEpoch()));
        status.replicas().forEach(replica -> text.append("\n    ").append(replica));
        getGroups(status).stream()
                .filter(group ->
                        group.replicas().size() != group.targetReplicas().size())
                .forEach(group -> text.append("\n    ").append(group));
        return text.toString();
    }

    /** One process of a server. */
    static final class Incarnation {
        private final SimulatedServer server;
        private final EventLoop loop;
        private final Scheduler scheduler;
        private @Nullable ProtocolServer protocol;
        private List<EventLoop> checkLoops = List.of();
        private List<Supplier<GraphService>> checkServices = List.of();
        private int checkCount;
        private final boolean hadEmptyDisk;
        private long restartNanos = Long.MAX_VALUE;

        private Incarnation(SimulatedServer server, EventLoop loop, Scheduler scheduler) {
            this.scheduler = scheduler;
            this.server = server;
            this.loop = loop;
            hadEmptyDisk = server.getDisk().openRoot().listNames().isEmpty();
        }

        boolean isRunning() {
            return restartNanos == Long.MAX_VALUE && server.isRunning();
        }

        /** Returns when the next process started, or Long.MAX_VALUE. */
        long getRestartNanos() {
            return restartNanos;
        }

        EventLoop getLoop() {
            return loop;
        }

        /** For tasks on {@link #getLoop}, which run after the task that starts the server. */
        GraphService getService() {
            return Objects.requireNonNull(protocol).getService();
        }

        /** Runs task with a gateway, on its loop. Checks go to each gateway for checks in turn, if there are any. */
        void callService(boolean isCheck, BiConsumer<EventLoop, GraphService> task) {
            if (isCheck && !checkLoops.isEmpty()) {
                int index = checkCount++ % checkLoops.size();
                checkLoops
                        .get(index)
                        .execute(() -> task.accept(
                                checkLoops.get(index), checkServices.get(index).get()));
            } else {
                loop.execute(() -> task.accept(loop, getService()));
            }
        }

        void setWarmingUp(boolean isWarmingUp) {
            loop.execute(() -> Objects.requireNonNull(protocol).setWarmingUp(isWarmingUp));
        }

        void excludeFromMigration(List<Integer> serverIds) {
            loop.execute(() -> Objects.requireNonNull(protocol).excludeFromMigration(serverIds));
        }

        void setDraining(boolean isDraining) {
            loop.execute(() -> Objects.requireNonNull(protocol).setDraining(isDraining));
        }

        void setDistantZones(Set<String> zones) {
            loop.execute(() -> Objects.requireNonNull(protocol).setDistantZones(zones));
        }

        /** Ends the process as the last step of a drain does, and keeps its marker. Then runs onStopped. */
        void stopCleanly(Runnable onStopped) {
            loop.execute(() -> Objects.requireNonNull(protocol)
                    .recordStop(() -> scheduler.schedule(0, () -> {
                        if (isRunning()) {
                            server.crash();
                            onStopped.run();
                        }
                    })));
        }

        void registerJob(OperationKind kind, OperationJob.Factory factory) {
            loop.execute(() -> Objects.requireNonNull(protocol).registerJob(kind, factory));
        }

        Optional<Integer> findRelayId() {
            return Optional.ofNullable(protocol).map(ProtocolServer::getRelayId);
        }

        /** Returns the background work that is in progress, or that was when the process stopped. */
        Set<String> listActivities() {
            Set<String> activities = new TreeSet<>(protocol == null ? Set.of() : protocol.listActivities());
            if (activities.contains("full merge")
                    && !LegacyRuns.listLegacyPaths(server.getDisk()).isEmpty()) {
                activities.add("migration");
            }
            return activities;
        }

        /** Returns true if the root's replica has begun to catch up for its verification, which is not durable yet. */
        boolean hasUnfinishedRootVerification() {
            return protocol != null
                    && protocol.getStatus().replicas().stream()
                            .filter(replica -> replica.groupId() == ServerStatus.ROOT_GROUP_ID)
                            .anyMatch(replica -> String.valueOf(replica.waitReason())
                                    .matches("unverified: (syncing the log|.*; catching up from index).*"));
        }

        HandoverState getHandoverState() {
            return Objects.requireNonNull(protocol).getHandoverState();
        }

        private void addCounters(Map<String, Long> sums) {
            if (protocol != null) {
                Map<String, Long> counters = protocol.getStatus().counters();
                counters.forEach((name, count) -> sums.merge(name, count, Long::sum));
                if (hadEmptyDisk) {
                    // A lower bound: other processes restore their own checkpoints too.
                    sums.merge("checkpoints_transferred", counters.getOrDefault("checkpoints_restored", 0L), Long::sum);
                }
            }
        }
    }
}
