package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.replication.Timeouts.UNAVAILABLE_NANOS;

import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.placement.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This server's subscription to the root's stream, which it passes to its {@link Relay}. Owned by the event loop.
 *
 * <p>A server's candidates are those of the {@link RelayTopology}, and then the root. It subscribes to each candidate up to
 * the first that answers, so it leaves a failed relay and returns to a recovered one without coordination.
 *
 * <p>A server without calls or new versions for 3 s renews five times less often. Its first call ends that.
 */
public final class RootLink {
    private static final long RENEW_NANOS = 100 * MILLISECOND;
    private static final long IDLE_RENEW_NANOS = 500 * MILLISECOND;
    private static final long IDLE_DELAY_NANOS = 3000 * MILLISECOND;
    private static final long SEARCH_NANOS = 30 * MILLISECOND;
    private static final long SILENCE_NANOS = 230 * MILLISECOND;
    /** The whole cluster asks for the placement at most this often, because most requests open a connection. */
    private static final long PLACEMENT_FETCH_NANOS = 5 * MILLISECOND;

    private final ServerContext context;
    private final Consumer<StreamMessage.VersionUpdate> frameListener;
    private final Runnable routeListener;
    private final Relay relay;
    private final BackupMembers backupMembers;
    private final BackupRelayLink backupLink;
    private final RootUplink uplink;
    private final CoalescingTask renewal;
    private Consumer<List<Integer>> renewalListener = _ -> {};
    private List<Integer> localShardIds = List.of();
    private List<Integer> subscribedShardIds = List.of();
    private List<Integer> relayIds = List.of();
    private @Nullable Integer backupRelayId;
    /** The upstream: an index into relayIds, or relayIds.size() for the root. */
    private int upstreamIndex;
    /** When the upstream was chosen or last sent a version update. */
    private long upstreamNanos;

    private boolean isUpstreamLive;
    private long lastVersionUpdateNanos;
    private long rootTerm;
    private boolean isRenewalAnswered;
    private long placementFetchNanos;
    private long activityNanos;
    private boolean hasNewActivity;
    /** True while the next renewal is scheduled with the idle period. */
    private boolean isIdle;

    /** routeListener runs when commands that are on their way to the root may have been lost. */
    public RootLink(
            ServerContext context, Consumer<StreamMessage.VersionUpdate> frameListener, Runnable routeListener) {
        this.context = context;
        this.frameListener = frameListener;
        this.routeListener = routeListener;
        relay = new Relay(context);
        backupMembers = new BackupMembers(context);
        backupLink = new BackupRelayLink(context);
        uplink = new RootUplink(context);
        renewal = new CoalescingTask(context, this::renewSubscription);
        upstreamNanos = context.getNanoTime();
        lastVersionUpdateNanos = upstreamNanos;
        activityNanos = upstreamNanos;
        placementFetchNanos = upstreamNanos;
        context.view().addExclusionListener(this::updateCandidates);
    }

    public void registerHandlers(MessageRouter router) {
        router.addHandler(StreamMessage.VersionUpdate.class, this::handleVersionUpdate);
        router.addHandler(StreamMessage.Subscribe.class, request -> !request.isForRoot(), this::handleSubscribe);
        router.addHandler(StreamMessage.ClusterOverview.class, (_, overview) -> handleOverview(overview));
        router.addHandler(StreamMessage.Forward.class, (_, forward) -> {
            if (forward.command() instanceof RootCommand.Report) {
                markActive();
            }
            sendCommandDirectly(forward.command());
        });
        router.addObserver(CallRequest.class, (_, _) -> markActive());
        router.addObserver(CallResponse.class, (_, _) -> {
            markActive();
            backupLink.checkLag();
        });
        router.addHandler(StreamMessage.BackupSubscribe.class, (senderId, request) -> {
            backupMembers.handleSubscribe(senderId, request);
            renewForShards(request.shardIds());
        });
        router.addHandler(StreamMessage.HedgedReport.class, hedged -> !hedged.isForRoot(), (_, hedged) -> {
            markActive();
            sendToRootReplica(
                    context.view().getLeader(Placement.ROOT), new StreamMessage.HedgedReport(true, hedged.report()));
        });
        router.addHandler(StreamMessage.BackupUpdate.class, (_, backup) -> {
            if (backupLink.admitBackupUpdate(backup.update())) {
                context.view().observeVersion(backup.update().version());
                frameListener.accept(backup.update());
                backupLink.checkLag();
            }
        });
    }

    /** listener receives the ids of the servers to which each renewal goes, and what it sends them shares its frames. */
    public void setRenewalListener(Consumer<List<Integer>> listener) {
        renewalListener = listener;
    }

