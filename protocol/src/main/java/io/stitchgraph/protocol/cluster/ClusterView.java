package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.Capacity;
import io.stitchgraph.protocol.message.ExcludedServers;
import io.stitchgraph.protocol.message.MonitorMessage;
import io.stitchgraph.protocol.message.ResourceExhaustion;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.Timeouts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What this server believes about the cluster. All of it may be out of date. Owned by one event loop.
 *
 * <p>Other loops have copies, which follow it through snapshots. So every field except the listeners must be replaceable
 * and hold a value that never changes, and a copy may change only the leaders and the latest version by itself.
 */
public final class ClusterView implements Cloneable {
    public static final long UNKNOWN_VERSION = -1;

    private static final long SUSPENSION_NANOS = 1000 * ServerContext.MILLISECOND;

    /** From this size on, the root's leader has over twice the frames of another server. */
    private static final int BUSY_ROOT_SERVER_COUNT = 25;

    /** The state of a view at one moment. Immutable. */
    public static final class Snapshot {
        private final ClusterView state;

        private Snapshot(ClusterView state) {
            this.state = state;
        }
    }

    private record Suspension(String reason, long heardNanos) {}

    private Map<Integer, Suspension> suspensions = Map.of();
    private final int serverId;
    private final ClusterSettings settings;
    private int[] shardLeaders;
    private int[] nearestHosts;
    private final List<IntConsumer> leaderListeners = new ArrayList<>();
    private final List<Runnable> routingListeners = new ArrayList<>();
    private final List<Runnable> excludedServersListeners = new ArrayList<>();
    private final List<Runnable> overviewListeners = new ArrayList<>();
    private final List<Runnable> operationListeners = new ArrayList<>();
    private OperationTable operations = OperationTable.EMPTY;
    private Map<Integer, MonitorMessage.Report> serverReports = Map.of();
    private ExcludedServers excludedServers = ExcludedServers.NONE;
    private DiskHealth diskHealth = DiskHealth.RESPONSIVE;
    private Set<Integer> avoidedIds = Set.of();
    private RelayTopology relayTopology;
    private Placement placement;
    private List<Integer> localShardIds = List.of();
    private RecoveryEpochs recoveryEpochs = RecoveryEpochs.INITIAL;
    private @Nullable String divergence;
    private @Nullable String migrationWait;
    private @Nullable String versionRefusal;
    private int clusterVersion;
    private long upgradeVersion = UNKNOWN_VERSION;
    private IntConsumer clusterVersionListener = _ -> {};
    private boolean hasChecks;
    private Timeouts timeouts = Timeouts.DEFAULT;
    private StreamMessage.ClusterOverview overview = StreamMessage.ClusterOverview.EMPTY;
    private StreamMessage.Metadata metadata = StreamMessage.Metadata.UNKNOWN;
    private Set<Integer> downServerIds = Set.of();
    private List<Integer> stalledServerIds = List.of();
    private @Nullable ResourceExhaustion exhaustion;
    private int rootLeader;
    private long latestVersion;
    private boolean isWarmingUp;
    private boolean isDraining;

    public ClusterView(int serverId, ClusterSettings settings, Placement placement) {
        this.serverId = serverId;
        this.settings = settings;
        nearestHosts = new int[placement.shards().size()];
        relayTopology = new RelayTopology(placement, settings, avoidedIds);
        setPlacement(placement);
        shardLeaders = placement.shards().stream()
                .mapToInt(group -> group.target().getFirst())
                .toArray();
        rootLeader = placement.root().target().getFirst();
    }

    /** Returns a view with this state and no listeners, for another loop. */
    public ClusterView createCopy() {
        var copy = new ClusterView(serverId, settings, placement);
        copy.applySnapshot(copy.takeSnapshot(), takeSnapshot());
        return copy;
    }

    public Snapshot takeSnapshot() {
        try {
            return new Snapshot((ClusterView) clone());
        } catch (CloneNotSupportedException exception) {
            throw new LinkageError("ClusterView must be Cloneable", exception);
        }
    }

