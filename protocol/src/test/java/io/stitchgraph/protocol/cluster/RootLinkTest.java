package io.stitchgraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.message.StreamMessage.Subscribe;
import io.stitchgraph.protocol.message.StreamMessage.VersionUpdate;
import io.stitchgraph.protocol.message.VersionMarkers;
import io.stitchgraph.protocol.placement.Placement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of 16 servers, 0 to 3 form the first relay group, unless 0 to 3 are dedicated relays and 4 to 6 the first members. */
final class RootLinkTest {
    private static final int ROOT_LEADER_ID = 15;

    private RecordingServer server;
    private RootLink link;
    private int routeChangeCount;

    @Test
    void addsTheNextCandidateAfterSilenceAndReturnsToTheFirst() {
        startLink(2, 0);
        assertThat(server.takeReceiverIds(Subscribe.class)).containsExactly(0);
        server.runForMillis(300);
        assertThat(server.takeReceiverIds(Subscribe.class)).containsOnly(0, 1);
        receiveVersionUpdate(1, 1);
        assertThat(link.getRelayId()).isEqualTo(1);

        receiveVersionUpdate(0, 1);
        assertThat(link.getRelayId()).isZero();
    }

    @Test
    void subscribesToEveryRootReplicaOnceItsRelaysHaveDisconnected() {
        startLink(1, 0);
        server.runTask(() -> link.handleDisconnect(0));
        assertThat(server.takeMessages(Subscribe.class).stream()
                        .filter(sent -> sent.message().isForRoot())
                        .map(RecordingServer.Sent::receiverId))
                .containsExactlyInAnyOrderElementsOf(server.context.view().getHosts(Placement.ROOT));
    }

    @Test
    void leavesAnAvoidedRelayAtOnce() {
        startLink(2, 0);
        receiveVersionUpdate(0, 1);
        server.takeMessages(Subscribe.class);
        server.avoidServers(0);
        assertThat(server.takeReceiverIds(Subscribe.class)).containsExactly(1);

        receiveVersionUpdate(0, 1);
        assertThat(link.getRelayId()).isEqualTo(1);
        assertThat(server.context.view().getFirstRelay(2)).isEqualTo(1);
    }

    @Test
    void spreadsTheMembersOfAnAvoidedDedicatedRelayOverTheOthers() {
        startLink(4, 16);
        server.avoidServers(0);
        assertThat(IntStream.of(4, 5, 6).map(server.context.view()::getFirstRelay))
                .containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void keepsItsRelayWhileTheWholeClusterIsAvoided() {
        startLink(2, 0);
        server.avoidServers(IntStream.range(0, 16).boxed().toArray(Integer[]::new));
        assertThat(link.getRelayId()).isZero();
    }

    @Test
    void reportsARouteChangeForEachNewRootTerm() {
        startLink(2, 0);
        receiveVersionUpdate(0, 1);
        receiveVersionUpdate(0, 1);
        assertThat(routeChangeCount).isEqualTo(1);
        receiveVersionUpdate(0, 2);
        assertThat(routeChangeCount).isEqualTo(2);
    }

    @Test
    void relaysOnlyUpstreamVersionUpdatesToMembersWithHigherIdsUntilTheyLapse() {
        startLink(1, 0);
        var request = new Subscribe(false, List.of(3), 0, 0, 0);
        server.runTask(() -> List.of(0, 2).forEach(id -> link.handleSubscribe(id, request)));
        assertThat(server.takeMessages(Subscribe.class).getLast().message().shardIds())
                .containsExactly(3);

        receiveVersionUpdate(8, 1);
        assertThat(server.takeReceiverIds(VersionUpdate.class)).isEmpty();
        receiveVersionUpdate(0, 1);
        assertThat(server.takeReceiverIds(VersionUpdate.class)).containsExactly(2);
        server.runForMillis(1500);
        receiveVersionUpdate(0, 1);
        assertThat(server.takeReceiverIds(VersionUpdate.class)).isEmpty();
    }

    @Test
    void sendsReturningMemberTheCutThatBelongsToTheShippingStatus() {
        startLink(1, 0);
        var request = new Subscribe(false, List.of(3), 0, 0, 0);
        server.runTask(() -> link.handleSubscribe(2, request));
        receiveCut(10, 100);
        server.runForMillis(1500);
        receiveCut(20, 200);
        assertThat(server.takeMessages(VersionUpdate.class)).hasSize(1);

        server.runTask(() -> link.handleSubscribe(2, request));

        VersionUpdate heartbeat =
                server.takeMessages(VersionUpdate.class).getFirst().message();
        assertThat(heartbeat.shardUpdates())
                .map(heartbeat.shipping()::computeCoverage)
                .containsExactly(new ShippingStatus.Coverage(20, 200));
    }

    /** A relay of release 0.6.0 sends the first pair. */
    @Test
    void derivesNoCoverageFromAnOlderOrUnknownCut() {
        ShippingStatus status = createStatus(20);

        assertThat(List.of(createPosition(10, 100), createPosition(20, ShardUpdate.UNKNOWN_CUT)))
                .map(status::computeCoverage)
                .containsOnly(ShippingStatus.Coverage.NONE);
    }

    private static ShippingStatus createStatus(long version) {
        return new ShippingStatus(
                new ShippingStatus.Limit(version, 0), List.of(), 0, new VersionMarkers(version, 0, List.of()));
    }

    private static ShardUpdate createPosition(long version, long cutIndex) {
        return new ShardUpdate(3, 0, version, cutIndex, List.of(), List.of());
    }

    private void receiveCut(long version, long cutIndex) {
        var update = new VersionUpdate(
                ROOT_LEADER_ID,
                1,
                version,
                version,
                List.of(),
                Bytes.EMPTY,
                null,
                createStatus(version),
                0,
                List.of(createPosition(version, cutIndex)));
        server.runTask(() -> link.handleVersionUpdate(0, update));
    }

    private void startLink(int serverId, int dedicatedThreshold) {
        server = new RecordingServer(serverId, 16, 4, dedicatedThreshold);
        link = new RootLink(server.context, _ -> {}, () -> routeChangeCount++);
        server.runTask(() -> link.setLocalShards(List.of()));
    }

    private void receiveVersionUpdate(int senderId, long rootTerm) {
        server.runTask(() -> link.handleVersionUpdate(
                senderId,
                new VersionUpdate(
                        ROOT_LEADER_ID,
                        rootTerm,
                        1,
                        2,
                        List.of(),
                        Bytes.EMPTY,
                        null,
                        ShippingStatus.NONE,
                        0,
                        List.of())));
    }
}
