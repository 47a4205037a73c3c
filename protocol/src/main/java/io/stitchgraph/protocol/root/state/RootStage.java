package io.stitchgraph.protocol.root.state;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.core.merge.StitchResult;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.operation.OperationTable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The root's newest label stage, as part of its replicated state. Immutable.
 *
 * @param stageId the version that reserved its labels
 * @param switchVersion the version that activated it, or 0
 * @param fence not part of {@link #encode}, because the root's metadata has it only from its format 3
 */
public record RootStage(
        long stageId, long operationId, int attempt, int[] firstSequences, long switchVersion, RootFence fence) {
    /** Before the first stage, and after a drop. */
    static final RootStage NONE = new RootStage(LabelStage.NO_STAGE, 0, 0, new int[0], 0, RootFence.NONE);

    /** The state after a command that made a version, and that version's effects. */
    record Change(RootStage stage, OperationTable operations, StitchResult effects) {}

    static RootStage decode(ByteReader reader) {
        return new RootStage(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint32(),
                Labels.decodeSequences(reader),
                reader.readVarint(),
                RootFence.NONE);
    }

    void encode(ByteWriter writer) {
        Labels.encodeSequences(
                firstSequences,
                writer.writeVarint(stageId).writeVarint(operationId).writeVarint(attempt));
        writer.writeVarint(switchVersion);
    }

    RootStage withFence(RootFence newFence) {
        return new RootStage(stageId, operationId, attempt, firstSequences, switchVersion, newFence);
    }

    public boolean isOpen() {
        return stageId != LabelStage.NO_STAGE && switchVersion == 0;
    }

    /** Returns true if the stage may still be activated. */
    public boolean isAlive(OperationTable operations) {
        return isOpen() && operations.isCurrent(operationId, attempt);
    }

    /** Applies command as the version after version, or returns null if it has no effect. */
    @Nullable
    Change applyCommand(StageRequest.ForRoot command, long version, OperationTable operations, Stitcher stitcher) {
        return switch (command) {
            case StageRequest.Reserve reserve
            when !isAlive(operations)
                    && operations.isCurrent(reserve.operationId(), reserve.attempt(), reserve.recoveryRevision())
                    && stitcher.canReserveLabels(reserve.labelCounts()) -> {
                int[] sequences = Arrays.stream(stitcher.copyLabelSequences())
                        .map(last -> last + 1)
                        .toArray();
                stitcher.reserveLabels(version + 1, reserve.labelCounts());
                yield new Change(
                        new RootStage(
                                version + 1, reserve.operationId(), reserve.attempt(), sequences, 0, RootFence.NONE),
                        operations,
                        createEffects(
                                sequences.length,
                                shardId -> new StageDelta.Reserve(sequences[shardId], reserve.labelCounts()[shardId]),
                                List.of()));
            }
            case StageRequest.ReplaceStage request
            when request.stageId() == stageId && isAlive(operations) ->
                NONE.applyCommand(request.reserve(), version, operations, stitcher);
            case StageRequest.SetFence request
            when request.stageId() == stageId && request.number() > fence.number() && isAlive(operations) ->
                new Change(
                        withFence(fence.withKeys(request, version + 1)),
                        operations,
                        createEffects(
                                firstSequences.length,
                                shardId ->
                                        new StageDelta.Fence(request.keyHashes().get(shardId)),
                                List.of()));
            case StageRequest.AnySwitch any
            when any.labels().stageId() == stageId && any.labels().canFollow(version) && isAlive(operations) -> {
                StageRequest.Switch request = any.labels();
                OperationTable completed = completeOperations(any, operations, version + 1);
                yield completed == null
                        ? null
                        : new Change(
                                new RootStage(
                                        stageId, operationId, attempt, firstSequences, version + 1, RootFence.NONE),
                                completed,
                                createEffects(
                                        firstSequences.length,
                                        shardId -> new StageDelta.Activate(
                                                stageId,
                                                operationId,
                                                request.chunkCounts()[shardId],
                                                any instanceof StageRequest.SwitchRemoval removal
                                                        ? removal.inlineChunks().get(shardId)
                                                        : List.of(),
                                                any instanceof StageRequest.SwitchRemoval),
                                        stitcher.applySwitch(version + 1, request.changes())));
            }
            case StageRequest.DropStage _
            when isOpen() && !isAlive(operations) ->
                new Change(
                        NONE, operations, createEffects(firstSequences.length, _ -> new StageDelta.Drop(), List.of()));
            default -> null;
        };
    }

    /** Returns null if an operation that shares the switch has ended. */
    private @Nullable OperationTable completeOperations(
            StageRequest.AnySwitch request, OperationTable operations, long newVersion) {
        var result = new OperationResult(newVersion, request.labels().resultCounts(), List.of());
        OperationTable table =
                operations.applyChange(new OperationChange.Complete(operationId, attempt, result), newVersion);
        if (request instanceof StageRequest.SwitchRemoval removal) {
            for (StageRequest.SwitchRemoval.SharingResult sharing : removal.sharingResults()) {
                OperationRecord record = table.findRecord(sharing.operationId());
                if (record == null || record.isEnded()) {
                    return null;
                }
                table = table.applyChange(
                        new OperationChange.Complete(
                                record.id(),
                                record.attempt().number(),
                                new OperationResult(newVersion, sharing.counts(), List.of())),
                        newVersion);
            }
        }
        return table;
    }

    static StitchResult createEffects(int shardCount, IntFunction<StageDelta> deltas, List<HeavyUpdate> heavyUpdates) {
        return new StitchResult(
                IntStream.range(0, shardCount)
                        .mapToObj(shardId ->
                                new ShardDeltas(shardId, deltas.apply(shardId).encodeDeltas()))
                        .toList(),
                heavyUpdates,
                IntList.of());
    }
}
