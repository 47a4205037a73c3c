package io.stitchgraph.protocol.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RecordingServer.Sent;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.CallResponse.Status;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The gateway is server 8, which hosts no replica of shard 0. */
final class DispatcherTest {
    private static final GroupRequest LOOKUP = new GroupRequest.Lookup(false, true, 0, Bytes.EMPTY);
    private static final GroupRequest APPEND =
            new GroupRequest.Append(new WriteBatch(0, Bytes.EMPTY, Bytes.EMPTY, null));

    private final RecordingServer server = new RecordingServer(8, 9, 25, 0);
    private final Dispatcher dispatcher = new Dispatcher(server.context);
    private final List<Integer> hostIds = server.context.view().getHosts(0);
    private final List<Object> results = new ArrayList<>();
    private boolean isAbandoned;

    @Test
    void hedgesASlowLookupAndKeepsToTheReplicaThatAnsweredForASecond() {
        Sent<CallRequest> first = startCall(LOOKUP);
        server.runForMillis(3);
        Sent<CallRequest> second = takeRequest();
        assertThat(second.receiverId()).isIn(hostIds).isNotEqualTo(first.receiverId());
        respond(second, Status.OK, 0);
        respond(first, Status.OK, 0);
        assertThat(results).containsExactly(Status.OK);

        Sent<CallRequest> next = startCall(LOOKUP);
        assertThat(next.receiverId()).isEqualTo(second.receiverId());
        respond(next, Status.OK, 0);
        server.runForMillis(1000);
        assertThat(startCall(LOOKUP).receiverId()).isEqualTo(first.receiverId());
    }

