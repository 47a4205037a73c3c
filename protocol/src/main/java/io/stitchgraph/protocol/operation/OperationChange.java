package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.block.BlockChange;
import org.jspecify.annotations.Nullable;

/** A request that the root logs and applies to its {@link OperationTable}. A repeat changes nothing. */
public sealed interface OperationChange extends OperationRequest {
    /** Replaces the settings if these are their next revision, so a late copy undoes nothing. The answer has the settings after it. */
    record ReplaceSettings(Settings settings) implements OperationChange {
        @Override
        public void encodeFields(ByteWriter writer) {
            settings.encode(writer);
        }
    }

    /**
     * Adds an operation unless one has its name, and adds part to a load unless it has that part.
     *
     * @param isEvictedByEnd false in the log entries of 0.4.0, whose operations leave the table in the order of their ids
     */
    record Start(
            OperationRecord.Definition definition, @Nullable LoadPart part, boolean isEvictedByEnd)
            implements OperationChange {
        public Start(OperationRecord.Definition definition, @Nullable LoadPart part) {
            this(definition, part, true);
        }

        static Start decode(ByteReader reader, int formatVersion) {
            return new Start(
                    OperationRecord.Definition.decode(reader),
                    reader.readBoolean() ? LoadPart.decode(reader, formatVersion) : null,
                    formatVersion != 1 && reader.readBoolean());
        }

        @Override
        public void encodeFields(ByteWriter writer) {
            definition.encode(writer);
            writer.writeBoolean(part != null);
            if (part != null) {
                part.encode(writer);
            }
            writer.writeBoolean(isEvictedByEnd);
        }
    }

    /**
     * States that every edge of a part is staged, and whether its bans are still to be written.
     *
     * @param recordsVersion false in the entries of 0.4.0, whose replay must give the same table as its checkpoints
     */
    record FinishPart(long id, PartEnd end, boolean recordsVersion) implements OperationChange {
        public FinishPart(long id, PartEnd end) {
            this(id, end, true);
        }

        static FinishPart decode(ByteReader reader, int formatVersion) {
            return new FinishPart(
                    reader.readVarint(),
                    PartEnd.decode(reader, formatVersion),
                    formatVersion != 1 && reader.readBoolean());
        }

        @Override
        public void encodeFields(ByteWriter writer) {
            end.encode(writer.writeVarint(id));
            writer.writeBoolean(recordsVersion);
        }
    }

    /**
     * Adds an operation that applies change at once, unless one has its name. If definition has a version, its sender has found
     * the nodes of change absent in that version, and it has no effect unless the root can prove that they still are.
     */
    record ChangeBlocks(OperationRecord.Definition definition, BlockChange change) implements OperationChange {
        static ChangeBlocks decode(ByteReader reader) {
            return new ChangeBlocks(OperationRecord.Definition.decode(reader), BlockChange.decode(reader));
        }

        @Override
        public void encodeFields(ByteWriter writer) {
            definition.encode(writer);
            change.encode(writer);
        }
    }

    /** Adds a removal with an encoded {@link RemovalDefinition}, unless one has its name. */
    @SuppressWarnings("ArrayRecordComponent") // No removal is compared or modified.
    record StartRemoval(OperationRecord.Definition definition, byte[] removal) implements OperationChange {
        static StartRemoval decode(ByteReader reader) {
            return new StartRemoval(OperationRecord.Definition.decode(reader), reader.readBytes());
        }

        @Override
        public void encodeFields(ByteWriter writer) {
            definition.encode(writer);
            writer.writeBytes(removal);
        }
    }

    /** Applies {@link RetentionState#withStandby}. The answer has the standbys' versions after it. */
    record RecordStandby(String clusterId, long version) implements OperationChange {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeString(clusterId).writeVarint(version);
        }
    }

    /** Ends an unfinished operation without effect. */
    record Fail(long id, String reason) implements OperationChange {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarint(id).writeString(reason);
        }
    }

    /** A change that has no effect unless its attempt is current. */
    sealed interface AttemptChange extends OperationChange {
        long id();

        int attemptNumber();
    }

    /** Names the coordinator of an attempt that has none. */
    record Assign(long id, int attemptNumber, int coordinatorId) implements AttemptChange {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarint(id).writeVarint(attemptNumber).writeVarint(coordinatorId);
        }
    }

    /** Binds an attempt to one process of its coordinator, so that a restarted server does not run it again. */
    record Claim(long id, int attemptNumber, int coordinatorId, long token) implements AttemptChange {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarint(id).writeVarint(attemptNumber).writeVarint(coordinatorId);
            writer.writeLong(token);
        }
    }

    /** Ends an attempt, so that the next can begin. */
    record Retry(long id, int attemptNumber, String reason) implements AttemptChange {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarint(id).writeVarint(attemptNumber).writeString(reason);
        }
    }

    /** Makes the operation DONE. */
    record Complete(long id, int attemptNumber, OperationResult result) implements AttemptChange {
        @Override
        public void encodeFields(ByteWriter writer) {
            result.encode(writer.writeVarint(id).writeVarint(attemptNumber));
        }
    }
}
