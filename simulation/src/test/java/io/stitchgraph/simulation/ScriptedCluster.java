package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;

import io.stitchgraph.platform.Knobs;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.shard.ShardReplica;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.assertj.core.util.introspection.FieldSupport;

/** A ready cluster with tiny limits, for scripted faults. {@link #recoverAndAudit} applies the simulation's oracle. */
final class ScriptedCluster {
    static final int ROOT = ServerStatus.ROOT_GROUP_ID;
    static final int WINDOW_ENTRY_COUNT = 16;

    final GraphCluster cluster;
    final RecordingClient client;
    /** All searches then run as they do until the ball filter is built. */
    static final Knobs WITHOUT_BALL_FILTER =
            (name, _, defaultValue) -> name.equals("ballMinSearchCount") ? Integer.MAX_VALUE : defaultValue;

    /** The version of the empty graph, with which the cluster began. */
    final long firstVersion;

    ScriptedCluster(long seed, int serverCount, int shardCount) {
        this(seed, serverCount, shardCount, 25, WINDOW_ENTRY_COUNT);
    }

    ScriptedCluster(long seed, int serverCount, int shardCount, int relayThreshold, int windowEntryCount) {
        this(seed, serverCount, shardCount, relayThreshold, windowEntryCount, Knobs.DEFAULTS);
    }

    ScriptedCluster(long seed, int serverCount, int shardCount, int relayThreshold, int windowEntryCount, Knobs knobs) {
        this(
                new ClusterSettings(
                        seed,
                        shardCount,
                        GraphCluster.createAddresses(serverCount),
                        windowEntryCount,
                        8,
                        4096,
                        relayThreshold,
                        0),
                0,
                knobs);
    }

    ScriptedCluster(ClusterSettings settings) {
        this(settings, 0);
    }

    ScriptedCluster(ClusterSettings settings, int checkLoopCount) {
        this(settings, checkLoopCount, Knobs.DEFAULTS);
    }

    ScriptedCluster(ClusterSettings settings, int checkLoopCount, Knobs knobs) {
        cluster = new GraphCluster(settings.hashSeed(), settings, checkLoopCount);
        cluster.setKnobs(knobs);
        cluster.setIndirectRoutes(false); // A script's fault on a link must take effect as written.
        client = new RecordingClient(cluster);
        cluster.waitUntilReady();
        runFor(Duration.ofSeconds(3)); // Leadership moves to the preferred servers.
        firstVersion = cluster.getStatuses().getFirst().version();
    }

    /** Returns a cluster that runs at the previous release's cluster version until {@link #finalizeUpgrade}. */
    static ScriptedCluster createBeforeFinalization(long seed, int serverCount, int shardCount) {
        return createWithKnobs(
                seed,
                serverCount,
                shardCount,
                Map.of(ClusterVersionRange.FIRST_VERSION_KNOB, ClusterVersionRange.SUPPORTED.min()));
    }

    /** Returns a cluster in which the {@link Knobs} of valuesByName have those values. */
    static ScriptedCluster createWithKnobs(
            long seed, int serverCount, int shardCount, Map<String, Integer> valuesByName) {
        return new ScriptedCluster(
                new ClusterSettings(
                        seed,
                        shardCount,
                        GraphCluster.createAddresses(serverCount),
                        WINDOW_ENTRY_COUNT,
                        8,
                        4096,
                        25,
                        0),
                0,
                (name, _, defaultValue) -> valuesByName.getOrDefault(name, defaultValue));
    }

    Call<Integer> sendFinalization() {
        return client.sendCall(
                "finalizeUpgrade",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.finalizeUpgrade(DEFAULT_TIMEOUT_MILLIS, callback));
    }

    /** Returns the new cluster version. */
    int finalizeUpgrade() {
        return client.retryCall(this::sendFinalization);
    }

    void runFor(Duration duration) {
        cluster.getScheduler().runFor(duration);
    }

