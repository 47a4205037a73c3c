package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchGateTest {
    private final CompletableFuture<Integer> first = new CompletableFuture<>();

    @Test
    void startsBatchBesideTimelyOne() {
        assertThat(sendSecondBatch(Long.MAX_VALUE)).isCompletedWithValue(2);
    }

    @Test
    void startsBatchOnlyAfterOverdueOneHasSucceeded() {
        CompletableFuture<Integer> second = sendSecondBatch(0);
        assertThat(second).isNotDone();
        first.complete(1);
        assertThat(second).isCompletedWithValue(2);
    }

    @Test
    void startsBatchAfterOverdueOneHasFailed() {
        CompletableFuture<Integer> second = sendSecondBatch(0);
        first.completeExceptionally(new IllegalStateException("refused"));
        assertThat(second).isCompletedWithValue(2);
    }

    private CompletableFuture<Integer> sendSecondBatch(long timeoutNanos) {
        var gate = new BatchLimiter(timeoutNanos);
        assertThat(gate.sendBatch(() -> first)).isNotDone();
        return gate.sendBatch(() -> CompletableFuture.completedFuture(2));
    }
}