    @Test
    void hedgesALocalLookupEarlyOnlyIfItMayWaitForAVersion() {
        var host = new RecordingServer(hostIds.getFirst(), 9, 25, 0);
        var hostDispatcher = new Dispatcher(host.context);
        host.runTask(() -> hostDispatcher.callGroup(0, LOOKUP, () -> false, results::add));
        host.runForMillis(50);
        assertThat(host.takeReceiverIds(CallRequest.class)).containsExactly(hostIds.getFirst());

        var pinnedLookup = new GroupRequest.Lookup(false, false, 7, Bytes.EMPTY);
        host.runTask(() -> hostDispatcher.callGroup(0, pinnedLookup, () -> false, results::add));
        host.runForMillis(6);
        assertThat(host.takeReceiverIds(CallRequest.class)).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void limitsTheHedgesOfASlowShardInALargeClusterAndStillFailsAfterTwoSeconds() {
        var relay = new RecordingServer(0, 100, 49, 100);
        var relayDispatcher = new Dispatcher(relay.context);
        for (int count = 0; count < 50; count++) {
            relay.runTask(() -> relayDispatcher.callGroup(0, LOOKUP, () -> false, results::add));
            relay.runForMillis(1);
        }
        assertThat(relay.takeReceiverIds(CallRequest.class)).hasSizeBetween(51, 50 + 10 + 3);

        relay.runTask(() -> relayDispatcher.callGroup(1, LOOKUP, () -> false, _ -> {}));
        relay.runForMillis(4);
        assertThat(relay.takeMessages(CallRequest.class))
                .filteredOn(sent -> sent.message().groupId() == 1)
                .hasSize(2);

        relay.runForMillis(1900);
        assertThat(results).isEmpty();
        relay.runForMillis(130);
        assertThat(results).hasSize(50).containsOnlyNulls();
    }

    @Test
    void asksAnAvoidedReplicaOnlyAfterTheOthers() {
        int avoidedId = server.context.view().getNearestHost(0);
        server.avoidServers(avoidedId);
        Sent<CallRequest> first = startCall(LOOKUP);
        respond(first, Status.NOT_SERVING, 0);
        assertThat(List.of(first.receiverId(), takeRequest().receiverId()))
                .doesNotHaveDuplicates()
                .doesNotContain(avoidedId);
        server.runForMillis(20);
        assertThat(server.takeReceiverIds(CallRequest.class)).contains(avoidedId);
    }

    @Test
    void keepsAScanThatOneReplicaWorksOnAlthoughTheOthersRefuseIt() {
        Sent<CallRequest> first = startCall(new GroupRequest.Scan(GroupRequest.Scan.Kind.HUBS, 0, 1, new byte[0], 1));
        respond(first, Status.IN_PROGRESS, 0);
        for (int count = 0; count < 2; count++) {
            server.runForMillis(105);
            respond(takeRequest(), Status.OVERLOADED, 0);
        }

        respond(first, Status.OK, 0);

        assertThat(results).containsExactly(Status.OK);
    }

    @Test
    void failsAScanOnlyIfEveryReplicaIsOverloaded() {
        var scan = new GroupRequest.Scan(GroupRequest.Scan.Kind.BAN_CHANGES, 0, 1, new byte[0], 1);
        Sent<CallRequest> first = startCall(scan);
        respond(first, Status.OVERLOADED, 0);
        Sent<CallRequest> second = takeRequest();
        respond(second, Status.OVERLOADED, 0);
        Sent<CallRequest> third = takeRequest();
        assertThat(results).isEmpty();

        respond(third, Status.OVERLOADED, 0);

        assertThat(List.of(first.receiverId(), second.receiverId(), third.receiverId()))
                .containsExactlyInAnyOrderElementsOf(hostIds);
        assertThat(results).containsExactly(ErrorCode.RESOURCE_EXHAUSTED);
    }

    @Test
    void followsARedirectAndRemembersTheLeader() {
        int leaderId = hostIds.stream()
                .filter(id -> id != server.context.view().getLeader(0))
                .findFirst()
                .orElseThrow();
        respond(startCall(APPEND), Status.NOT_LEADER, leaderId);
        Sent<CallRequest> retry = takeRequest();
        assertThat(retry.receiverId()).isEqualTo(leaderId);
        assertThat(getProbeNumber(retry)).isZero();
        respond(retry, Status.OK, 1);
        assertThat(startCall(APPEND).receiverId()).isEqualTo(leaderId);
    }

    @Test
    void retriesAWriteWithinAMillisecondDuringAnElection() {
        respond(startCall(APPEND), Status.NOT_LEADER, -1);
        server.runForMillis(1);
        assertThat(server.takeMessages(CallRequest.class)).hasSize(1);
    }

    @Test
    void sendsAnAppendAgainOnlyOnceForProbesThatTheLeaderAnswersLate() {
        Sent<CallRequest> first = startCall(APPEND);
        server.runForMillis(1000);
        List<Sent<CallRequest>> probes = server.takeMessages(CallRequest.class);
        assertThat(probes).hasSizeGreaterThan(5).allMatch(probe -> getProbeNumber(probe) > 0);

        probes.forEach(probe -> respond(first, Status.UNKNOWN_CALL, getProbeNumber(probe)));

        Sent<CallRequest> copy = takeRequest();
        assertThat(copy.receiverId()).isEqualTo(first.receiverId());
        assertThat(getProbeNumber(copy)).isZero();
    }

    @Test
    void failsACallAfterTwoSecondsWithoutProgressAndTheNextOneSooner() {
        startCall(LOOKUP);
        server.runForMillis(1990);
        assertThat(results).isEmpty();
        server.runForMillis(300);
        assertThat(results).containsExactly(ErrorCode.UNAVAILABLE);
        assertThat(server.takeReceiverIds(CallRequest.class)).containsAll(hostIds);

        startCall(LOOKUP);
        server.runForMillis(400);
        assertThat(results).containsExactly(ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE);
    }

    @Test
    void stopsResendingAnAbandonedCall() {
        startCall(LOOKUP);
        isAbandoned = true;
        server.runForMillis(3000);
        assertThat(server.takeMessages(CallRequest.class)).isEmpty();
        assertThat(results).isEmpty();
    }

    private Sent<CallRequest> startCall(GroupRequest groupRequest) {
        server.runTask(() -> dispatcher.startCall(0, groupRequest, new Call() {
            @Override
            public boolean isAbandoned() {
                return isAbandoned;
            }

            @Override
            public void handleResponse(CallResponse response) {
                results.add(response.status());
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                results.add(code);
            }
        }));
        return takeRequest();
    }

    private static int getProbeNumber(Sent<CallRequest> sent) {
        return sent.message().groupRequest() instanceof GroupRequest.Probe probe ? probe.probeNumber() : 0;
    }

    private Sent<CallRequest> takeRequest() {
        List<Sent<CallRequest>> requests = server.takeMessages(CallRequest.class);
        assertThat(requests).hasSize(1);
        return requests.getFirst();
    }

    private void respond(Sent<CallRequest> request, Status status, long value) {
        server.runTask(() -> dispatcher.handleResponse(
                request.receiverId(), new CallResponse(request.message().callId(), status, value, Bytes.EMPTY)));
    }
}
