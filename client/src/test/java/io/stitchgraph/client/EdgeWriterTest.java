package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EdgeWriterTest {
    private final List<List<Edge>> batches = new CopyOnWriteArrayList<>();
    private final List<CompletableFuture<Long>> responses = new CopyOnWriteArrayList<>();
    private final EdgeWriter writer = new EdgeWriter(
            edges -> sendBatch(edges).thenApply(version -> new EdgeWriteResult(List.of(), version, List.of())), 3, 2);

    private CompletableFuture<Long> sendBatch(List<Edge> edges) {
        CompletableFuture<Long> response = new CompletableFuture<>();
        batches.add(edges);
        responses.add(response);
        return response;
    }

    private void writeEdges(int edgeCount) {
        for (int index = 0; index < edgeCount; index++) {
            writer.write(new Edge("a", "b" + index));
        }
    }

    @Test
    void sendsAtOnceWhenIdleAndBatchesWhileBusy() {
        writeEdges(3);
        assertThat(batches).extracting(List::size).containsExactly(1);
        responses.get(0).complete(4L);
        assertThat(batches).extracting(List::size).containsExactly(1, 2);
        responses.get(1).complete(5L);
        assertThat(writer.flush()).isEqualTo(5);
    }

    @Test
    void blocksProducerUntilRequestSlotIsFree() throws InterruptedException {
        Thread producer = new Thread(() -> writeEdges(8));
        producer.start();
        StubServer.waitUntil(() -> producer.getState() == Thread.State.WAITING);
        assertThat(batches).extracting(List::size).containsExactly(1, 3);
        responses.get(1).complete(1L);
        producer.join();
        assertThat(batches).extracting(List::size).containsExactly(1, 3, 3);
    }

    @Test
    void countsOnlyAcknowledgedPrefix() {
        writeEdges(4);
        responses.get(1).complete(9L);
        assertThat(writer.getAcknowledgedCount()).isZero();
        responses.get(0).complete(8L);
        assertThat(writer.getAcknowledgedCount()).isEqualTo(4);
        assertThat(writer.flush()).isEqualTo(9);
    }

    @Test
    void reportsUnknownOutcomeOfBatch() {
        writeEdges(1);
        responses
                .get(0)
                .completeExceptionally(new UnknownOutcomeException(
                        new StitchgraphException(ErrorCode.DEADLINE_EXCEEDED, "no response")));
        assertThat(ClientFixture.assertFails(ErrorCode.DEADLINE_EXCEEDED, writer::flush))
                .isInstanceOf(UnknownOutcomeException.class);
    }

    @Test
    void reportsRejectionAsCertainOnlyIfNoLaterBatchMayBeStored() {
        writeEdges(4);
        responses.get(0).completeExceptionally(new StitchgraphException(ErrorCode.PERMISSION_DENIED, "role"));
        assertThat(ClientFixture.assertFails(ErrorCode.PERMISSION_DENIED, writer::flush))
                .isInstanceOf(UnknownOutcomeException.class);
        responses.get(1).completeExceptionally(new StitchgraphException(ErrorCode.PERMISSION_DENIED, "role"));
        assertThat(ClientFixture.assertFails(ErrorCode.PERMISSION_DENIED, writer::flush))
                .isNotInstanceOf(UnknownOutcomeException.class);
    }

    @Test
    void reportsUnknownOutcomeToInterruptedFlush() {
        writeEdges(1);
        Thread.currentThread().interrupt();
        assertThat(ClientFixture.assertFails(ErrorCode.CANCELLED, writer::flush))
                .isInstanceOf(UnknownOutcomeException.class);
        assertThat(Thread.interrupted()).isTrue();
    }

    @Test
    void reportsFailedRequestFromEveryLaterCall() {
        writeEdges(4);
        responses.get(0).completeExceptionally(new StitchgraphException(ErrorCode.UNAVAILABLE, "shard 1"));
        responses.get(1).complete(9L);
        ClientFixture.assertFails(ErrorCode.UNAVAILABLE, () -> writeEdges(1));
        ClientFixture.assertFails(ErrorCode.UNAVAILABLE, writer::close);
        assertThat(writer.getAcknowledgedCount()).isZero();
    }
}
