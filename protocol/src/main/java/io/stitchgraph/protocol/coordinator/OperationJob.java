package io.stitchgraph.protocol.coordinator;

import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationResult;

/**
 * One attempt of an operation, on its coordinator. An attempt's job starts at most once in the whole cluster, and the
 * root assigns one operation at a time. A job that has lost its attempt may run on until its server hears of that, so
 * whatever it makes durable must name the attempt. All calls are on the event loop.
 */
public interface OperationJob {
    /** Stops all work. Called exactly once: after the job has ended itself, or when its attempt is no longer current. */
    void close();

    /** Starts the jobs of one {@code OperationKind}. */
    interface Factory {
        OperationJob startJob(OperationRecord record, Listener listener);
    }

    /** The first call of complete, retry or fail ends the job. Later calls are ignored. */
    interface Listener {
        /**
         * Cheap; call it as often as is convenient.
         *
         * @param phase a few lowercase words for the user, such as "resolving keys"
         * @param fraction from 0 to 1 over the whole attempt, roughly linear in time
         */
        void reportProgress(String phase, double fraction);

        /** Makes the operation DONE. A job that changes the graph does not call this: its switch does the same. */
        void complete(OperationResult result);

        /** Gives up this attempt. The next one starts after a pause, possibly on another server. */
        void retry(String reason);

        /** Fails the operation for good, unless it is done. */
        void fail(String reason);
    }
}
