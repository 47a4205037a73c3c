package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * One loader's share of a bulk load.
 *
 * @param number from 1 to the load's partCount
 * @param inputId identifies the input, so that no other input can resume this part or pass for it
 * @param byteCount the loader's estimate of the part's encoded edges, or 0
 * @param nodeCount the loader's lower estimate of the whole load's nodes, or 0
 * @param edgeCount the edges that the loader has sent, once isFinished
 */
public record LoadPart(int number, long inputId, long byteCount, long nodeCount, boolean isFinished, long edgeCount) {
    public static final int MAX_COUNT = 1024;

    public static LoadPart createUnfinished(int number, long inputId, long byteCount, long nodeCount) {
        return new LoadPart(number, inputId, byteCount, nodeCount, false, 0);
    }

    static LoadPart decode(ByteReader reader) {
        return new LoadPart(
                reader.readVarint32(),
                reader.readLong(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(number).writeLong(inputId).writeVarint(byteCount).writeVarint(nodeCount);
        writer.writeBoolean(isFinished).writeVarint(edgeCount);
    }

    LoadPart withFinish(long finalEdgeCount) {
        return new LoadPart(number, inputId, byteCount, nodeCount, true, finalEdgeCount);
    }
}
