package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.List;
import java.util.function.Function;

/** What a server asks of the root's leader about operations. */
public sealed interface OperationRequest
        permits OperationChange,
                OperationRequest.Fenced,
                OperationRequest.CheckCapacity,
                OperationRequest.CheckRuleCapacity,
                OperationRequest.ReadBlocks,
                OperationRequest.ReadRemovals,
                OperationRequest.ReadStatuses,
                OperationRequest.ReadTable,
                OperationRequest.ReportProgress,
                OperationRequest.ReportUpload {
    /** Writes the fields without the type. */
    void encodeFields(ByteWriter writer);

    /** Asks for the statuses of the operation with publicId, or of all if that is empty. */
    record ReadStatuses(String publicId) implements OperationRequest {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeString(publicId);
        }
    }

    /** Asks for the {@code BlockPage} that follows a copy of the blocks with entryCount entries and copyVersion. */
    record ReadBlocks(int entryCount, long copyVersion) implements OperationRequest {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarint(entryCount).writeVarint(copyVersion);
        }
    }

    /** Asks for the list of {@link RemovalTable#selectCandidates}. */
    record ReadRemovals(long id) implements OperationRequest {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarint(id);
        }
    }

    /** Asks for the table. */
    record ReadTable() implements OperationRequest {
        @Override
        public void encodeFields(ByteWriter writer) {}
    }

    /** Asks whether every server has room for a load's new nodes. The answer is empty, or a string with the refusal. */
    record CheckCapacity(long newNodeCount, long newKeyBytes, long newLabelCount) implements OperationRequest {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarint(newNodeCount).writeVarint(newKeyBytes).writeVarint(newLabelCount);
        }
    }

    /** Like {@link CheckCapacity}, for rules that take ruleBytes in each shard replica, and for blockCount new blocks. */
    record CheckRuleCapacity(long ruleBytes, int blockCount) implements OperationRequest {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarint(ruleBytes).writeVarint(blockCount);
        }
    }

    /** A coordinator's heartbeat. */
    record ReportProgress(long id, int attemptNumber, OperationProgress progress) implements OperationRequest {
        @Override
        public void encodeFields(ByteWriter writer) {
            progress.encode(writer.writeVarint(id).writeVarint(attemptNumber));
        }
    }

    /**
     * All that one gateway's process has staged for a load.
     *
     * @param isActive whether a loader has called since the last report
     */
    record ReportUpload(long id, long token, boolean isActive, UploadVolume volume) implements OperationRequest {
        @Override
        public void encodeFields(ByteWriter writer) {
            volume.encode(writer.writeVarint(id).writeLong(token).writeBoolean(isActive));
        }
    }

    /** A change that writes to the graph, which the leader logs only while the state of imports admits importId. */
    record Fenced(long importId, OperationChange change) implements OperationRequest {
        @Override
        public void encodeFields(ByteWriter writer) {
            Codec.encode(change, writer.writeVarint(importId));
        }
    }

    /** Encodes a request as a type and its fields. */
    final class Codec {
        private record Type(Class<?> requestClass, Function<ByteReader, OperationRequest> decoder) {}

        /** The indexes are part of the root's log, so add types at the end. A class's last type is written. */
        private static final List<Type> TYPES = List.of(
                new Type(OperationChange.Start.class, in -> OperationChange.Start.decode(in, 1)),
                new Type(OperationChange.FinishPart.class, in -> OperationChange.FinishPart.decode(in, 1)),
                new Type(OperationChange.Fail.class, in -> new OperationChange.Fail(in.readVarint(), in.readString())),
                new Type(
                        OperationChange.Assign.class,
                        in -> new OperationChange.Assign(in.readVarint(), in.readVarint32(), in.readVarint32())),
                new Type(
                        OperationChange.Claim.class,
                        in -> new OperationChange.Claim(
                                in.readVarint(), in.readVarint32(), in.readVarint32(), in.readLong())),
                new Type(
                        OperationChange.Retry.class,
                        in -> new OperationChange.Retry(in.readVarint(), in.readVarint32(), in.readString())),
                new Type(
                        OperationChange.Complete.class,
                        in -> new OperationChange.Complete(
                                in.readVarint(), in.readVarint32(), OperationResult.decode(in))),
                new Type(ReadStatuses.class, in -> new ReadStatuses(in.readString())),
                new Type(ReadTable.class, _ -> new ReadTable()),
                new Type(
                        ReportProgress.class,
                        in -> new ReportProgress(in.readVarint(), in.readVarint32(), OperationProgress.decode(in))),
                new Type(
                        ReportUpload.class,
                        in -> new ReportUpload(
                                in.readVarint(), in.readLong(), in.readBoolean(), UploadVolume.decode(in))),
                new Type(OperationChange.Start.class, in -> OperationChange.Start.decode(in, 2)),
                new Type(OperationChange.FinishPart.class, in -> OperationChange.FinishPart.decode(in, 2)),
                new Type(
                        CheckCapacity.class,
                        in -> new CheckCapacity(in.readVarint(), in.readVarint(), in.readVarint())),
                new Type(OperationChange.ChangeBlocks.class, OperationChange.ChangeBlocks::decode),
                new Type(ReadBlocks.class, in -> new ReadBlocks(in.readVarint32(), in.readVarint())),
                new Type(OperationChange.StartRemoval.class, OperationChange.StartRemoval::decode),
                new Type(ReadRemovals.class, in -> new ReadRemovals(in.readVarint())),
                new Type(CheckRuleCapacity.class, in -> new CheckRuleCapacity(in.readVarint(), in.readVarint32())),
                new Type(
                        OperationChange.ReplaceSettings.class,
                        in -> new OperationChange.ReplaceSettings(Settings.decode(in))),
                new Type(Fenced.class, in -> new Fenced(in.readVarint(), decode(in, OperationChange.class))),
                new Type(
                        OperationChange.RecordStandby.class,
                        in -> new OperationChange.RecordStandby(in.readString(), in.readVarint())));

        private Codec() {}

        public static void encode(OperationRequest request, ByteWriter writer) {
            int typeId =
                    TYPES.stream().<Class<?>>map(Type::requestClass).toList().lastIndexOf(request.getClass());
            request.encodeFields(writer.writeVarint(typeId));
        }

        public static <T extends OperationRequest> T decode(ByteReader reader, Class<T> expectedClass) {
            OperationRequest request =
                    TYPES.get(reader.readVarintBelow(TYPES.size())).decoder().apply(reader);
            if (!expectedClass.isInstance(request)) {
                throw new CorruptDataException("found " + request.getClass() + ", expected " + expectedClass);
            }
            return expectedClass.cast(request);
        }
    }
}
