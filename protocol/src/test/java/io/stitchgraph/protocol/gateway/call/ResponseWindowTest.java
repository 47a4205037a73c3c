package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RecordingServer.Sent;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ResponseWindowTest {
    /** More than the window of any heap. */
    private static final long LARGE_BYTES = 1L << 30;

    private final RecordingServer server = new RecordingServer(8, 9, 25, 0);
    private final Dispatcher dispatcher = new Dispatcher(server.context);
    private final ResponseWindow window = new ResponseWindow(server.context, dispatcher, 50 * MILLISECOND);
    private final List<ErrorCode> errors = new ArrayList<>();

    @Test
    void startsLargeCallsInTurnAndSmallOnesAtOnce() {
        startCall(1, LARGE_BYTES);
        Request<Long> ended = startCall(2, LARGE_BYTES);
        startCall(3, LARGE_BYTES);
        startCall(4, 100);
        List<Sent<CallRequest>> started = server.takeMessages(CallRequest.class);
        assertThat(started).map(ResponseWindowTest::getLabel).containsExactly(1L, 4L);

        ended.complete(0L);
        respond(started.getFirst());

        assertThat(server.takeMessages(CallRequest.class))
                .map(ResponseWindowTest::getLabel)
                .containsExactly(3L);
    }

    @Test
    void refusesCallThatHasWaitedTooLong() {
        startCall(1, LARGE_BYTES);
        startCall(2, LARGE_BYTES);
        server.runForMillis(60);

        respond(server.takeMessages(CallRequest.class).getFirst());

        assertThat(errors).containsExactly(ErrorCode.RESOURCE_EXHAUSTED);
    }

    private Request<Long> startCall(long label, long expectedBytes) {
        var request = new Request<Long>(Callback.create(_ -> {}, (code, _) -> errors.add(code))) {
            @Override
            public void start() {
                var scan = new GroupRequest.Scan(GroupRequest.Scan.Kind.ALL_EDGES, label, 1, new byte[0], 1);
                window.startCall(0, scan, () -> expectedBytes, Call.createFor(this, _ -> complete(0L)));
            }
        };
        server.runTask(request::start);
        return request;
    }

    private void respond(Sent<CallRequest> sent) {
        server.runTask(() -> dispatcher.handleResponse(
                sent.receiverId(), new CallResponse(sent.message().callId(), CallResponse.Status.OK, 0, Bytes.EMPTY)));
    }

    private static long getLabel(Sent<CallRequest> sent) {
        return ((GroupRequest.Scan) sent.message().groupRequest()).label();
    }
}
