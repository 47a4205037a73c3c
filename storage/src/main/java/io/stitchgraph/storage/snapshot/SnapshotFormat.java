package io.stitchgraph.storage.snapshot;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.storage.file.Checksums;
import io.stitchgraph.storage.file.ReadBuffer;

/**
 * The layout of a label snapshot: an image of a label index, and the state of the delta history that it was built from.
 *
 * <pre>
 * file   = header frame(FIELDS) (frame(PAGES) | frame(UNDO))* frame(HISTORY) historyPosition:long
 * header = formatVersion:int imageFormatVersion:int nonce:long checksum
 * frame  = kind:byte payloadBytes:int payload checksum
 * </pre>
 *
 * The PAGES frames are the concatenated pages of the image. Each checksum is bound to the cluster and the shard, and that of
 * a frame also to its position and to the nonce, so that parts of two snapshots cannot be mixed. A snapshot is only a
 * cache of the history, so one of an unknown format version is discarded like a damaged one. In format version 1, the
 * HISTORY frame has no {@code ChecksumIndex}.
 *
 * @param key the sum of the binding and the nonce
 */
record SnapshotFormat(long key) {
    static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES + Checksums.BYTES;

    private static final int FORMAT_VERSION = 2;
    private static final int FRAME_HEADER_BYTES = 1 + Integer.BYTES;

    /** Keeps a damaged length from exhausting the heap. */
    private static final int MAX_PAYLOAD_BYTES = 64 << 20;

    /** The content of a frame. The ordinals are stored. */
    enum Kind {
        FIELDS,
        PAGES,
        UNDO,
        HISTORY
    }

    /** payload is valid until the next read of its buffer. */
    record Frame(Kind kind, ByteReader payload, long endPosition) {}

    /** output must be empty. */
    static SnapshotFormat writeHeader(ByteWriter output, long binding, long nonce) {
        output.writeInt(FORMAT_VERSION)
                .writeInt(LabelIndex.IMAGE_FORMAT_VERSION)
                .writeLong(nonce);
        Checksums.appendChecksum(output, 0, binding);
        return new SnapshotFormat(binding + nonce);
    }

    static SnapshotFormat readHeader(ReadBuffer buffer, long binding) {
        ByteReader header = Checksums.verifyChecksum(buffer.readRange(0, HEADER_BYTES), binding);
        int formatVersion = header.readInt();
        int imageFormatVersion = header.readInt();
        if (formatVersion < 1
                || formatVersion > FORMAT_VERSION
                || imageFormatVersion < 1
                || imageFormatVersion > LabelIndex.IMAGE_FORMAT_VERSION) {
            throw new CorruptDataException("formatVersion=%d and imageFormatVersion=%d, expected 1 to %d and 1 to %d"
                    .formatted(formatVersion, imageFormatVersion, FORMAT_VERSION, LabelIndex.IMAGE_FORMAT_VERSION));
        }
        return new SnapshotFormat(binding + header.readLong());
    }

    /** Appends a frame to output, whose first byte is at outputPosition in the file. */
    void writeFrame(ByteWriter output, long outputPosition, Kind kind, ByteWriter payload) {
        int start = output.getLength();
        output.writeByte(kind.ordinal()).writeInt(payload.getLength());
        output.writeRaw(payload.getArray(), 0, payload.getLength());
        Checksums.appendChecksum(output, start, outputPosition + start + key);
    }

    Frame readFrame(ReadBuffer buffer, long position) {
        if (position < HEADER_BYTES) {
            throw new CorruptDataException("position=" + position + " precedes the first frame");
        }
        int payloadBytes = buffer.readRange(position + 1, Integer.BYTES).readInt();
        if (payloadBytes < 0 || payloadBytes > MAX_PAYLOAD_BYTES) {
            throw new CorruptDataException(
                    "the frame at position=%d has payloadBytes=%d".formatted(position, payloadBytes));
        }
        int frameBytes = FRAME_HEADER_BYTES + payloadBytes + Checksums.BYTES;
        ByteReader frame = Checksums.verifyChecksum(buffer.readRange(position, frameBytes), position + key);
        Kind kind = Kind.values()[frame.readVarintBelow(Kind.values().length)];
        frame.readInt();
        return new Frame(kind, frame, position + frameBytes);
    }
}
