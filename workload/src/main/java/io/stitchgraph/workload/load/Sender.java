package io.stitchgraph.workload.load;

import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.check.WrongAnswerException;
import org.jspecify.annotations.Nullable;

/** Sends a bounded number of concurrent requests in one protocol. Owned by one event loop, which also gets the results. */
interface Sender {
    /** One transmission of a request. destination names the server, or the client that chose one. */
    record Attempt(Request request, Snapshot snapshot, Object destination) {}

    /** Decodes a successful response. It is valid only during the listener's call. */
    interface AnswerDecoder {
        Answer decodeAnswer() throws WrongAnswerException;
    }

    /** Receives exactly one call for each attempt. */
    interface Listener {
        /** arrivalNanos is a value of System.nanoTime. */
        void handleAnswer(Attempt attempt, AnswerDecoder decoder, long arrivalNanos);

        /** The attempt is a miss, and another one may succeed. */
        void handleFailure(Attempt attempt, String cause);

        /** The request is invalid or unauthorized, which ends the run. */
        void handleRejection(String message);
    }

    boolean hasCapacity();

    /** Requires hasCapacity. */
    void send(Request request, Snapshot snapshot);

    /** Called every few milliseconds. */
    default void maintain() {}

    default boolean isConnecting() {
        return false;
    }

    default @Nullable String getLastConnectError() {
        return null;
    }
}
