package io.stitchgraph.testkit;

import java.time.Duration;

/**
 * What happens to each frame on every link.
 *
 * @param reorderProbability the share of frames that are delayed by up to maxReorderDelay, so that later ones pass
 */
public record NetworkConditions(
        Duration minLatency,
        Duration maxLatency,
        double lossProbability,
        double duplicationProbability,
        double reorderProbability,
        Duration maxReorderDelay) {
    /** In-order delivery with a one-way latency of 0.1 to 1 ms. */
    public static final NetworkConditions RELIABLE =
            new NetworkConditions(Duration.ofNanos(100_000), Duration.ofMillis(1), 0, 0, 0, Duration.ZERO);

    public NetworkConditions withLatency(Duration min, Duration max) {
        return new NetworkConditions(
                min, max, lossProbability, duplicationProbability, reorderProbability, maxReorderDelay);
    }

    public NetworkConditions withLoss(double probability) {
        return new NetworkConditions(
                minLatency, maxLatency, probability, duplicationProbability, reorderProbability, maxReorderDelay);
    }

    public NetworkConditions withDuplication(double probability) {
        return new NetworkConditions(
                minLatency, maxLatency, lossProbability, probability, reorderProbability, maxReorderDelay);
    }

    public NetworkConditions withReordering(double probability, Duration maxDelay) {
        return new NetworkConditions(
                minLatency, maxLatency, lossProbability, duplicationProbability, probability, maxDelay);
    }
}
