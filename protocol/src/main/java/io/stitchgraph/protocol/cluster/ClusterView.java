package io.stitchgraph.protocol.cluster;

import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.Shortage;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.Contention;
import io.stitchgraph.replication.Replica;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What this server believes about the cluster. All of it may be out of date. Owned by the event loop. */
public final class ClusterView {
    private static final long SUSPENSION_NANOS = 1000 * ServerContext.MILLISECOND;

    private record Suspension(String reason, long heardNanos) {}

    private final Map<Integer, Suspension> suspensions = new HashMap<>();
    private final int serverId;
    private final ClusterSettings settings;
    private final int[] shardLeaders;
    private final int[] nearestHosts;
    private final List<IntConsumer> leaderListeners = new ArrayList<>();
    private final List<Runnable> routingListeners = new ArrayList<>();
    private final Int2IntOpenHashMap firstRelays = new Int2IntOpenHashMap();
    private final RecentMean lookupLatency = new RecentMean();
    private Placement placement;
    private Contention contention = Contention.NONE;
    private StreamMessage.ClusterSummary summary = StreamMessage.ClusterSummary.EMPTY;
    private StreamMessage.Ledger ledger = StreamMessage.Ledger.UNKNOWN;
    private Set<Integer> downServerIds = Set.of();
    private @Nullable Shortage shortage;
    private int rootLeader;
    private long latestVersion;
    private boolean isWarmingUp;

    public ClusterView(int serverId, ClusterSettings settings, Placement placement) {
        this.serverId = serverId;
        this.settings = settings;
        nearestHosts = new int[placement.shards().size()];
        setPlacement(placement);
        shardLeaders = placement.shards().stream()
                .mapToInt(group -> group.target().getFirst())
                .toArray();
        rootLeader = placement.root().target().getFirst();
    }

    public boolean isWarmingUp() {
        return isWarmingUp;
    }

    public void setWarmingUp(boolean isWarmingUp) {
        this.isWarmingUp = isWarmingUp;
        routingListeners.forEach(Runnable::run);
    }

    public Placement getPlacement() {
        return placement;
    }

    public void setPlacement(Placement placement) {
        this.placement = placement;
        routingListeners.forEach(Runnable::run);
        firstRelays.clear();
        RelayGroup.listGroups(placement, settings)
                .forEach(group -> group.forEach(id -> firstRelays.put((int) id, (int) group.getFirst())));
        Set<Integer> busyIds = new HashSet<>(firstRelays.values());
        if (!busyIds.isEmpty()) {
            busyIds.add(placement.root().target().getFirst());
        }
        long hostCount = placement.servers().stream()
                .map(ServerAddress::parsePeerHost)
                .distinct()
                .count();
        contention = hasRelays()
                ? Contention.estimateForCluster(placement.servers().size(), (int) hostCount)
                : Contention.NONE;
        int rank = placement.shards().stream()
                .map(shard -> shard.target().stream().sorted().toList().indexOf(serverId))
                .filter(index -> index >= 0)
                .findFirst()
                .orElse(serverId);
        Arrays.setAll(nearestHosts, shardId -> {
            List<Integer> hosts = placement.shards().get(shardId).target();
            List<Integer> choices = hosts.stream()
                    .filter(id -> !busyIds.contains(id) || busyIds.containsAll(hosts))
                    .sorted()
                    .toList();
            return hosts.contains(serverId) ? serverId : choices.get(rank % choices.size());
        });
    }

    /**
     * Returns this server if it hosts the shard, or else the host of its own rank, so that lookups share frames and
     * flow both ways on a connection. In a cluster with relays it avoids them and the root's preferred leader, which
     * handle the most frames.
     */
    public int getNearestHost(int shardId) {
        return nearestHosts[shardId];
    }

    /** Returns the latency of this server's lookups on others. They go to many servers, so it shows its own speed. */
    public RecentMean getLookupLatency() {
        return lookupLatency;
    }

    /** Returns {@link Contention#NONE} unless the cluster has relays and its servers share hosts. */
    public Contention getContention() {
        return contention;
    }

    public boolean hasRelays() {
        return !firstRelays.isEmpty();
    }

    /** Returns the relay of serverId while none has failed, or serverId if it then talks to the root directly. */
    int getFirstRelay(int serverId) {
        return firstRelays.getOrDefault(serverId, serverId);
    }

    public List<Integer> getHosts(int groupId) {
        return placement.getGroup(groupId).hosts();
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
        suspensions.put(groupId, new Suspension(reason, nowNanos));
    }

    /** Returns why the group, or else the root on which it depends, is waiting or read-only after a recovery, or null. */
    public @Nullable String findSuspensionReason(int groupId, long nowNanos) {
        Suspension suspension = suspensions.get(groupId);
        if (suspension != null && nowNanos - suspension.heardNanos() < SUSPENSION_NANOS) {
            return suspension.reason();
        }
        return groupId == Placement.ROOT ? null : findSuspensionReason(Placement.ROOT, nowNanos);
    }

    public StreamMessage.Ledger getLedger() {
        return ledger;
    }

    /** Returns false, and changes nothing, unless newLedger is of a later version. */
    boolean offerLedger(StreamMessage.Ledger newLedger) {
        boolean isNew = newLedger.version() > ledger.version();
        ledger = isNew ? newLedger : ledger;
        return isNew;
    }

    public void setServerHealth(Set<Integer> downServerIds, @Nullable Shortage shortage) {
        if (!downServerIds.equals(this.downServerIds)) {
            this.downServerIds = downServerIds;
            routingListeners.forEach(Runnable::run);
        }
        this.shortage = shortage;
    }

    public Set<Integer> getDownServerIds() {
        return downServerIds;
    }

    /** Returns the lack of disk or memory for which writes are refused, or null. */
    public @Nullable Shortage getShortage() {
        return shortage;
    }

    public StreamMessage.ClusterSummary getSummary() {
        return summary;
    }

    /** Takes only the leaders that differ from the last summary, because a redirect may be more recent. */
    public void setSummary(StreamMessage.ClusterSummary newSummary) {
        List<Integer> oldLeaders = summary.shardLeaders();
        summary = newSummary;
        List<Integer> leaders = newSummary.shardLeaders();
        for (int shardId = 0; shardId < Math.min(leaders.size(), shardLeaders.length); shardId++) {
            if (shardId >= oldLeaders.size() || !oldLeaders.get(shardId).equals(leaders.get(shardId))) {
                setLeader(shardId, leaders.get(shardId));
            }
        }
    }

    /** Returns the newest version that is known to be committed. */
    public long getLatestVersion() {
        return latestVersion;
    }

    public void observeVersion(long version) {
        latestVersion = Math.max(latestVersion, version);
    }
}
