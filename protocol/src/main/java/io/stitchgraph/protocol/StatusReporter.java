package io.stitchgraph.protocol;

import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.link.FrameRouter;
import io.stitchgraph.protocol.message.ResourceExhaustion;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.metadata.RestoreState;
import io.stitchgraph.protocol.monitor.ServerMonitor;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.RootReplica;
import io.stitchgraph.replication.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects this server's view of the cluster for operators. */
record StatusReporter(
        ServerContext context, LocalReplicas replicas, RootLink rootLink, ServerMonitor monitor, FrameRouter router) {
    ServerStatus getStatus(Map<String, Long> gatewayGauges) {
        Map<String, Long> counters = new TreeMap<>();
        for (Counter counter : Counter.values()) {
            counters.put(counter.name().toLowerCase(Locale.ROOT), context.counters()[counter.ordinal()]);
        }
        counters.put("frames_sent", context.messenger().getFrameCount());
        counters.put("messages_sent", context.messenger().getMessageCount());
        counters.put("peer_received_bytes", context.messenger().getReceivedBytes());
        counters.put("elections", replicas.getStoppedElectionCount());
        Map<String, Long> gauges = new TreeMap<>(gatewayGauges);
        replicas.getHost().addMetrics(counters, gauges);

        List<ServerStatus.LocalReplica> localReplicas = new ArrayList<>();
        replicas.getShards().forEach((shardId, shard) -> {
            String deltaReason = shard.describeDeltaWait();
            localReplicas.add(describeReplica(shardId, shard.getReplica(), shard.getVersion(), deltaReason, counters));
            shard.addGauges(gauges);
        });
        RootReplica root = replicas.getRoot();
        if (root != null) {
            localReplicas.add(describeReplica(Placement.ROOT, root.getReplica(), root.getVersion(), null, counters));
            gauges.put("root_window_bytes", root.getWindowBytes());
            gauges.put("root_backlog_bytes", root.getBacklogBytes());
            gauges.put("purge_delay_millis", root.computePurgeDelayMillis());
        }

        monitor.addGauges(gauges);
        gauges.put("indirect_peers", router.countIndirectPeers());
        ClusterView view = context.view();
        ResourceExhaustion exhaustion = view.getExhaustion();
        Placement placement = view.getPlacement();
        StreamMessage.ClusterOverview overview = view.getOverview();
        List<ServerStatus.LargeComponent> largestComponents = overview.largestComponents().stream()
                .filter(_ -> view.getMetadata().coversVersion(view.getLatestVersion()))
                .map(component -> new ServerStatus.LargeComponent(
                        view.getMetadata().content().formatComponentId(component.label()),
                        component.size(),
                        component.bannedCount()))
                .toList();
        RestoreState restore = view.getMetadata().content().restore();
        ImportState imports = view.getMetadata().imports();
        gauges.put("restore_in_progress", restore != null || imports.mode() == ImportState.Mode.IMPORTING ? 1L : 0L);
        gauges.put("standby", imports.isReadOnly() ? 1L : 0L);
        var lifecycle = new Lifecycle(context, replicas);
        String groupBlocker = lifecycle.findRestartBlocker(
                monitor.listToleratedExhaustionIds(), monitor.getSpeedMonitor().getSlowServers());
        return new ServerStatus(
                context.serverId(),
                lifecycle.isInService()
                        && rootLink.hasHeardFromRoot()
                        && localReplicas.stream().allMatch(replica -> replica.waitReason() == null),
                groupBlocker != null ? groupBlocker : router.findRestartBlocker(),
                view.getLatestVersion(),
                Math.max(view.getMetadata().content().getOldestVersion(), view.getOldestVersion()),
                view.getClusterVersion(),
                placement.epoch(),
                placement.servers(),
                monitor.getStates(),
                view.getAvoidedIds(),
                exhaustion == null ? describeWriteStall() : exhaustion.formatRefusal(),
                describeGroup(Placement.ROOT),
                IntStream.range(0, placement.shards().size())
                        .mapToObj(this::describeGroup)
                        .toList(),
                localReplicas,
                new ServerStatus.Graph(overview.nodeCount(), overview.componentCount(), largestComponents),
                restore == null ? null : restore.createStatus(),
                counters,
                gauges,
                context.platform().stepDurations());
    }

    /** Returns null unless a group with a stalled host has under half of its hosts responsive. Half can be a majority during a move. */
    private @Nullable String describeWriteStall() {
        ClusterView view = context.view();
        List<Integer> stalledIds = view.getPlacement()
                .streamGroupIds()
                .filter(groupId -> view.countResponsiveHosts(groupId)
                        < Math.ceilDiv(view.getHosts(groupId).size(), 2))
                .mapToObj(view::getHosts)
                .flatMap(List::stream)
                .filter(view.getStalledServerIds()::contains)
                .distinct()
                .sorted()
                .toList();
        return stalledIds.isEmpty()
                ? null
                : "writes time out, because the disks of servers %s have stalled and a group has no majority without them"
                        .formatted(stalledIds);
    }

    private ServerStatus.LocalReplica describeReplica(
            int groupId, Replica replica, long version, @Nullable String deltaReason, Map<String, Long> counters) {
        Replica.Status status = replica.getStatus();
        counters.merge("elections", status.electionCount(), Long::sum);
        String suspensionReason = context.view().findSuspensionReason(groupId, context.getNanoTime());
        String protocolReason = suspensionReason == null ? deltaReason : "suspended: " + suspensionReason;
        String waitReason = status.waitReason() == null
                ? protocolReason
                : status.waitReason() + (suspensionReason == null ? "" : "; " + suspensionReason);
        if (waitReason != null && context.view().getVersionRefusal() != null) {
            waitReason = "refused: " + context.view().getVersionRefusal();
        }
        if (monitor.getSuspensionReason() != null) {
            waitReason = "stopped until there is room: " + monitor.getSuspensionReason();
        }
        String divergence = context.view().getDivergence();
        return new ServerStatus.LocalReplica(
                groupId, replica.isLeader(), status.term(), version, divergence == null ? waitReason : divergence);
    }

    private ServerStatus.Group describeGroup(int groupId) {
        Placement.Group group = context.view().getPlacement().getGroup(groupId);
        int leaderId = findLeader(groupId);
        return new ServerStatus.Group(
                groupId, leaderId == Replica.NO_LEADER ? null : leaderId, group.hosts(), group.target());
    }

    /** A local replica knows best. Otherwise the root's word counts, for as long as the root is heard. */
    private int findLeader(int groupId) {
        Replica replica = replicas.findReplica(groupId);
        if (replica != null) {
            return replica.hasMajorityContact() ? replica.getLeaderId() : Replica.NO_LEADER;
        }
        if (rootLink.isRootUnavailable() || !rootLink.hasHeardFromRoot()) {
            return Replica.NO_LEADER;
        }
        if (groupId == Placement.ROOT) {
            return context.view().getLeader(groupId);
        }
        List<Integer> leaderIds = context.view().getOverview().shardLeaders();
        return groupId < leaderIds.size() ? leaderIds.get(groupId) : Replica.NO_LEADER;
    }
}
