package io.stitchgraph.protocol.job;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * One all-to-all step. Each record is handled exactly once, in no particular order, before the step ends on any worker.
 * Calls of its methods interleave on the worker's thread.
 */
public interface Exchange {
    /** The number of input items for one call of {@link #produceRecords}. */
    int SLICE_SIZE = 1024;

    /** Returns false while {@link #produceRecords} must wait for a call of {@link Worker#resumeExchange}. */
    default boolean hasInput() {
        return true;
    }

    /** Adds the records of about {@link #SLICE_SIZE} items. Returns false once there are no more. */
    boolean produceRecords(Outbox outbox);

    /** Consumes a block of whole records from one worker, and may write a reply to the block. */
    void handleRecords(int senderId, ByteReader records, ByteWriter reply);

    /** Consumes the reply to a block that has requests. tags holds their tags, in the order of the records. */
    default void handleReply(IntList tags, ByteReader reply) {}
}
