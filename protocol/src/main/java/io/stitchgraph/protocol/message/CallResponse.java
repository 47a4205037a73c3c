package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** The answer to a {@link CallRequest}. The meaning of value and payload depends on status and the operation. */
public record CallResponse(long callId, Status status, long value, Bytes payload) implements Message {
    /** How an attempt ended. */
    public enum Status {
        OK,
        /** value is the believed leader, or -1. */
        NOT_LEADER,
        /** The replica is absent, unverified, behind, or without a majority. Another one may answer. */
        NOT_SERVING,
        /** The replica has this call already, and is still working on it. */
        IN_PROGRESS,
        /** The write had no effect and must be resolved again, at version value or later. */
        RESOLVE_AGAIN,
        /** The leader cannot tell whether an earlier attempt of a ban write took effect. */
        OUTCOME_UNKNOWN,
        OVERLOADED,
        ROOT_UNAVAILABLE,
        /** payload is a message for the client. */
        INVALID,
        /** The leader lacks the call that a probe named, and needs its edges. value is the probe's number. */
        UNKNOWN_CALL,
        /** The read waits for edges, which the group whose id is value has held up for a while. */
        AWAITING_GROUP,
        /** The write had no effect, because the outbox for the shard whose id is value is full. */
        OUTBOX_FULL,
        /** Retention has deleted the version of the read on this replica. */
        VERSION_EXPIRED,
        /** The state of imports refuses the write. payload is a message for the client. */
        FAILED_PRECONDITION
    }

    /** Returns the answer to a write. latestVersion is where an expired one is resolved again. */
    public static CallResponse createForAssignment(long callId, VersionAssignment assignment, long latestVersion) {
        return assignment.version() == VersionAssignment.EXPIRED
                ? new CallResponse(callId, Status.RESOLVE_AGAIN, latestVersion, Bytes.EMPTY)
                : new CallResponse(callId, Status.OK, assignment.version(), Bytes.EMPTY);
    }

    static CallResponse decode(ByteReader reader) {
        return new CallResponse(
                reader.readLong(),
                Status.values()[reader.readVarintBelow(Status.values().length)],
                reader.readVarint(),
                Bytes.decode(reader));
    }

    @Override
    public boolean canWait() {
        return true;
    }

    @Override
    public void encode(ByteWriter writer) {
        payload.encode(writer.writeLong(callId).writeVarint(status.ordinal()).writeVarint(value));
    }
}
