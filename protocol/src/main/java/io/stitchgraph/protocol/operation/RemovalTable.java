package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.storage.edge.RemovalRule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's replicated state about removals, and about the retention that deletes what they hide. Immutable.
 *
 * @param lastVersion the version of the last removal, or 0
 * @param pending the unfinished removals, oldest first
 * @param ended the last removals that have ended, oldest first. The table of operations forgets them much sooner, because every
 * server copies it, and one switch can end many.
 */
public record RemovalTable(
        long lastVersion, List<Pending> pending, List<OperationRecord> ended, RetentionState retention) {
    public static final RemovalTable EMPTY = new RemovalTable(0, List.of(), List.of(), RetentionState.NONE);

    private static final int MAX_ENDED_COUNT = 5000;

    /** Bounds what one switch adds to each log, unless a single removal is larger. */
    private static final int MAX_SHARED_BYTES = 256 << 10;

    /** Every root replica has the pending definitions on its heap. The largest has about 6 MiB. */
    public static final int MAX_PENDING_BYTES = 16 << 20;

    /** An unfinished removal. requestVersion is the root's version when it logged the request. */
    @SuppressWarnings("ArrayRecordComponent") // No definition is compared or modified.
    public record Pending(long operationId, long requestVersion, byte[] encodedDefinition) {
        public static Pending decode(ByteReader reader) {
            return new Pending(reader.readVarint(), reader.readVarint(), reader.readBytes());
        }

        public void encode(ByteWriter writer) {
            writer.writeVarint(operationId).writeVarint(requestVersion).writeBytes(encodedDefinition);
        }

        public RemovalDefinition decodeDefinition() {
            return RemovalDefinition.decode(new ByteReader(encodedDefinition));
        }
    }

    public static RemovalTable decode(ByteReader reader) {
        return new RemovalTable(
                reader.readVarint(),
                reader.readList(Pending::decode),
                reader.readList(in -> OperationRecord.decode(in, OperationTable.FORMAT_VERSION)),
                RetentionState.decode(reader));
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(lastVersion).writeList(pending, Pending::encode).writeList(ended, OperationRecord::encode);
        retention.encode(writer);
    }

    public RemovalTable withLastVersion(long version) {
        return new RemovalTable(version, pending, ended, retention);
    }

    public RemovalTable withRetention(RetentionState newRetention) {
        return new RemovalTable(lastVersion, pending, ended, newRetention);
    }

    public boolean hasUnfinishedExpiry() {
        for (Pending removal : pending) {
            if (RemovalRule.isExpiry(removal.encodedDefinition())) {
                return true;
            }
        }
        return false;
    }

    public boolean hasCapacity(byte[] encodedDefinition) {
        return pending.stream()
                                .mapToInt(removal -> removal.encodedDefinition().length)
                                .sum()
                        + encodedDefinition.length
                <= MAX_PENDING_BYTES;
    }

    public RemovalTable withPending(Pending removal) {
        return new RemovalTable(
                lastVersion, Stream.concat(pending.stream(), Stream.of(removal)).toList(), ended, retention);
    }

    /** Replaces the definitions of the removals that have ended in operations by their records. */
    public RemovalTable retainUnfinished(OperationTable operations) {
        Predicate<Pending> isUnfinished =
                removal -> operations.getFate(removal.operationId()) == OperationTable.Fate.UNDECIDED;
        if (pending.stream().allMatch(isUnfinished)) {
            return this;
        }
        List<OperationRecord> records = new ArrayList<>(ended);
        pending.stream()
                .filter(isUnfinished.negate())
                .flatMap(removal -> Stream.ofNullable(operations.findRecord(removal.operationId())))
                .forEach(records::add);
        return new RemovalTable(
                lastVersion,
                pending.stream().filter(isUnfinished).toList(),
                List.copyOf(records.subList(Math.max(0, records.size() - MAX_ENDED_COUNT), records.size())),
                retention);
    }

    /** Returns the ended removal that request concerns, or null. */
    public @Nullable OperationRecord findEnded(OperationRequest request) {
        Predicate<OperationRecord> isMatch = switch (request) {
            case OperationChange.StartRemoval start ->
                record -> record.definition().name().equals(start.definition().name());
            case OperationChange.Fail fail -> record -> record.id() == fail.id();
            case OperationRequest.ReadStatuses read ->
                record -> record.formatPublicId().equals(read.publicId());
            default -> _ -> false;
        };
        return ended.stream().filter(isMatch).findAny().orElse(null);
    }

    /** Returns the removal with operationId and then the candidates for sharing its switch, or nothing if it is not pending. */
    public List<Pending> selectCandidates(long operationId) {
        List<Pending> candidates = new ArrayList<>(pending.stream()
                .filter(removal -> removal.operationId() == operationId)
                .toList());
        if (candidates.isEmpty()) {
            return candidates;
        }
        int byteCount = candidates.getFirst().encodedDefinition().length;
        for (Pending removal : pending) {
            if (removal.operationId() != operationId
                    && byteCount + removal.encodedDefinition().length <= MAX_SHARED_BYTES) {
                byteCount += removal.encodedDefinition().length;
                candidates.add(removal);
            }
        }
        return candidates;
    }
}