    /** While this server's relay lags, listener receives the time until which the backup relay should be used. */
    public void setHedgeListener(LongConsumer listener) {
        backupLink.setHedgeListener(listener);
    }

    /** Called after each change of the placement or of the replicas on this server. */
    public void setLocalShards(List<Integer> shardIds) {
        localShardIds = shardIds;
        updateCandidates();
        renewal.runSoon();
    }

    /** Renews the subscription now, so that what the renewal listener has to send leaves without delay. */
    public void renewSoon() {
        renewal.runSoon();
    }

    /** Returns whether this server has had no calls or new versions for a while. */
    public boolean isIdle() {
        return isIdle;
    }

    /** Returns the relay that this server uses, or null if it talks to the root directly. */
    public @Nullable Integer getRelayId() {
        return upstreamIndex < relayIds.size() ? relayIds.get(upstreamIndex) : null;
    }

    /** Returns a relay of another group, which can confirm a read version while this server's relay is slow. */
    public @Nullable Integer getBackupRelayId() {
        return backupRelayId;
    }

    /** Called for traffic that would be delayed by a failed upstream. */
    public void markActive() {
        hasNewActivity = true;
        if (isIdle) {
            renewal.runSoon();
        }
    }

    public boolean hasHeardFromRoot() {
        return relay.hasReceivedVersionUpdate();
    }

    public boolean isRootUnavailable() {
        return context.getNanoTime() - lastVersionUpdateNanos > UNAVAILABLE_NANOS;
    }

    public void sendCommand(RootCommand command) {
        Integer relayId = getRelayId();
        if (relayId == null) {
            sendCommandDirectly(command);
        } else if (command instanceof RootCommand.Report report) {
            backupLink.sendReport(relayId, report);
        } else {
            context.send(relayId, new StreamMessage.Forward(command));
        }
    }

    public void sendCommandDirectly(RootCommand command) {
        sendToRootReplica(context.view().getLeader(Placement.ROOT), command);
    }

    /** In a cluster with relays, message may wait a few milliseconds to share a frame. */
    public void sendToRootReplica(int serverId, Message message) {
        uplink.send(serverId, message);
    }

    public void handleVersionUpdate(int senderId, StreamMessage.VersionUpdate versionUpdate) {
        lastVersionUpdateNanos = context.getNanoTime();
        boolean isTermNew = versionUpdate.rootTerm() > rootTerm;
        boolean isRouteNew = isTermNew;
        if (versionUpdate.rootTerm() >= rootTerm) {
            rootTerm = versionUpdate.rootTerm();
            context.view().setLeader(Placement.ROOT, versionUpdate.rootLeaderId());
            int senderIndex = relayIds.contains(senderId) ? relayIds.indexOf(senderId) : relayIds.size();
            if (senderIndex <= upstreamIndex) {
                isRouteNew |= !isUpstreamLive;
                upstreamIndex = senderIndex;
                upstreamNanos = lastVersionUpdateNanos;
                isUpstreamLive = true;
                isRenewalAnswered = true;
            }
        }
        if (versionUpdate.version() > versionUpdate.previousVersion()) {
            markActive();
        }
        context.view().observeVersion(versionUpdate.version());
        // Subscriptions outlive a regrouping. Version updates of former relays would pass from group to group and
        // multiply.
        if (senderId == versionUpdate.rootLeaderId() || relayIds.contains(senderId)) {
            relay.relayVersionUpdate(versionUpdate);
            backupMembers.relayVersionUpdate(versionUpdate);
        }
        backupLink.handleRelayUpdate(versionUpdate);
        frameListener.accept(versionUpdate);
        if (isTermNew && getRelayId() == null) {
            // The subscription must precede the resent reports, or their assignments would not come here.
            subscribe(versionUpdate.rootLeaderId(), true);
        }
        if (isRouteNew) {
            backupLink.endHedge();
            routeListener.run();
        }
    }

    public void handleOverview(StreamMessage.ClusterOverview overview) {
        if (overview.overviewId() != context.view().getOverview().overviewId()) {
            context.view().setOverview(overview);
            relay.relayMessage(overview);
        }
    }

    public void handleMetadata(StreamMessage.Metadata metadata) {
        if (context.view().offerMetadata(metadata)) {
            relay.relayMessage(metadata);
        }
    }

    public void handleSubscribe(int senderId, StreamMessage.Subscribe request) {
        // Version updates only flow toward higher ids, so servers with different placements cannot form a cycle.
        if (senderId <= context.serverId()) {
            return;
        }
        relay.addMember(senderId, request, isUpstreamLive);
        renewForShards(request.shardIds());
    }

