package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A loader's statement that every batch of its part was acknowledged.
 *
 * @param receipts those of all batches; if null, a recovery of the root during the upload fails the load
 * @param digest see {@link LoadPart}
 * @param hasPendingBans holds the labeling back until the same end arrives with false
 */
public record PartEnd(
        int partNumber, long edgeCount, @Nullable LoadReceipts receipts, long digest, boolean hasPendingBans) {
    /** Creates the end of a part without a digest and without bans. */
    public PartEnd(int partNumber, long edgeCount, @Nullable LoadReceipts receipts) {
        this(partNumber, edgeCount, receipts, LoadPart.NO_DIGEST, false);
    }

    /** formatVersion is that of {@link OperationTable}. */
    static PartEnd decode(ByteReader reader, int formatVersion) {
        return new PartEnd(
                reader.readVarint32(),
                reader.readVarint(),
                reader.readBoolean() ? LoadReceipts.decode(reader) : null,
                formatVersion == 1 ? LoadPart.NO_DIGEST : reader.readVarint(),
                formatVersion != 1 && reader.readBoolean());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(partNumber).writeVarint(edgeCount).writeBoolean(receipts != null);
        if (receipts != null) {
            receipts.encode(writer);
        }
        writer.writeVarint(digest).writeBoolean(hasPendingBans);
    }
}
