package io.stitchgraph.protocol.removal;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.block.BlockChange;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.coordinator.OperationJob;
import io.stitchgraph.protocol.gateway.Gateway;
import io.stitchgraph.protocol.gateway.upload.StageCalls;
import io.stitchgraph.protocol.job.JobHost;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationKind;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.operation.RemovalDefinition;
import io.stitchgraph.protocol.operation.RemovalTable;
import io.stitchgraph.protocol.removal.full.FullPlanner;
import io.stitchgraph.protocol.removal.local.LocalRemoval;
import io.stitchgraph.protocol.removal.plan.RemovalPlanner;
import io.stitchgraph.protocol.removal.plan.RemovalSet;
import io.stitchgraph.protocol.staging.StagingAttempt;
import io.stitchgraph.protocol.staging.StagingAttempt.Phase;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.storage.edge.RemovalRule;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one attempt of a removal, and of the waiting ones that can share its switch. docs/internals/removal.md describes the steps.
 * Owned by the event loop.
 */
final class RemovalJob implements OperationJob, StagingAttempt.Rounds {
    private static final Phase PLANNING = new Phase("finding the parts", 0, 0.95);

    /** The attempt after one that ends for this reason uses the full planner. */
    private static final String TOO_LARGE_REASON = "new writes have made its parts too large for a local search";

    /** One operation of the switch. */
    private record Member(long operationId, long requestVersion, RemovalDefinition definition) {
        List<byte[]> listNodes() {
            return definition.rule() instanceof RemovalRule.Nodes(List<byte[]> keys) ? keys : List.of();
        }
    }

    private final ServerContext context;
    private final Gateway gateway;
    private final JobHost jobs;
    private final OperationRecord record;
    private final Listener listener;
    private final SequencedSet<Integer> suspectIds;
    private final StagingAttempt attempt;

    /** The first is this job's own operation. */
    private final List<Member> members = new ArrayList<>();

    private BlockList knownBlocks = BlockList.EMPTY;
    private BlockChange blocks = BlockChange.NONE;
    private @Nullable RemovalPlanner planner;
    private StageCalls.@Nullable Reservation reservation;
    private RemovalPlanner.@Nullable Round lastRound;

    /** @param suspectIds the servers that this attempt should avoid; it appends to them if it fails */
    RemovalJob(
            ServerContext context,
            Gateway gateway,
            JobHost jobs,
            OperationRecord record,
            Listener listener,
            SequencedSet<Integer> suspectIds) {
        this.context = context;
        this.gateway = gateway;
        this.jobs = jobs;
        this.record = record;
        this.listener = listener;
        this.suspectIds = suspectIds;
        attempt = new StagingAttempt(
                context, gateway, record, listener, PLANNING, () -> planner == null ? 0 : planner.getProgress());
    }

    void readRemovals() {
        attempt.callRoot(new OperationRequest.ReadRemovals(record.id()), answer -> {
            for (RemovalTable.Pending pending : answer.readList(RemovalTable.Pending::decode)) {
                addMember(new Member(pending.operationId(), pending.requestVersion(), pending.decodeDefinition()));
            }
            if (members.isEmpty()) {
                attempt.retryLater(this::readRemovals); // A deposed leader has answered, or the operation has ended.
            } else if (members.stream().anyMatch(member -> member.definition().blocks())) {
                attempt.readFreshVersion(this::readBlocks);
            } else {
                checkCapacity();
            }
        });
    }

    /** A copy that lacks the earlier blocks would draw another secret, and a cluster takes only a few. */
    private void readBlocks(long version) {
        attempt.readBlocks(version, list -> {
            knownBlocks = list;
            if (createBlocks()) {
                checkCapacity();
            }
        });
    }

    /** If the rules do not fit, a removal that shares the switch runs alone later. */
    private void checkCapacity() {
        long ruleBytes = EdgeStore.estimateRuleBytes(
                members.stream().map(member -> member.definition().rule()).toList());
        attempt.callRoot(new OperationRequest.CheckRuleCapacity(ruleBytes, blocks.countHashes()), answer -> {
            if (!answer.hasRemaining() || members.getFirst().definition().isDryRun()) {
                attempt.readFreshVersion(this::planRemoval);
            } else if (members.size() == 1) {
                listener.fail(answer.readString());
            } else {
                members.subList(1, members.size()).clear();
                if (createBlocks()) {
                    checkCapacity();
                }
            }
        });
    }

    @Override
    public void close() {
        attempt.close();
        if (planner != null) {
            planner.close();
        }
    }

    @Override
    public void runRound(long version, Consumer<int[]> next) {
        checkMembers(() -> requireNonNull(planner)
                .runRound(requireNonNull(reservation), version, List.of(), round -> next.accept(round.chunkCounts())));
    }

