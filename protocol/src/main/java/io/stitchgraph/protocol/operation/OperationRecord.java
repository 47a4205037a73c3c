package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One row of the {@link OperationTable}. Immutable.
 *
 * @param id positive, below 2^53, and never used again in this cluster
 * @param parts those that have begun, by number
 * @param recoveryRevision the table's revision after the last recovery of the root during this operation, or 0. The
 *     root may have lost attempts, so only this and the number together identify one.
 * @param receipts those of the parts that were finished after a recovery, until the operation ends
 * @param result present exactly if state is DONE
 * @param error why it failed, or else why the last attempt ended; empty if none did
 * @param changeRevision the table's revision after the last change of this record, or 0 if 0.4.0 started the operation
 */
public record OperationRecord(
        long id,
        Definition definition,
        State state,
        Attempt attempt,
        List<LoadPart> parts,
        long recoveryRevision,
        LoadReceipts receipts,
        @Nullable OperationResult result,
        String error,
        long changeRevision) {
    /** An operation only moves forward through these. DONE and FAILED are final. */
    public enum State {
        /** Some part of a load is not finished, or has pending bans. */
        UPLOADING,
        /** Waits for a coordinator, or has one. */
        RUNNING,
        DONE,
        FAILED
    }

    /**
     * What the request that started an operation has fixed.
     *
     * @param name unique among the operations of one kind, so that a repeated request finds the operation
     * @param tag random, so that the public id of another cluster's operation matches none here. A removal's is a keyed hash of its request.
     * @param version the version that an audit reads, otherwise 0
     * @param partCount 0 unless this is a load
     */
    public record Definition(OperationKind kind, String name, int tag, long version, int partCount) {
        static Definition decode(ByteReader reader) {
            return new Definition(
                    OperationKind.values()[reader.readVarintBelow(OperationKind.values().length)],
                    reader.readString(),
                    reader.readInt(),
                    reader.readVarint(),
                    reader.readVarint32());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(kind.ordinal()).writeString(name).writeInt(tag);
            writer.writeVarint(version).writeVarint(partCount);
        }
    }

    /**
     * The current attempt. At most one job ever runs it, in the process whose token it has.
     *
     * @param number from 1
     * @param coordinatorId the server that is to run it, or NO_COORDINATOR
     * @param token drawn by the coordinator's process at its start, or UNCLAIMED
     */
    public record Attempt(int number, int coordinatorId, long token) {
        public static final int NO_COORDINATOR = -1;
        public static final long UNCLAIMED = 0;

        static Attempt createUnassigned(int number) {
            return new Attempt(number, NO_COORDINATOR, UNCLAIMED);
        }

        static Attempt decode(ByteReader reader) {
            return new Attempt(reader.readVarint32(), reader.readInt(), reader.readLong());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(number).writeInt(coordinatorId).writeLong(token);
        }
    }

    static OperationRecord decode(ByteReader reader, int formatVersion) {
        return new OperationRecord(
                reader.readVarint(),
                Definition.decode(reader),
                State.values()[reader.readVarintBelow(State.values().length)],
                Attempt.decode(reader),
                reader.readList(in -> LoadPart.decode(in, formatVersion)),
                reader.readVarint(),
                LoadReceipts.decode(reader),
                reader.readBoolean() ? OperationResult.decode(reader) : null,
                reader.readString(),
                formatVersion == 1 ? 0 : reader.readVarint());
    }

    public void encode(ByteWriter writer) {
        definition.encode(writer.writeVarint(id));
        attempt.encode(writer.writeVarint(state.ordinal()));
        receipts.encode(writer.writeList(parts, LoadPart::encode).writeVarint(recoveryRevision));
        writer.writeBoolean(result != null);
        if (result != null) {
            result.encode(writer);
        }
        writer.writeString(error).writeVarint(changeRevision);
    }

    public OperationKind getKind() {
        return definition.kind();
    }

    /** Returns the id that clients see. */
    public String formatPublicId() {
        return formatPublicId(id, definition.tag());
    }

    static String formatPublicId(long id, int tag) {
        return Long.toString(id, Character.MAX_RADIX) + "-" + Integer.toUnsignedString(tag, Character.MAX_RADIX);
    }

    /** Is meaningful only before the end. */
    public boolean hasCoordinator() {
        return attempt.coordinatorId() != Attempt.NO_COORDINATOR;
    }

    public boolean isEnded() {
        return state == State.DONE || state == State.FAILED;
    }

    public boolean areAllPartsFinished() {
        return parts.stream().filter(LoadPart::isFinished).count() == definition.partCount();
    }

    public @Nullable LoadPart findPart(int number) {
        return parts.stream().filter(part -> part.number() == number).findAny().orElse(null);
    }

    OperationRecord withAttempt(Attempt newAttempt, String newError) {
        return new OperationRecord(
                id, definition, state, newAttempt, parts, recoveryRevision, receipts, result, newError, changeRevision);
    }

    OperationRecord withRecovery(long revision) {
        return state == State.UPLOADING
                ? new OperationRecord(
                        id, definition, state, attempt, parts, revision, receipts, null, error, changeRevision)
                : new OperationRecord(
                        id,
                        definition,
                        state,
                        Attempt.createUnassigned(attempt.number() + 1),
                        parts,
                        revision,
                        receipts,
                        null,
                        "the root group has recovered from a restart of most of its machines",
                        changeRevision);
    }

    OperationRecord withReceipts(LoadReceipts newReceipts) {
        return new OperationRecord(
                id, definition, state, attempt, parts, recoveryRevision, newReceipts, result, error, changeRevision);
    }

    OperationRecord withPart(LoadPart part) {
        List<LoadPart> newParts = Stream.concat(
                        parts.stream().filter(other -> other.number() != part.number()), Stream.of(part))
                .sorted(Comparator.comparingInt(LoadPart::number))
                .toList();
        boolean isReady = newParts.stream()
                        .filter(other -> other.isFinished() && other.banState() != LoadPart.BanState.PENDING)
                        .count()
                == definition.partCount();
        return new OperationRecord(
                id,
                definition,
                isReady ? State.RUNNING : state,
                attempt,
                newParts,
                recoveryRevision,
                receipts,
                null,
                error,
                changeRevision);
    }

    OperationRecord withResult(OperationResult finalResult) {
        return new OperationRecord(
                id,
                definition,
                State.DONE,
                attempt,
                parts,
                recoveryRevision,
                LoadReceipts.EMPTY,
                finalResult,
                "",
                changeRevision);
    }

    /** Drops the findings about a version before oldestVersion, which are the only texts that name keys. */
    OperationRecord withoutKeys(long oldestVersion) {
        if (result != null && !result.findings().isEmpty() && result.version() < oldestVersion) {
            return withResult(new OperationResult(result.version(), result.counts(), List.of()));
        }
        return this;
    }

    OperationRecord withChangeRevision(long revision) {
        return changeRevision == 0
                ? this
                : new OperationRecord(
                        id, definition, state, attempt, parts, recoveryRevision, receipts, result, error, revision);
    }

    OperationRecord withFailure(String reason) {
        boolean mayHaveBans =
                areAllPartsFinished() && parts.stream().anyMatch(part -> part.banState() != LoadPart.BanState.NONE);
        String newError = reason + (mayHaveBans ? "; the bans that its loaders have written stay in effect" : "");
        return new OperationRecord(
                id,
                definition,
                State.FAILED,
                attempt,
                parts,
                recoveryRevision,
                LoadReceipts.EMPTY,
                null,
                newError,
                changeRevision);
    }
}