    /**
     * Moves a copy from one snapshot to the next, and runs its listeners for leaders and exclusions. It takes only the leaders that
     * differ between the two, because a redirect may be more recent.
     */
    @SuppressWarnings("ReferenceEquality") // A changed value is a new object.
    public void applySnapshot(Snapshot previousSnapshot, Snapshot nextSnapshot) {
        ClusterView previous = previousSnapshot.state;
        ClusterView next = nextSnapshot.state;
        Set<Integer> oldAvoidedIds = avoidedIds;
        ViewFields.copyValues(next, this);
        observeVersion(next.latestVersion);
        if (next.rootLeader != previous.rootLeader) {
            setLeader(Placement.ROOT, next.rootLeader);
        }
        for (int shardId = 0; next.shardLeaders != previous.shardLeaders && shardId < shardLeaders.length; shardId++) {
            if (next.shardLeaders[shardId] != previous.shardLeaders[shardId]) {
                setLeader(shardId, next.shardLeaders[shardId]);
            }
        }
        if (avoidedIds != oldAvoidedIds) {
            excludedServersListeners.forEach(Runnable::run);
        }
    }

    /** Returns false while this server warms up, drains or is being removed. */
    public boolean isReady() {
        return isRunningNormally() && !placement.leavingServerIds().contains(serverId);
    }

    /** Returns false while this server warms up or drains. One that is being removed stays until its groups release it. */
    public boolean isRunningNormally() {
        return !isWarmingUp && !isDraining;
    }

    public void setWarmingUp(boolean isWarmingUp) {
        this.isWarmingUp = isWarmingUp;
        applyExcludedServers();
    }

    public boolean isDraining() {
        return isDraining;
    }

    /** While this is true, leadership, relaying and reads leave this server. It still answers what it receives. */
    public void setDraining(boolean isDraining) {
        this.isDraining = isDraining;
        applyExcludedServers();
    }

    public DiskHealth getDiskHealth() {
        return diskHealth;
    }

    public void setDiskHealth(DiskHealth newDiskHealth) {
        if (diskHealth != newDiskHealth) {
            diskHealth = newDiskHealth;
            applyExcludedServers();
        }
    }

    /** Returns the servers that are slow, down, stalled, warming up or draining, in id order. The set never changes. */
    public Set<Integer> getAvoidedIds() {
        return avoidedIds;
    }

    /** Returns the servers that the cluster knows to be down, stalled, warming up or draining. */
    public List<Integer> getUnreadyIds() {
        return excludedServers.unreadyIds();
    }

    /** listener runs after {@link #getAvoidedIds} or {@link #isReady} may have changed. */
    public void addExclusionListener(Runnable listener) {
        excludedServersListeners.add(listener);
    }

    public void setExcludedServers(ExcludedServers newExcludedServers) {
        excludedServers = newExcludedServers;
        if (!computeAvoidedIds().equals(avoidedIds)) {
            applyExcludedServers();
        }
    }

    /**
     * Returns the servers to which this one should hand the leadership of groupId: none unless it is slow or draining,
     * or its disk is unresponsive. One that warms up keeps its leadership, or all of it would move to the first server that
     * is ready after a start.
     */
    public List<Integer> listSuccessors(int groupId) {
        if (!isDraining
                && !excludedServers.listSlowIds().contains(serverId)
                && !(diskHealth == DiskHealth.UNRESPONSIVE && hasReadyPeerMajority(groupId))) {
            return List.of();
        }
        List<Integer> readyIds = listReadyPeers(placement.getGroup(groupId).target());
        List<Integer> fastIds =
                readyIds.stream().filter(id -> !avoidedIds.contains(id)).toList();
        return fastIds.isEmpty() && isDraining ? readyIds : fastIds;
    }

    /** A vote needs a sync. Without such a majority, a transfer would leave no leader, and stop the reads too. */
    private boolean hasReadyPeerMajority(int groupId) {
        List<Integer> hostIds = placement.getGroup(groupId).hosts();
        return listReadyPeers(hostIds).size() > hostIds.size() / 2;
    }

    private List<Integer> listReadyPeers(List<Integer> serverIds) {
        return serverIds.stream()
                .filter(id -> id != serverId && !excludedServers.unreadyIds().contains(id))
                .toList();
    }