    /** Runs next unless one of the operations has ended. */
    void checkMembers(Runnable next) {
        OperationTable operations = context.view().getOperations();
        if (members.stream()
                .allMatch(member -> operations.getFate(member.operationId()) == OperationTable.Fate.UNDECIDED)) {
            next.run();
        } else {
            listener.retry("a removal that was to share its version has been cancelled");
        }
    }

    @Override
    public void runPausedRound(long version, List<Long> rankedLabels, Consumer<StageRequest.AnySwitch> next) {
        Runnable finishPart = joinTwoParts(() -> next.accept(createSwitch(version, requireNonNull(lastRound))));
        checkBans(version, finishPart);
        requireNonNull(planner).runRound(requireNonNull(reservation), version, rankedLabels, round -> {
            lastRound = round;
            finishPart.run();
        });
    }

    private void addMember(Member member) {
        if (members.isEmpty() || members.getFirst().definition().canShareSwitch(member.definition())) {
            members.add(member);
        }
    }

    /** Returns false if the blocks would exceed their limit. A removal that shares the switch then runs alone later. */
    private boolean createBlocks() {
        List<byte[]> keys = members.stream()
                .filter(member -> member.definition().blocks())
                .flatMap(member -> member.listNodes().stream())
                .toList();
        blocks = keys.isEmpty()
                ? BlockChange.NONE
                : knownBlocks.createBlock(keys, context.platform().random());
        String refusal = keys.isEmpty() ? null : knownBlocks.findRefusal(blocks);
        if (refusal != null && members.size() > 1) {
            members.subList(1, members.size()).clear();
            return createBlocks();
        } else if (refusal != null) {
            listener.fail(refusal);
        }
        return refusal == null;
    }

    private void planRemoval(long version) {
        RemovalDefinition first = members.getFirst().definition();
        var removals = new RemovalSet(
                members.stream().map(member -> member.definition().rule()).toList(), first.removesIsolatedNodes());
        if (first.isListing() && !record.error().equals(TOO_LARGE_REASON)) {
            Runnable onTooLarge = () -> {
                if (reservation == null) {
                    startFullPlanner(version, removals);
                } else {
                    listener.retry(TOO_LARGE_REASON);
                }
            };
            startPlanner(
                    new LocalRemoval(
                            context,
                            gateway,
                            attempt,
                            removals,
                            record.attempt().number(),
                            onTooLarge,
                            listener::retry),
                    version,
                    removals);
        } else {
            startFullPlanner(version, removals);
        }
    }

    /** Its workers would share the memory with those of an audit. No further audit starts during this attempt. */
    private void startFullPlanner(long version, RemovalSet removals) {
        if (context.view().getOperations().records().stream()
                .anyMatch(other ->
                        other.getKind() == OperationKind.AUDIT && !other.isEnded() && other.hasCoordinator())) {
            attempt.setWaitReason("it waits for the end of an audit");
            attempt.retryLater(() -> attempt.readFreshVersion(newVersion -> startFullPlanner(newVersion, removals)));
            return;
        }
        attempt.setWaitReason(null);
        Consumer<int[]> onLabelsUsedUp = labelCounts -> attempt.replaceStage(
                labelCounts, reserved -> stageRemoval(reserved, version, /* planNanos= */ 0, removals));
        startPlanner(
                new FullPlanner(
                        context, jobs, attempt, record.attempt().number(), removals, suspectIds, onLabelsUsedUp),
                version,
                removals);
    }

    private void startPlanner(RemovalPlanner newPlanner, long version, RemovalSet removals) {
        if (planner != null) {
            planner.close();
        }
        planner = newPlanner;
        if (members.getFirst().definition().isDryRun()) {
            planner.countEdges(
                    version,
                    edgeCounts ->
                            listener.complete(new OperationResult(version, createCounts(edgeCounts[0]), List.of())));
        } else {
            long startNanos = context.getNanoTime();
            planner.planRemoval(version, labelCounts -> {
                long planNanos = context.getNanoTime() - startNanos;
                attempt.reserveLabels(labelCounts, reserved -> stageRemoval(reserved, version, planNanos, removals));
            });
        }
    }

