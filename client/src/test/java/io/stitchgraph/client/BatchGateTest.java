package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

    @Test
    void repeatsRefusedBatchOnlyIfAnotherHasSucceededMeanwhile() throws InterruptedException {
        var gate = new BatchLimiter(TimeUnit.SECONDS.toNanos(2));
        var refusal = new StitchgraphException(ErrorCode.RESOURCE_EXHAUSTED, "busy");
        List<CompletableFuture<Integer>> attempts = new ArrayList<>();
        assertThat(gate.sendBatch(() -> first)).isNotDone();
        CompletableFuture<Integer> refused = gate.sendBatch(() -> {
            attempts.add(new CompletableFuture<>());
            return attempts.get(attempts.size() - 1);
        });
        first.complete(1);

        Thread.sleep(500);
        attempts.get(0).completeExceptionally(new UnknownOutcomeException(refusal));
        assertThat(refused).isNotDone();

        Thread.sleep(500);
        attempts.get(1).completeExceptionally(refusal);
        assertThat(attempts).hasSize(2);
        assertThatThrownBy(refused::join).hasCauseInstanceOf(UnknownOutcomeException.class);
    }

    private CompletableFuture<Integer> sendSecondBatch(long timeoutNanos) {
        var gate = new BatchLimiter(timeoutNanos);
        assertThat(gate.sendBatch(() -> first)).isNotDone();
        return gate.sendBatch(() -> CompletableFuture.completedFuture(2));
    }
}
