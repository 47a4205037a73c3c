package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteWriter;

/** The gateway call that a replica answers. */
public record Caller(Messenger messenger, int serverId, long callId) {
    public void sendResult(long value, Bytes payload) {
        messenger.send(serverId, new CallResponse(callId, CallResponse.Status.OK, value, payload));
    }

    public void sendStatus(CallResponse.Status status, long value) {
        messenger.send(serverId, new CallResponse(callId, status, value, Bytes.EMPTY));
    }

    public void sendInvalid(String message) {
        sendRefusal(CallResponse.Status.INVALID, message);
    }

    public void sendRefusal(CallResponse.Status status, String message) {
        Bytes payload = Bytes.wrap(new ByteWriter().writeString(message));
        messenger.send(serverId, new CallResponse(callId, status, 0, payload));
    }
}