    private void stageRemoval(
            StageCalls.Reservation reserved, long plannedVersion, long planNanos, RemovalSet removals) {
        reservation = reserved;
        var append = new StageRequest.AppendRules(
                reserved.stageId(), Bytes.wrap(new ByteWriter().writeList(removals.rules(), RemovalRule::encode)));
        Consumer<Runnable> appendRules = next -> attempt.<Boolean>callEachShard(
                (shardId, callback) ->
                        gateway.getStageCalls().appendRules(shardId, append, attempt::isClosed, callback),
                next);
        if (!(planner instanceof LocalRemoval local)) {
            appendRules.accept(() -> attempt.catchUp(this));
        } else if (local.listDependencyKeys().isEmpty()) {
            // Every listed edge exists and their removal splits nothing. No write can change that, or the count.
            appendRules.accept(() -> local.stageParts(
                    reserved,
                    round -> attempt.switchLabels(createSwitch(StageRequest.Switch.ANY_VERSION, round), this)));
        } else if (context.view().getClusterVersion() >= ClusterVersionRange.RELEASE_070) {
            long startNanos = context.getNanoTime();
            appendRules.accept(() -> new FencedSwitch(
                            this,
                            attempt,
                            attempt.createFence(planNanos, context.getNanoTime() - startNanos),
                            local,
                            reserved)
                    .widenFence());
        } else {
            // Each round reads the same nodes again. So the plan is staged as it is, and the next round can be the
            // paused one.
            Runnable finishPart = joinTwoParts(() -> attempt.switchStagedPlan(this));
            appendRules.accept(finishPart);
            local.runRound(
                    reserved, plannedVersion, List.of(), round -> attempt.awaitChunks(round.chunkCounts(), finishPart));
        }
    }

    /** Returns a task whose second run runs next. */
    static Runnable joinTwoParts(Runnable next) {
        int[] pendingCount = {2};
        return () -> {
            if (--pendingCount[0] == 0) {
                next.run();
            }
        };
    }

    /** Runs next unless a listed node has a ban request from after its removal's request, up to version. */
    void checkBans(long version, Runnable next) {
        Map<Integer, List<byte[]>> keysByShard = context.partitioner()
                .groupByShard(members.stream()
                        .flatMap(member -> member.listNodes().stream())
                        .toList());
        Map<ByteBuffer, Long> banVersions = new HashMap<>();
        attempt.<Boolean>callEachShard(
                (shardId, callback) -> readBanVersions(
                        shardId, version, keysByShard.getOrDefault(shardId, List.of()), banVersions, callback),
                () -> members.stream()
                        .filter(member -> member.listNodes().stream()
                                .anyMatch(key -> requireNonNull(banVersions.get(ByteBuffer.wrap(key)))
                                        > member.requestVersion()))
                        .findFirst()
                        .ifPresentOrElse(this::failMember, next));
    }

    private void readBanVersions(
            int shardId,
            long version,
            List<byte[]> keys,
            Map<ByteBuffer, Long> banVersions,
            Callback<Boolean> callback) {
        if (keys.isEmpty()) {
            callback.handleSuccess(true);
            return;
        }
        var request = new GroupRequest.FindBanDecisions(version, keys, /* awaitsLog= */ true);
        gateway.getGroupCaller().callGroup(shardId, request, attempt::isClosed, response -> {
            if (response == null) {
                attempt.retryLater(() -> readBanVersions(shardId, version, keys, banVersions, callback));
                return;
            }
            ByteReader reader = response.payload().openReader();
            for (byte[] key : keys) {
                banVersions.put(
                        ByteBuffer.wrap(key), new BanDecision(reader.readVarint(), reader.readVarint()).banVersion());
            }
            callback.handleSuccess(true);
        });
    }

    /** The record of an operation must not name a key. */
    private void failMember(Member member) {
        String reason =
                "one of its nodes was banned after the request; review that ban, and send the request again to remove the node with it";
        if (member.operationId() == record.id()) {
            listener.fail(reason);
        } else {
            attempt.resumeWrites();
            attempt.callRoot(
                    new OperationChange.Fail(member.operationId(), reason),
                    _ -> listener.retry("a removal that was to share its version has failed"));
        }
    }

    /** An expiry shares no switch, so it is the only member. */
    private Map<String, Long> createCounts(long edgeCount) {
        Map<String, Long> counts = new TreeMap<>(Map.of(RemovalRequest.REMOVED_EDGE_COUNT, edgeCount));
        if (members.getFirst().definition().rule() instanceof RemovalRule.Expiry(long periodVersion)) {
            counts.put(RemovalRequest.LAST_SEEN_BEFORE_VERSION, periodVersion);
        }
        return counts;
    }

    StageRequest.SwitchRemoval createSwitch(long version, RemovalPlanner.Round round) {
        Map<String, Long> ownCounts = createCounts(round.edgeCounts()[0]);
        if (members.size() == 1) {
            ownCounts.put(RemovalRequest.REMOVED_NODE_COUNT, -round.changes().nodeCountChange());
        }
        return new StageRequest.SwitchRemoval(
                new StageRequest.Switch(
                        requireNonNull(reservation).stageId(),
                        version,
                        round.chunkCounts(),
                        round.changes(),
                        ownCounts),
                IntStream.range(1, members.size())
                        .mapToObj(index -> new StageRequest.SwitchRemoval.SharingResult(
                                members.get(index).operationId(), createCounts(round.edgeCounts()[index])))
                        .toList(),
                blocks,
                round.inlineChunks());
    }
}
