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
 * @param digest the loader's hash of the part's content, once isFinished, or NO_DIGEST
 * @param finishVersion the root's version at the part's first end, on which its unbans are based; 0 if 0.4.0 logged that end
 */
public record LoadPart(
        int number,
        long inputId,
        long byteCount,
        long nodeCount,
        boolean isFinished,
        long edgeCount,
        long digest,
        BanState banState,
        long finishVersion) {
    public static final int MAX_COUNT = 1024;
    public static final long NO_DIGEST = 0;

    /** The loader writes a part's bans as ordinary requests. The labeling starts when no part is PENDING. */
    public enum BanState {
        NONE,
        PENDING,
        WRITTEN
    }

    public static LoadPart createUnfinished(int number, long inputId, long byteCount, long nodeCount) {
        return new LoadPart(number, inputId, byteCount, nodeCount, false, 0, NO_DIGEST, BanState.NONE, 0);
    }

    /** formatVersion is that of {@link OperationTable}. */
    static LoadPart decode(ByteReader reader, int formatVersion) {
        return new LoadPart(
                reader.readVarint32(),
                reader.readLong(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readVarint(),
                formatVersion == 1 ? NO_DIGEST : reader.readVarint(),
                formatVersion == 1
                        ? BanState.NONE
                        : BanState.values()[reader.readVarintBelow(BanState.values().length)],
                formatVersion == 1 ? 0 : reader.readVarint());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(number).writeLong(inputId).writeVarint(byteCount).writeVarint(nodeCount);
        writer.writeBoolean(isFinished).writeVarint(edgeCount).writeVarint(digest);
        writer.writeVarint(banState.ordinal()).writeVarint(finishVersion);
    }

    /** Returns whether this finished part is known to have other content than end describes. */
    public boolean differsFrom(PartEnd end) {
        return digest != NO_DIGEST && digest != end.digest();
    }

    LoadPart withFinish(PartEnd end, long version) {
        BanState newState = end.hasPendingBans() ? BanState.PENDING : BanState.NONE;
        return new LoadPart(
                number, inputId, byteCount, nodeCount, true, end.edgeCount(), end.digest(), newState, version);
    }

    LoadPart withWrittenBans() {
        return new LoadPart(
                number, inputId, byteCount, nodeCount, true, edgeCount, digest, BanState.WRITTEN, finishVersion);
    }
}
