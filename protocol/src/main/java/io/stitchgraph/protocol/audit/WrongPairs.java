package io.stitchgraph.protocol.audit;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.Exchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.operation.OperationResult;
import io.stitchgraph.protocol.restitch.Vertices;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Pairs of nodes whose labels contradict the edges. The exchange fetches the keys that describe the first of them. */
final class WrongPairs implements Exchange {
    private record WrongPair(int keyIndex, long otherVertex, boolean isConnected) {}

    private final IntFunction<String> getKey;
    private final Mismatches mismatches;
    private final List<WrongPair> pairs = new ArrayList<>();

    WrongPairs(IntFunction<String> getKey, Mismatches mismatches) {
        this.getKey = getKey;
        this.mismatches = mismatches;
    }

    /** Adds a local node and any other. isConnected is what the edges say. */
    void addPair(int keyIndex, long otherVertex, boolean isConnected) {
        if (pairs.size() < OperationResult.MAX_FINDING_COUNT) {
            pairs.add(new WrongPair(keyIndex, otherVertex, isConnected));
        } else {
            mismatches.addUndescribedMismatch();
        }
    }

    @Override
    public boolean produceRecords(Outbox outbox) {
        for (int index = 0; index < pairs.size(); index++) {
            long vertex = pairs.get(index).otherVertex();
            outbox.beginRequest(Vertices.getOwner(vertex), index).writeInt(Vertices.getIndex(vertex));
        }
        return false;
    }

    @Override
    public void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
        while (records.hasRemaining()) {
            reply.writeString(getKey.apply(records.readInt()));
        }
    }

    @Override
    public void handleReply(IntList tags, ByteReader reply) {
        tags.forEach((int index) -> {
            WrongPair pair = pairs.get(index);
            mismatches.addMismatch("wrong label: \"%s\" and \"%s\" are %s"
                    .formatted(
                            getKey.apply(pair.keyIndex()),
                            reply.readString(),
                            pair.isConnected()
                                    ? "connected, but have different component ids"
                                    : "not connected, but have the same component id"));
        });
    }
}
