package io.stitchgraph.protocol.job;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** An exchange that writes the records of a range of indexes, and handles records one by one. */
public abstract class IndexExchange implements Exchange {
    private final int endIndex;
    private int nextIndex;

    protected IndexExchange(int startIndex, int endIndex) {
        this.endIndex = endIndex;
        nextIndex = startIndex;
    }

    protected abstract void writeRecords(int index, Outbox outbox);

    protected abstract void handleRecord(int senderId, ByteReader record, ByteWriter reply);

    /** Returns true to end the exchange early. Running it again continues with the next index. */
    protected boolean isPaused() {
        return false;
    }

    @Override
    public final boolean produceRecords(Outbox outbox) {
        for (int count = 0; count < SLICE_SIZE && nextIndex < endIndex && !isPaused(); count++) {
            writeRecords(nextIndex++, outbox);
        }
        return nextIndex < endIndex && !isPaused();
    }

    @Override
    public final void handleRecords(int senderId, ByteReader records, ByteWriter reply) {
        while (records.hasRemaining()) {
            handleRecord(senderId, records, reply);
        }
    }
}