    private void renewForShards(List<Integer> shardIds) {
        if (!subscribedShardIds.containsAll(shardIds)) {
            renewal.runSoon();
        }
    }

    public void handleDisconnect(int serverId) {
        Integer relayId = getRelayId();
        if (relayId != null && relayId == serverId) {
            selectUpstream(upstreamIndex + 1);
            renewal.runSoon();
        } else if (relayId == null
                && isUpstreamLive
                && serverId == context.view().getLeader(Placement.ROOT)) {
            isUpstreamLive = false;
            renewal.runSoon();
        }
    }

    /** A former relay goes on sending version updates until the subscription lapses, so the change leaves no gap. */
    private void updateCandidates() {
        RelayTopology topology = context.view().getRelayTopology();
        uplink.setRelayCount(topology.getGroupCount());
        backupRelayId = topology.findBackupRelay(context.serverId());
        List<Integer> candidateIds = topology.getCandidates(context.serverId());
        if (!candidateIds.equals(relayIds)) {
            Integer relayId = getRelayId();
            boolean keepsRelay = upstreamIndex == 0
                    && !candidateIds.isEmpty()
                    && candidateIds.getFirst().equals(relayId);
            relayIds = candidateIds;
            if (!keepsRelay) {
                selectUpstream(0);
                renewal.runSoon();
            }
        }
    }

    private void selectUpstream(int index) {
        upstreamIndex = Math.min(index, relayIds.size());
        upstreamNanos = context.getNanoTime();
        isUpstreamLive = false;
    }

    private void renewSubscription() {
        long nowNanos = context.getNanoTime();
        if (isIdle && isRenewalAnswered) {
            // The upstream answered the last renewal and owes no message, so its failure timeout restarts here.
            upstreamNanos = nowNanos;
        } else if (nowNanos - upstreamNanos > context.getTimeouts().extendTimeout(SILENCE_NANOS)) {
            selectUpstream(upstreamIndex + 1);
        }
        isRenewalAnswered = false;
        activityNanos = hasNewActivity || !isUpstreamLive ? nowNanos : activityNanos;
        hasNewActivity = false;
        isIdle = nowNanos - activityNanos > IDLE_DELAY_NANOS;
        subscribedShardIds = Stream.of(
                        localShardIds.stream(), relay.refreshMemberShards(), backupMembers.refreshShards())
                .flatMap(shardIds -> shardIds)
                .distinct()
                .toList();
        List<Integer> upstreamIds = new ArrayList<>(relayIds.subList(0, Math.min(upstreamIndex + 1, relayIds.size())));
        upstreamIds.forEach(serverId -> subscribe(serverId, false));
        if (upstreamIndex == relayIds.size()) {
            List<Integer> rootIds = isUpstreamLive
                    ? List.of(context.view().getLeader(Placement.ROOT))
                    : context.view().getHosts(Placement.ROOT);
            rootIds.forEach(serverId -> subscribe(serverId, true));
            upstreamIds.addAll(rootIds);
        }
        backupLink.renewSubscription(isIdle || getRelayId() == null ? null : backupRelayId);
        renewalListener.accept(upstreamIds);
        if (isRootUnavailable()) {
            fetchPlacement(nowNanos);
        }
        if (isIdle) {
            renewal.runAligned(IDLE_RENEW_NANOS);
        } else {
            long periodNanos = isUpstreamLive || isRootUnavailable() ? RENEW_NANOS : SEARCH_NANOS;
            renewal.runWithin(periodNanos + context.getTimeouts().getExtraTimeoutNanos() / 2);
        }
    }

    /** Asks a random server, because the root's replicas may have moved since this server's placement. */
    private void fetchPlacement(long nowNanos) {
        List<ServerAddress> servers = context.view().getPlacement().servers();
        if (nowNanos - placementFetchNanos >= servers.size() * PLACEMENT_FETCH_NANOS) {
            placementFetchNanos = nowNanos;
            context.send(
                    servers.get(context.platform().random().nextInt(servers.size()))
                            .id(),
                    new StreamMessage.FetchPlacement(
                            context.view().getPlacement().epoch()));
        }
    }

    private void subscribe(int serverId, boolean isForRoot) {
        ClusterView view = context.view();
        context.send(
                serverId,
                new StreamMessage.Subscribe(
                        isForRoot,
                        subscribedShardIds,
                        view.getPlacement().epoch(),
                        view.getOverview().overviewId(),
                        view.getMetadata().version()));
    }
}