    SimulatedServer getServer(int serverId) {
        return cluster.getServer(serverId);
    }

    /** Starts a new server, and waits until it has its replicas. */
    void addServer(int serverId) {
        cluster.startServer(serverId);
        client.retryCall(
                () -> client.changePlacement(0, new PlacementChange.AddServer(GraphCluster.createAddress(serverId))));
        cluster.waitUntilReady();
    }

    int getLeaderId(int groupId) {
        return cluster.findLeaderId(groupId).orElseThrow();
    }

    List<Integer> getReplicaIds(int groupId) {
        ServerStatus status = cluster.getStatuses().getFirst();
        return (groupId == ROOT ? status.root() : status.shards().get(groupId)).replicas();
    }

    List<Integer> getFollowerIds(int groupId) {
        int leaderId = getLeaderId(groupId);
        return getReplicaIds(groupId).stream().filter(id -> id != leaderId).toList();
    }

    /**
     * Returns the lowest id of a server without a replica of groupId. For a shard it prefers one without any, whose writes
     * are logged by the shard of their source.
     */
    int findServerOutside(int groupId) {
        List<Integer> replicaIds = getReplicaIds(groupId);
        Set<Integer> hostIds = cluster.getStatuses().getFirst().shards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .collect(Collectors.toSet());
        return cluster.getServerIds().stream()
                .filter(id -> !replicaIds.contains(id))
                .min(Comparator.comparing(id -> groupId != ROOT && hostIds.contains(id)))
                .orElseThrow();
    }

    String findKey(String type, int shardId) {
        return FinalAudit.findKey(cluster, type, shardId);
    }

    Call<Components> sendEdge(int serverId, String source, String target) {
        return client.writeEdges(
                serverId, List.of(new TextEdge(source, target, "link")), List.of(source), DEFAULT_TIMEOUT_MILLIS);
    }

    /** Retries until the edge is acknowledged, and returns its version. */
    long writeEdge(int serverId, String source, String target) {
        return client.retryCall(() -> sendEdge(serverId, source, target))
                .stamp()
                .version();
    }

    /**
     * Connects key to a component with a key of otherShardId. Returns a task that merges that component into a larger one,
     * which changes the labels of key's shard and adds nothing to its log.
     */
    Runnable prepareRelabeling(String key, int otherShardId) {
        int gatewayId = getLeaderId(otherShardId);
        String neighbor = findKey("neighbor", otherShardId);
        String hub = findKey("hub", otherShardId);
        writeEdge(gatewayId, neighbor, key);
        List.of("first", "second").forEach(type -> writeEdge(gatewayId, hub, findKey(type, otherShardId)));
        runFor(Duration.ofSeconds(1));
        return () -> writeEdge(gatewayId, hub, neighbor);
    }

    Call<Components> sendFreshRead(int serverId, String key) {
        return client.readComponents(serverId, List.of(key), ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS);
    }

    /** Retries until a fresh read succeeds. */
    Components.NodeState readNode(int serverId, String key) {
        return client.retryCall(() -> sendFreshRead(serverId, key)).nodes().getFirst();
    }

    /** A server offers no way to reach its replicas, so this reads private fields. */
    ShardReplica getReplica(int serverId, int shardId) {
        Map<?, ?> shards = FieldSupport.extraction()
                .fieldValue("protocol.replicas.shards", Map.class, cluster.getIncarnation(serverId));
        return (ShardReplica) shards.get(shardId);
    }

    long getCounter(String name) {
        return cluster.sumCounters().getOrDefault(name, 0L);
    }

    /** Ends every fault, and checks progress and the whole history. */
    void recoverAndAudit() {
        cluster.getNetwork().healPartitions();
        for (int serverId : cluster.getServerIds()) {
            getServer(serverId).getDisk().clearFaults();
            cluster.startServer(serverId);
            getServer(serverId).resume();
        }
        cluster.waitUntilReady();
        new FinalAudit(cluster, client).runAudit();
    }
}
