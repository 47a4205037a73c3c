package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** One attempt of a gateway's call. Every attempt has the same callId, and each operation is idempotent. */
public record CallRequest(long callId, int groupId, GroupRequest groupRequest) implements Message {
    static CallRequest decode(ByteReader reader) {
        return new CallRequest(
                reader.readLong(), reader.readVarint32(), MessageCodec.decode(reader, GroupRequest.class));
    }

    @Override
    public boolean canWait() {
        return true;
    }

    @Override
    public void encode(ByteWriter writer) {
        MessageCodec.encode(groupRequest, writer.writeLong(callId).writeVarint(groupId));
    }
}
