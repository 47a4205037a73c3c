package io.stitchgraph.protocol.message;

import io.stitchgraph.core.BanNote;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import java.util.OptionalLong;

/**
 * One attempt of a ban request on one shard, for the shard's leader. The response is OK with the version, or
 * RESOLVE_AGAIN: with a {@link Refusal} as its payload, or without a payload if the attempt expired.
 *
 * @param writeId the same in all attempts, of which at most one takes effect
 * @param requestHash the same in all copies that a client sent of the request, or {@link #NO_REQUEST_HASH}
 * @param firstResolvedVersion a version older than any at which an attempt can have taken effect
 * @param resolvedVersion the oldest version at which a fact in targets was read
 * @param removalVersion at least the version of each removal up to resolvedVersion
 * @param clearsNote whether any other note, even an empty one, replaces that of a banned node, as the bans of an increment need
 * @param ticket that of the last refusal, or {@link #NO_TICKET}
 */
public record BanGroupRequest(
        long writeId,
        long requestHash,
        long firstResolvedVersion,
        long resolvedVersion,
        long removalVersion,
        boolean banned,
        OptionalLong basedOnVersion,
        BanNote note,
        boolean clearsNote,
        long ticket,
        List<Target> targets)
        implements GroupRequest {
    public static final long NO_TICKET = 0;
    public static final long NO_REQUEST_HASH = 0;

    /** A key, and the {@code GraphChanges} record that the leader logs if the node's state has to flip. */
    public record Target(byte[] key, byte[] change) {}

    /**
     * Why an attempt has no effect.
     *
     * @param ticket identifies the position in the leader's queue that the next attempt takes, or is {@link #NO_TICKET}
     * @param skippedIndexes the targets that the next attempt must omit
     */
    public record Refusal(long ticket, List<Integer> skippedIndexes) {
        public static Refusal decode(Bytes payload) {
            ByteReader reader = payload.openReader();
            return new Refusal(reader.readLong(), MessageCodec.decodeIds(reader));
        }

        public void sendTo(Caller caller) {
            var writer = new ByteWriter().writeLong(ticket);
            MessageCodec.encodeIds(skippedIndexes, writer);
            caller.messenger()
                    .send(
                            caller.serverId(),
                            new CallResponse(
                                    caller.callId(), CallResponse.Status.RESOLVE_AGAIN, 0, Bytes.wrap(writer)));
        }
    }

    static BanGroupRequest decode(ByteReader reader) {
        return new BanGroupRequest(
                reader.readLong(),
                reader.readLong(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readBoolean() ? OptionalLong.of(reader.readVarint()) : OptionalLong.empty(),
                BanNote.decode(reader),
                reader.readBoolean(),
                reader.readLong(),
                reader.readList(in -> new Target(in.readBytes(), in.readBytes())));
    }

    @Override
    public void encode(ByteWriter writer) {
        writer.writeLong(writeId)
                .writeLong(requestHash)
                .writeVarint(firstResolvedVersion)
                .writeVarint(resolvedVersion)
                .writeVarint(removalVersion);
        writer.writeBoolean(banned).writeBoolean(basedOnVersion.isPresent());
        basedOnVersion.ifPresent(writer::writeVarint);
        note.encode(writer);
        writer.writeBoolean(clearsNote)
                .writeLong(ticket)
                .writeList(
                        targets, (target, out) -> out.writeBytes(target.key()).writeBytes(target.change()));
    }
}
