package io.stitchgraph.protocol.job.model;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * Why a job has ended without its result.
 *
 * @param serverId the server that the next attempt should avoid
 */
public record JobFailure(Cause cause, int serverId, String message) {
    public enum Cause {
        /** A server, a link or a replica failed. Another attempt may succeed. */
        UNAVAILABLE,
        /** The job does not fit the server's memory or disk. */
        CAPACITY,
        /** A program threw an unexpected exception. */
        INTERNAL
    }

    public static JobFailure decode(ByteReader reader) {
        return new JobFailure(
                Cause.values()[reader.readVarintBelow(Cause.values().length)],
                reader.readVarint32(),
                reader.readString());
    }

    public void encode(ByteWriter writer) {
        writer.writeByte(cause.ordinal()).writeVarint(serverId).writeString(message);
    }
}