    private Set<Integer> computeAvoidedIds() {
        Set<Integer> serverIds = new TreeSet<>(excludedServers.unreadyIds());
        serverIds.addAll(excludedServers.listSlowIds());
        if (!isReady()) {
            serverIds.add(serverId);
        }
        return Collections.unmodifiableSet(serverIds);
    }

    private void applyExcludedServers() {
        avoidedIds = computeAvoidedIds();
        updateRoutes();
        excludedServersListeners.forEach(Runnable::run);
        routingListeners.forEach(Runnable::run);
    }

    /** Returns whether any gateway served checks about a second ago. */
    public boolean hasChecks() {
        return hasChecks;
    }

    public void setHasChecks(boolean hasChecks) {
        this.hasChecks = hasChecks;
    }

    public RecoveryEpochs getRecoveryEpochs() {
        return recoveryEpochs;
    }

    public void setRecoveryEpochs(RecoveryEpochs recoveryEpochs) {
        this.recoveryEpochs = recoveryEpochs;
    }

    /** Returns why this server's data is not, or not yet, known to belong to the cluster's history, or null. */
    public @Nullable String getDivergence() {
        return migrationWait != null ? migrationWait : divergence;
    }

    public void setDivergence(@Nullable String divergence) {
        this.divergence = divergence;
    }

    /** Returns true while the data directory has no stamp. */
    public boolean isMigrating() {
        return migrationWait != null;
    }

    public void setMigrationWait(@Nullable String reason) {
        migrationWait = reason;
    }

    /** Returns why a peer with a newer release has refused this server, or null. It is void once the root has been heard. */
    public @Nullable String getVersionRefusal() {
        return clusterVersion == 0 ? versionRefusal : null;
    }

    public void setVersionRefusal(String reason) {
        versionRefusal = reason;
    }

    /** Returns the highest cluster version that this process has heard of, or 0. Code may write the formats of any version up to it. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    /** Returns a version with all edges that releases before 0.6.0 have stored, 0 if they stored none, or UNKNOWN_VERSION. */
    public long getUpgradeVersion() {
        return upgradeVersion;
    }

    /** listener gets each higher cluster version before it takes effect. */
    public void setClusterVersionListener(IntConsumer listener) {
        clusterVersionListener = listener;
    }

    public Placement getPlacement() {
        return placement;
    }

    public void setPlacement(Placement placement) {
        this.placement = placement;
        localShardIds = IntStream.range(0, placement.shards().size())
                .filter(shardId -> getHosts(shardId).contains(serverId))
                .boxed()
                .toList();
        applyExcludedServers();
        long hostCount = placement.servers().stream()
                .map(ServerAddress::parsePeerHost)
                .distinct()
                .count();
        timeouts = Timeouts.estimateForCluster(placement.servers().size(), (int) hostCount);
    }

    private void updateRoutes() {
        relayTopology = new RelayTopology(placement, settings, avoidedIds);
        Set<Integer> busyIds = new HashSet<>(listDefaultRelays());
        if (!busyIds.isEmpty()) {
            busyIds.add(placement.root().target().getFirst());
        }
        int rank = placement.shards().stream()
                .map(shard -> shard.target().stream().sorted().toList().indexOf(serverId))
                .filter(index -> index >= 0)
                .findFirst()
                .orElse(serverId);
        Set<Integer> otherZoneIds = findOtherZoneIds();
        nearestHosts = new int[nearestHosts.length];
        Arrays.setAll(nearestHosts, shardId -> {
            List<Integer> hosts = placement.shards().get(shardId).target();
            List<Integer> choices = excludeIds(excludeIds(excludeIds(hosts, avoidedIds), otherZoneIds), busyIds);
            return hosts.contains(serverId) ? serverId : choices.get(rank % choices.size());
        });
    }

    private Set<Integer> findOtherZoneIds() {
        String zone = placement.servers().stream()
                .filter(server -> server.id() == serverId)
                .map(ServerAddress::zone)
                .findFirst()
                .orElse(null);
        return placement.servers().stream()
                .filter(server -> !server.zone().equals(zone))
                .map(ServerAddress::id)
                .collect(Collectors.toSet());
    }

