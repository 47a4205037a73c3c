package io.stitchgraph.protocol.cluster;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.message.StreamMessage;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The servers of other groups for which this relay is the backup, and its latest version updates. Such a server gets
 * updates only for a moment after its {@link BackupRelayLink} has asked for them. Owned by the event loop.
 */
final class BackupMembers {
    /** How long a request for updates lasts. */
    static final long HEDGE_NANOS = 20 * MILLISECOND;

    private static final int MAX_UPDATE_COUNT = 32;

    private static final class Member {
        List<Integer> shardIds = List.of();
        long renewedNanos;
        long hedgeEndNanos;

        /** The member has, or has been sent, the updates up to this version. */
        long version;
    }

    private final ServerContext context;
    private final Map<Integer, Member> members = new LinkedHashMap<>();
    private final ArrayDeque<StreamMessage.VersionUpdate> updates = new ArrayDeque<>();

    /** The recovery epochs of updates. Those of a history that a recovery has lost must not be sent in the next one. */
    private long recoveryEpochsId;

    BackupMembers(ServerContext context) {
        this.context = context;
    }

    void handleSubscribe(int serverId, StreamMessage.BackupSubscribe request) {
        long nowNanos = context.getNanoTime();
        Member member = members.get(serverId);
        if (member == null) {
            member = new Member();
            member.hedgeEndNanos = nowNanos;
            members.put(serverId, member);
        }
        member.shardIds = request.shardIds();
        member.renewedNanos = nowNanos;
        if (request.afterVersion() == StreamMessage.BackupSubscribe.NO_UPDATES) {
            return;
        }
        boolean isHedging = nowNanos - member.hedgeEndNanos < 0;
        member.version = Math.max(request.afterVersion(), isHedging ? member.version : 0);
        member.hedgeEndNanos = nowNanos + HEDGE_NANOS;
        dropLostUpdates();
        for (StreamMessage.VersionUpdate update : updates) {
            sendUpdate(serverId, member, update);
        }
    }

    void relayVersionUpdate(StreamMessage.VersionUpdate update) {
        if (members.isEmpty() || isHeartbeat(update)) {
            return;
        }
        dropLostUpdates();
        if (updates.size() == MAX_UPDATE_COUNT) {
            updates.removeFirst();
        }
        updates.addLast(update);
        long nowNanos = context.getNanoTime();
        members.forEach((serverId, member) -> {
            if (nowNanos - member.hedgeEndNanos < 0) {
                sendUpdate(serverId, member, update);
            }
        });
    }

    /** Drops the members whose subscriptions have lapsed, and returns the shards of the others. */
    Stream<Integer> refreshShards() {
        long nowNanos = context.getNanoTime();
        members.values().removeIf(member -> nowNanos - member.renewedNanos > Publisher.SUBSCRIPTION_NANOS);
        if (members.isEmpty()) {
            updates.clear();
        }
        return members.values().stream().flatMap(member -> member.shardIds.stream());
    }

    /** The assignment of a report without writes comes without a new version, and all later ones continue it. */
    private static boolean isHeartbeat(StreamMessage.VersionUpdate update) {
        return update.version() == update.previousVersion()
                && update.shardUpdates().stream()
                        .allMatch(shard -> shard.assignments().isEmpty());
    }

    private void dropLostUpdates() {
        long currentId = context.view().getRecoveryEpochs().getId();
        if (recoveryEpochsId != currentId) {
            recoveryEpochsId = currentId;
            updates.clear();
        }
    }

    /** Sends update only if it continues the member's stream. */
    private void sendUpdate(int serverId, Member member, StreamMessage.VersionUpdate update) {
        if (update.previousVersion() == member.version) {
            member.version = update.version();
            context.send(
                    serverId,
                    new StreamMessage.BackupUpdate(update.withShardUpdates(update.shardUpdates().stream()
                            .filter(shard -> member.shardIds.contains(shard.shardId()))
                            .toList())));
        }
    }
}
