package io.stitchgraph.protocol.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.RecordingServer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final long COST_LIMIT = 2048;

    private final RecordingServer server = new RecordingServer(0, 3, 25, 0);
    private final Admission admission = new Admission(server.context, "writes");
    private final List<ErrorCode> errors = new ArrayList<>();

    @Test
    void chargesAResolvedWriteForItsPairs() {
        Request<Long> first = startWrite(1000, Admission.REQUEST_COST, 1000);
        Request<Long> second = startWrite(1000, 600, 1000);
        startWrite(1000, Admission.REQUEST_COST, 1000);
        assertThat(errors).containsExactly(ErrorCode.RESOURCE_EXHAUSTED);

        first.releaseItems(1000, 200);
        second.releaseItems(1000, 0);
        assertThat(admission.getCostInFlight()).isEqualTo(Admission.REQUEST_COST + 200 + 800 / 32 + 600);
        Request<Long> third = startWrite(1000, Admission.REQUEST_COST, 1000);
        List.of(first, second, third).forEach(write -> write.complete(1L));

        assertThat(errors).hasSize(1);
        assertThat(admission.getCostInFlight()).isZero();
    }

    @Test
    void chargesAnEighthForEdgesWithoutPairsUnderALargeLimit() {
        Request<Long> write = startWrite(1000, Admission.REQUEST_COST, 65_536, 1000);

        write.releaseItems(1000, 200);

        assertThat(admission.getCostInFlight()).isEqualTo(Admission.REQUEST_COST + 200 + 800 / 8);
    }

    @Test
    void estimatesFewPairsOnlyUntilTheFirstWriteWithMany() {
        assertThat(admission.estimateEdgeCost(1000, COST_LIMIT)).isEqualTo(1000);
        for (int index = 0; index < 20; index++) {
            Request<Long> write = startWrite(1000, Admission.REQUEST_COST, 1000);
            write.releaseItems(1000, 0);
            write.complete(1L);
        }
        assertThat(admission.estimateEdgeCost(1000, 6 * COST_LIMIT)).isEqualTo(1000);
        int estimate = admission.estimateEdgeCost(1000, COST_LIMIT);
        assertThat(estimate).isEqualTo(167);

        List<Request<Long>> writes = Stream.generate(() -> startWrite(estimate, Admission.REQUEST_COST, 1000))
                .limit(7)
                .toList();
        writes.getFirst().releaseItems(1000, 1000);

        assertThat(errors).isEmpty();
        assertThat(admission.estimateEdgeCost(1000, COST_LIMIT)).isEqualTo(1000);
        assertThat(admission.getCostInFlight()).isEqualTo(7 * Admission.REQUEST_COST + 6 * estimate + 1000);
        startWrite(estimate, Admission.REQUEST_COST, 1000);
        assertThat(errors).containsExactly(ErrorCode.RESOURCE_EXHAUSTED);
        writes.forEach(write -> write.complete(1L));
        assertThat(admission.getCostInFlight()).isZero();
    }

    @Test
    void failsEachRequestAtItsOwnDeadlineInAReusedSlot() {
        Request<Long> slow = startWrite(1, 0, 100);
        startWrite(1, 0, 50).complete(1L);
        Request<Long> fast = startWrite(1, 0, 5);

        server.runForMillis(4);
        assertThat(fast.isDone()).isFalse();
        server.runForMillis(2);
        assertThat(fast.isDone()).isTrue();
        server.runForMillis(90);
        assertThat(slow.isDone()).isFalse();
        server.runForMillis(5);
        assertThat(errors).containsExactly(ErrorCode.DEADLINE_EXCEEDED, ErrorCode.DEADLINE_EXCEEDED);
    }

    private Request<Long> startWrite(int edgeCount, long minCost, long timeoutMillis) {
        return startWrite(edgeCount, minCost, COST_LIMIT, timeoutMillis);
    }

    private Request<Long> startWrite(int edgeCount, long minCost, long costLimit, long timeoutMillis) {
        var write = new Request<Long>(Callback.create(_ -> {}, (code, _) -> errors.add(code))) {
            @Override
            public void start() {}
        };
        server.runTask(() ->
                admission.startRequest(write, Admission.REQUEST_COST + edgeCount, minCost, costLimit, timeoutMillis));
        return write;
    }
}
