package io.stitchgraph.client;

/**
 * Observes calls, for metrics and tracing. Its methods must be thread-safe and must not block. What they throw is logged
 * and does not affect the call. Probes and the reads of warmUp are not reported.
 */
public interface CallListener {
    /** Runs on the thread that starts the call, so it can read that thread's trace context. */
    default void onStart(String operation, String requestId) {}

    /** Runs once for each call, before its result is delivered, usually on an I/O thread. */
    void onEnd(CallReport report);
}
