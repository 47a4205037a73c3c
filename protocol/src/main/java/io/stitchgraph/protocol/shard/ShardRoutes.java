package io.stitchgraph.protocol.shard;

import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.RankingMessage;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.WitnessMessage;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Routes messages and calls to this server's shard replicas. A message for a shard that it does not serve is dropped. */
public final class ShardRoutes {
    private interface ShardHandler<T> {
        void handleMessage(ShardReplica shard, int senderId, T message);
    }

    private final MessageRouter router;
    private final IntFunction<@Nullable ShardReplica> servingShards;

    private ShardRoutes(MessageRouter router, IntFunction<@Nullable ShardReplica> servingShards) {
        this.router = router;
        this.servingShards = servingShards;
    }

    public static void registerHandlers(MessageRouter router, IntFunction<@Nullable ShardReplica> servingShards) {
        new ShardRoutes(router, servingShards).addHandlers();
    }

    private void addHandlers() {
        addHandler(ShardUpdate.class, ShardUpdate::shardId, (shard, _, update) -> shard.handleUpdate(update));
        addHandler(ReplicaMessage.class, ReplicaMessage::shardId, ShardReplica::handleMessage);
        addHandler(
                WitnessMessage.class,
                WitnessMessage::shardId,
                (shard, _, answer) -> shard.handleWitnessMessage(answer));
        addHandler(
                RankingMessage.Query.class,
                query -> query.request().shardId(),
                (shard, senderId, query) -> shard.handleRankingRequest(senderId, query.request()));
        addHandler(
                RecoveryCheckMessage.Assignments.class,
                answer -> answer.update().shardId(),
                (shard, _, answer) -> shard.handleFetchedAssignments(answer));
        addHandler(
                RecoveryCheckMessage.TermQuery.class,
                RecoveryCheckMessage.TermQuery::shardId,
                ShardReplica::handleTermQuery);
        addHandler(
                RecoveryCheckMessage.TermAnswer.class,
                RecoveryCheckMessage.TermAnswer::shardId,
                ShardReplica::handleTermAnswer);
        router.addCallHandler(GroupRequest.class, (caller, shardId, request) -> {
            ShardReplica shard = servingShards.apply(shardId);
            if (shard == null) {
                caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
            } else {
                shard.handleCall(caller, request);
            }
        });
    }

    private <T extends Message> void addHandler(Class<T> type, ToIntFunction<T> shardId, ShardHandler<T> handler) {
        router.addHandler(type, (senderId, message) -> {
            ShardReplica shard = servingShards.apply(shardId.applyAsInt(message));
            if (shard != null) {
                handler.handleMessage(shard, senderId, message);
            }
        });
    }
}
