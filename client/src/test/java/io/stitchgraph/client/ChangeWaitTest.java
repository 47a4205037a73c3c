package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangeWaitTest {
    private static final String EMPTY_PAGE =
            "{\"events\":[],\"resolvedVersion\":7,\"latestVersion\":7,\"nextCursor\":\"a\"}";

    @Test
    void repeatsFailedReadWithoutWait() throws Exception {
        try (var server = new StubServer(StubServer.respondInOrder(
                        StubServer.respondWithError(503, "stopping"), StubServer.respondWith(200, EMPTY_PAGE)));
                var client = new StitchgraphClient(new ClientOptions(List.of(server.getUrl())).setHttpOnly(true))) {
            client.readChanges(7, 10, Duration.ofSeconds(30));

            assertThat(server.requests.get(0).target()).contains("waitMillis=30000");
            assertThat(server.requests.get(1).target()).contains("waitMillis=0");
        }
    }

    @Test
    void addsWaitToLongestTimeoutWithoutOverflow() {
        assertThat(new CallSettings(Long.MAX_VALUE - 1, 1, "", null)
                        .withWait(Duration.ofSeconds(1))
                        .timeoutNanos())
                .isEqualTo(Long.MAX_VALUE);
    }
}
