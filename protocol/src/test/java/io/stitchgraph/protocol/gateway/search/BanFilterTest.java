package io.stitchgraph.protocol.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.Slice;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RecordingServer.Sent;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.CallResponse.Status;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class BanFilterTest {
    private final RecordingServer server = new RecordingServer(8, 9, 25, 0);
    private final Dispatcher dispatcher = new Dispatcher(server.context);
    private final BanFilter filter = new BanFilter(server.context, dispatcher);

    @Test
    void repeatsOnlyTheFailedPageOfALoad() {
        List<Sent<CallRequest>> requests = startLoad(0, 10);
        requests.stream().skip(1).forEach(request -> respond(request, Status.OK));
        respond(requests.getFirst(), Status.OUTCOME_UNKNOWN);
        assertThat(filter.isCurrent()).isFalse();

        server.runForMillis(250);
        List<Sent<CallRequest>> retries = server.takeMessages(CallRequest.class);

        assertThat(retries)
                .map(retry -> retry.message().groupId())
                .containsExactly(requests.getFirst().message().groupId());
        respond(retries.getFirst(), Status.OK);
        assertThat(filter.isCompleteAt(10)).isTrue();
    }

    @Test
    void loadsOnlyTheChangesSinceTheStartOfAGap() {
        startLoad(0, 10).forEach(request -> respond(request, Status.OK));
        assertThat(startLoad(10, 11)).isEmpty();
        server.runForMillis(200);

        assertThat(startLoad(14, 15))
                .hasSize(server.context.settings().shardCount())
                .map(request -> (GroupRequest.Scan) request.message().groupRequest())
                .allMatch(scan -> scan.label() == 11 && scan.version() == 15);
        assertThat(filter.isCompleteAt(15)).isFalse();
    }

    @Test
    void growsWithoutAnotherLoad() {
        startLoad(0, 10).forEach(request -> respond(request, Status.OK));
        server.runForMillis(200);
        int[] hashes = new Random(1).ints(100_000).toArray();
        var writer = new ByteWriter();
        Arrays.stream(hashes).forEach(writer::writeInt);

        assertThat(startLoad(10, 11, Bytes.wrap(writer))).isEmpty();

        assertThat(filter.isCompleteAt(11)).isTrue();
        assertThat(Arrays.stream(hashes).allMatch(filter::mayContainHash)).isTrue();
        assertThat(new Random(2).ints(100_000).filter(filter::mayContainHash).count())
                .isLessThan(20);
    }

    private List<Sent<CallRequest>> startLoad(long previousVersion, long version) {
        return startLoad(previousVersion, version, Bytes.EMPTY);
    }

    /** Passes a version, and returns the requests of the load that a search then starts. */
    private List<Sent<CallRequest>> startLoad(long previousVersion, long version, Bytes banHashes) {
        server.runTask(() -> {
            filter.handleVersionUpdate(new StreamMessage.VersionUpdate(
                    0,
                    1,
                    previousVersion,
                    version,
                    List.of(),
                    Bytes.EMPTY,
                    banHashes,
                    ShippingStatus.NONE,
                    0,
                    List.of()));
            filter.loadMissingBans();
        });
        return server.takeMessages(CallRequest.class);
    }

    private void respond(Sent<CallRequest> request, Status status) {
        Bytes page = GroupRequest.Scan.encodeSlice(new Slice<BanChange>(List.of(), null), BanChange::encode);
        server.runTask(() -> dispatcher.handleResponse(
                request.receiverId(), new CallResponse(request.message().callId(), status, 0, page)));
    }
}