    /** Returns serverIds in increasing order, without excludedIds unless that leaves none. */
    private static List<Integer> excludeIds(List<Integer> serverIds, Set<Integer> excludedIds) {
        return serverIds.stream()
                .filter(id -> !excludedIds.contains(id) || excludedIds.containsAll(serverIds))
                .sorted()
                .toList();
    }

    /**
     * Returns this server if it hosts the shard, or else the host of its own rank, so that lookups share frames and
     * flow both ways on a connection. It leaves out avoided servers, then those of other zones, and in a cluster with
     * relays also those and the root's preferred leader, which handle the most frames.
     */
    public int getNearestHost(int shardId) {
        return nearestHosts[shardId];
    }

    /** Returns {@link Timeouts#DEFAULT} unless many servers share hosts. */
    public Timeouts getTimeouts() {
        return timeouts;
    }

    /** Returns true if the cluster is so large that other work should keep off the root's replicas. */
    public boolean hasBusyRoot() {
        return placement.servers().size() >= BUSY_ROOT_SERVER_COUNT;
    }

    public boolean hasRelays() {
        return relayTopology.getGroupCount() > 0;
    }

    public boolean hasDedicatedRelays() {
        return relayTopology.hasDedicatedRelays();
    }

    /** Returns the servers that are relays unless they are avoided. */
    public List<Integer> listDefaultRelays() {
        return relayTopology.listDefaultRelays();
    }

    RelayTopology getRelayTopology() {
        return relayTopology;
    }

    /** Returns the relay of serverId while none has failed, or serverId if it then talks to the root directly. */
    int getFirstRelay(int serverId) {
        List<Integer> candidateIds = relayTopology.getCandidates(serverId);
        return candidateIds.isEmpty() ? serverId : candidateIds.getFirst();
    }

    public List<Integer> getHosts(int groupId) {
        return placement.getGroup(groupId).hosts();
    }

    /** Returns the shards of which this server hosts a replica, in id order. */
    public List<Integer> getLocalShardIds() {
        return localShardIds;
    }

    /** Returns the last known leader, or the preferred one. */
    public int getLeader(int groupId) {
        return groupId == Placement.ROOT ? rootLeader : shardLeaders[groupId];
    }

    public void setLeader(int groupId, int leaderId) {
        if (leaderId == Replica.NO_LEADER || leaderId == getLeader(groupId)) {
            return;
        }
        if (groupId == Placement.ROOT) {
            rootLeader = leaderId;
        } else {
            shardLeaders = shardLeaders.clone();
            shardLeaders[groupId] = leaderId;
        }
        leaderListeners.forEach(listener -> listener.accept(groupId));
        routingListeners.forEach(Runnable::run);
    }

    /** listener receives the id of each group whose leader changes. */
    public void addLeaderListener(IntConsumer listener) {
        leaderListeners.add(listener);
    }

    /** listener runs during each change that can affect a client's routing, so it must read the view later. */
    void addRoutingListener(Runnable listener) {
        routingListeners.add(listener);
    }

    public void setSuspension(int groupId, String reason, long nowNanos) {
        suspensions = new HashMap<>(suspensions);
        suspensions.put(groupId, new Suspension(reason, nowNanos));
    }

    /** Returns why the group, or else the root on which it depends, is waiting or read-only after a recovery, or null. */
    public @Nullable String findSuspensionReason(int groupId, long nowNanos) {
        Suspension suspension = suspensions.get(groupId);
        if (suspension != null && nowNanos - suspension.heardNanos() < SUSPENSION_NANOS) {
            return suspension.reason();
        }
        return groupId == Placement.ROOT ? getDivergence() : findSuspensionReason(Placement.ROOT, nowNanos);
    }

    /** Returns true if any group is waiting or read-only after a recovery. */
    public boolean hasSuspendedGroup(long nowNanos) {
        return !suspensions.isEmpty()
                && suspensions.keySet().stream().anyMatch(groupId -> findSuspensionReason(groupId, nowNanos) != null);
    }

