package io.stitchgraph.protocol.root;

import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.ImportRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.RankingMessage;
import io.stitchgraph.protocol.message.ReadVersionMessage;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.ReplicaMessage;
import io.stitchgraph.protocol.message.RetentionMessage;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.message.TimeRequest;
import io.stitchgraph.protocol.message.WitnessMessage;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Routes messages and calls to this server's root replica. Without one, a message is dropped and a call refused. */
public final class RootRoutes {
    private interface RootHandler<T> {
        void handleMessage(RootReplica root, int senderId, T message);
    }

    private interface RootCallHandler<T> {
        void handleCall(RootReplica root, Caller caller, T request);
    }

    private final MessageRouter router;
    private final Supplier<@Nullable RootReplica> localRoot;

    private RootRoutes(MessageRouter router, Supplier<@Nullable RootReplica> localRoot) {
        this.router = router;
        this.localRoot = localRoot;
    }

    public static void registerHandlers(MessageRouter router, Supplier<@Nullable RootReplica> localRoot) {
        new RootRoutes(router, localRoot).addHandlers();
    }

    private void addHandlers() {
        addHandler(RootCommand.class, (root, _, command) -> root.handleCommand(command));
        addHandler(
                StreamMessage.HedgedReport.class,
                StreamMessage.HedgedReport::isForRoot,
                (root, _, hedged) -> root.handleHedgedReport(hedged.report()));
        addHandler(
                ReadVersionMessage.Query.class,
                ReadVersionMessage.Query::isForRoot,
                (root, senderId, query) -> root.handleReadVersionQuery(senderId, query.roundId()));
        addHandler(StreamMessage.Subscribe.class, StreamMessage.Subscribe::isForRoot, RootReplica::handleSubscribe);
        addHandler(StreamMessage.Subscribers.class, (root, _, subscribers) -> root.handleSubscribers(subscribers));
        addHandler(ReplicaMessage.FetchDeltas.class, ReplicaMessage.FetchDeltas::isForRoot, RootReplica::handleFetch);
        addHandler(RankingMessage.Answer.class, (root, _, answer) -> root.handleRankingResult(answer.result()));
        addHandler(RetentionMessage.Answer.class, RootReplica::handleRetentionAnswer);
        addHandler(WitnessMessage.Survivor.class, RootReplica::handleSurvivor);
        addHandler(
                RecoveryCheckMessage.FetchAssignments.class,
                (root, senderId, fetch) -> root.handleFetchAssignments(senderId, fetch.shardId()));
        addHandler(RecoveryCheckMessage.Positions.class, RootReplica::handleRecoveryPositions);

        addCallHandler(
                GroupRequest.ChangePlacement.class,
                (root, caller, call) -> root.changePlacement(caller, call.change()));
        addCallHandler(
                GroupRequest.ChangeRestore.class, (root, caller, call) -> root.changeRestore(caller, call.step()));
        addCallHandler(ImportRequest.class, RootReplica::handleImportRequest);
        addCallHandler(
                GroupRequest.ManageOperations.class,
                (root, caller, call) -> root.manageOperations(caller, call.request()));
        addCallHandler(TimeRequest.class, RootReplica::convertTimes);
        addCallHandler(StageRequest.ForRoot.class, RootReplica::changeStage);
    }

    private <T extends Message> void addHandler(Class<T> type, RootHandler<T> handler) {
        addHandler(type, _ -> true, handler);
    }

    private <T extends Message> void addHandler(Class<T> type, Predicate<T> condition, RootHandler<T> handler) {
        router.addHandler(type, condition, (senderId, message) -> {
            RootReplica root = localRoot.get();
            if (root != null) {
                handler.handleMessage(root, senderId, message);
            }
        });
    }

    private <T extends GroupRequest> void addCallHandler(Class<T> type, RootCallHandler<T> handler) {
        router.addCallHandler(type, (caller, _, request) -> {
            RootReplica root = localRoot.get();
            if (root == null) {
                caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
            } else {
                handler.handleCall(root, caller, request);
            }
        });
    }
}
