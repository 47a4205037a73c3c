package io.stitchgraph.http.admission;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.Future;

/**
 * Follows the record boundaries in a connection's encrypted input, to estimate the native memory that the TLS library holds
 * for an unfinished record or handshake. Owned by the HTTP thread.
 */
final class TlsInput {
    /** A record's header ends with the length of its payload, in two bytes. */
    private static final int HEADER_BYTES = 5;

    private static final int LENGTH_MASK = 0xffff;
    /** The input is held once as it arrived, and once more in the library's buffer. */
    private static final int COPY_COUNT = 2;

    private final Future<?> handshake;
    private int recordOffset;
    private int payloadBytes;
    private long recordCount;
    private long completeRecordBytes;

    TlsInput(Future<?> handshake) {
        this.handshake = handshake;
    }

    /** Does not move the reader index of input. */
    void scanInput(ByteBuf input) {
        for (int index = input.readerIndex(); index < input.writerIndex(); ) {
            if (recordOffset < HEADER_BYTES) {
                payloadBytes = (payloadBytes << Byte.SIZE | input.getUnsignedByte(index++)) & LENGTH_MASK;
                recordOffset++;
            } else {
                int byteCount = Math.min(input.writerIndex() - index, HEADER_BYTES + payloadBytes - recordOffset);
                index += byteCount;
                recordOffset += byteCount;
            }
            if (recordOffset == HEADER_BYTES + payloadBytes) {
                completeRecordBytes += recordOffset;
                recordCount++;
                recordOffset = 0;
            }
        }
    }

    /** Returns the number of complete records, or 0 during the handshake, whose records free no memory. */
    long getProgressCount() {
        return handshake.isDone() ? recordCount : 0;
    }

    /** The library allocates a record's declared length once it has the header. */
    long estimateBufferedBytes() {
        long recordBytes = recordOffset < HEADER_BYTES ? recordOffset : HEADER_BYTES + payloadBytes;
        return COPY_COUNT * (recordBytes + (handshake.isDone() ? 0 : completeRecordBytes));
    }
}
