package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
    private final List<CompletableFuture<Integer>> responses = new ArrayList<>();

    @Test
    void startsQueuedRequestAfterEachSuccess() {
        List<CompletableFuture<Integer>> results = sendRequests(2, 5);
        for (int index = 0; index < 5; index++) {
            assertThat(responses).hasSize(Math.min(index + 2, 5));
            assertThat(results.get(index)).isNotDone();
            responses.get(index).complete(index);
            assertThat(results.get(index)).isCompletedWithValue(index);
        }
    }

    @Test
    void failsQueuedRequestsWithoutSendingThem() {
        List<CompletableFuture<Integer>> results = sendRequests(1, 50_000);
        responses.get(0).completeExceptionally(new IllegalStateException("refused"));

        assertThat(responses).hasSize(1);
        assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private List<CompletableFuture<Integer>> sendRequests(int windowSize, int requestCount) {
        var window = new RequestWindow(windowSize);
        return Stream.generate(() -> window.sendRequest(() -> {
                    var response = new CompletableFuture<Integer>();
                    responses.add(response);
                    return response;
                }))
                .limit(requestCount)
                .toList();
    }
}