    public StreamMessage.Metadata getMetadata() {
        return metadata;
    }

    /** Returns the first version that retention has kept, or 0. The root may have raised it since. */
    public long getOldestVersion() {
        return metadata.oldestVersion();
    }

    /** Returns false, and changes nothing, unless newMetadata is of a later version. */
    boolean offerMetadata(StreamMessage.Metadata newMetadata) {
        boolean isNew = newMetadata.version() > metadata.version();
        metadata = isNew ? newMetadata : metadata;
        return isNew;
    }

    public void setServerHealth(Set<Integer> downServerIds, @Nullable ResourceExhaustion exhaustion) {
        this.downServerIds = downServerIds;
        this.exhaustion = exhaustion;
    }

    public Set<Integer> getDownServerIds() {
        return downServerIds;
    }

    public void setStalledServerIds(List<Integer> stalledServerIds) {
        this.stalledServerIds = stalledServerIds;
    }

    /** Returns the servers that are up and have reported a stalled disk, in id order. */
    public List<Integer> getStalledServerIds() {
        return stalledServerIds;
    }

    /** Returns the number of hosts of groupId that are neither down nor stalled. */
    public long countResponsiveHosts(int groupId) {
        return getHosts(groupId).stream()
                .filter(id -> !downServerIds.contains(id) && !stalledServerIds.contains(id))
                .count();
    }

    /** Returns the lack of disk or memory for which writes are refused, or null. */
    public @Nullable ResourceExhaustion getExhaustion() {
        return exhaustion;
    }

    public StreamMessage.ClusterOverview getOverview() {
        return overview;
    }

    /** Takes only the leaders that differ from the last overview, because a redirect may be more recent. */
    public void setOverview(StreamMessage.ClusterOverview newOverview) {
        List<Integer> oldLeaders = overview.shardLeaders();
        overview = newOverview;
        if (newOverview.clusterVersion() > 0) {
            upgradeVersion = newOverview.upgradeVersion();
        }
        if (newOverview.clusterVersion() > clusterVersion) {
            clusterVersionListener.accept(newOverview.clusterVersion());
            clusterVersion = newOverview.clusterVersion();
        }
        List<Integer> leaders = newOverview.shardLeaders();
        for (int shardId = 0; shardId < Math.min(leaders.size(), shardLeaders.length); shardId++) {
            if (shardId >= oldLeaders.size() || !oldLeaders.get(shardId).equals(leaders.get(shardId))) {
                setLeader(shardId, leaders.get(shardId));
            }
        }
        overviewListeners.forEach(Runnable::run);
    }

    public void addOverviewListener(Runnable listener) {
        overviewListeners.add(listener);
    }

    /** Returns a committed table of the root's, which is empty until this process has fetched one. */
    public OperationTable getOperations() {
        return operations;
    }

    /** Returns false, and changes nothing, unless table is of a later revision. */
    public boolean offerOperations(OperationTable table) {
        if (table.revision() <= operations.revision()) {
            return false;
        }
        operations = table;
        operationListeners.forEach(Runnable::run);
        return true;
    }

    /** listener runs after each change of {@link #getOperations}. */
    public void addOperationListener(Runnable listener) {
        operationListeners.add(listener);
    }

    public void setServerReports(Map<Integer, MonitorMessage.Report> serverReports) {
        this.serverReports = serverReports;
    }

    /** Returns null unless that server has reported recently. Current only on the root's leader. */
    public @Nullable Capacity findCapacity(int reporterId) {
        MonitorMessage.Report report = serverReports.get(reporterId);
        return report == null ? null : report.capacity();
    }

    /** Returns true also without a recent report of that server. Current only on the root's leader. */
    public boolean mayAcceptReplica(int reporterId) {
        MonitorMessage.Report report = serverReports.get(reporterId);
        return report == null || report.canAcceptReplica();
    }

    /** Returns the newest version that is known to be committed. */
    public long getLatestVersion() {
        return latestVersion;
    }

    public void observeVersion(long version) {
        latestVersion = Math.max(latestVersion, version);
    }
}
