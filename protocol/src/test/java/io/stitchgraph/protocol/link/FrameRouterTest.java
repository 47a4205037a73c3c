package io.stitchgraph.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Membership;
import io.stitchgraph.platform.Network;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.replication.Timeouts;
import io.stitchgraph.testkit.NetworkConditions;
import io.stitchgraph.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrameRouterTest {
    private static final byte[] FRAME = {3, 42};
    private static final Duration FRAME_INTERVAL = Duration.ofMillis(20);

    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final List<Endpoint> endpoints = IntStream.range(0, 3)
            .mapToObj(id -> cluster.getServer(id).start(platform -> new Endpoint(id, platform)))
            .toList();

    @Test
    void addsNoFrameToLinkWithTrafficBothWays() {
        exchangeFrames(100);
        assertThat(cluster.getNetwork().getFrameCount()).isEqualTo(200);
    }

    @Test
    void deliversWithIdOfOriginAndReturnsToDirectLink() {
        cluster.getNetwork().blockLink(0, 1);
        sendFrames(0, 1, 10);
        endpoints.get(1).originIds.clear();
        sendFrames(0, 1, 50);
        assertThat(endpoints.get(1).originIds).hasSize(50).containsOnly(0);
        assertThat(endpoints.get(2).originIds).isEmpty();

        cluster.getNetwork().healPartitions();
        sendFrames(0, 1, 10);
        assertThat(endpoints.getFirst().router.countIndirectPeers()).isZero();
    }

    @Test
    void reportsEachRouteChangeToDestination() {
        List<Integer> reroutedIds = new ArrayList<>();
        endpoints.get(1).router.setRouteChangeListener(reroutedIds::add);
        sendFrames(0, 1, 20);
        assertThat(reroutedIds).isEmpty();

        cluster.getNetwork().blockLink(0, 1);
        sendFrames(0, 1, 20);
        assertThat(reroutedIds).containsExactly(0);

        cluster.getNetwork().healPartitions();
        sendFrames(0, 1, 20);
        assertThat(reroutedIds).containsExactly(0, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 9})
    void reachesEveryPeerThroughItsOnlyLink(int serverCount) {
        for (int intermediaryId = 1; intermediaryId < serverCount; intermediaryId++) {
            var largerCluster = new SimulatedCluster(1);
            List<Integer> serverIds = IntStream.range(0, serverCount).boxed().toList();
            List<Endpoint> members = serverIds.stream()
                    .map(id -> largerCluster.getServer(id).start(platform -> new Endpoint(id, platform)))
                    .toList();
            members.forEach(member -> member.setMembers(Set.copyOf(serverIds)));
            List<Integer> cutIds = new ArrayList<>(serverIds);
            cutIds.removeAll(List.of(0, intermediaryId));
            cutIds.forEach(id -> {
                largerCluster.getNetwork().blockLink(0, id);
                largerCluster.getNetwork().blockLink(id, 0);
            });
            FrameRouter router = members.getFirst().router;
            for (int round = 0; round < 25; round++) {
                IntStream.range(1, serverCount).forEach(id -> router.sendFrame(id, FRAME.clone(), FRAME.length));
                largerCluster.getScheduler().runFor(FRAME_INTERVAL);
            }
            assertThat(router.countIndirectPeers())
                    .as("intermediaryId=%d", intermediaryId)
                    .isEqualTo(cutIds.size());
        }
    }

    @Test
    void passesOnDisconnectOnlyWithoutRoute() {
        FrameRouter router = endpoints.getFirst().router;
        cluster.getNetwork().blockLink(0, 1);
        assertThat(router.handleDisconnect(1)).isTrue();
        sendFrames(0, 1, 10);
        assertThat(router.handleDisconnect(1)).isFalse();

        cluster.getServer(1).losePower();
        sendFrames(0, 1, 75);
        assertThat(router.handleDisconnect(1)).isTrue();
    }

    @Test
    void keepsDirectRouteToPeerThatWasPaused() {
        cluster.getServer(1).pause();
        sendFrames(0, 1, 50);
        cluster.getServer(1).resume();
        sendFrames(0, 1, 1);
        assertThat(endpoints.getFirst().router.countIndirectPeers()).isZero();
        assertThat(endpoints.get(1).originIds).hasSize(51);
    }

    /** Every round trip exceeds the timeout of a request. */
    @ParameterizedTest
    @CsvSource({"40, 100", "80, 100", "200, 250"})
    void stopsProbingSlowLinkThatWorks(int delayMillis, int intervalMillis) {
        Duration latency = Duration.ofMillis(delayMillis);
        cluster.getNetwork().setConditions(NetworkConditions.RELIABLE.withLatency(latency, latency));
        cluster.getNetwork().blockLink(0, 1);
        exchangeFrames(20);
        cluster.getNetwork().healPartitions();
        long frameCount = 0;
        for (int index = 0; index < 100; index++) {
            frameCount = index == 50 ? cluster.getNetwork().getFrameCount() : frameCount;
            exchangeFrames(1);
            cluster.getScheduler().runFor(Duration.ofMillis(intervalMillis));
        }
        assertThat(cluster.getNetwork().getFrameCount() - frameCount).isEqualTo(100);
    }

    @Test
    void sendsNothingWithoutTraffic() {
        cluster.getNetwork().partitionServers(List.of(0), List.of(1));
        sendFrames(0, 1, 20);
        cluster.getScheduler().runFor(Duration.ofSeconds(1));
        long frameCount = cluster.getNetwork().getFrameCount();
        cluster.getScheduler().runFor(Duration.ofSeconds(10));
        assertThat(cluster.getNetwork().getFrameCount()).isEqualTo(frameCount);
    }

    /** Server 1 is the destination, and server 2 the intermediary. The other of the two has not heard of the removal. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void dropsFramesOfRemovedOrigin(int informedId) {
        cluster.getNetwork().blockLink(0, 1);
        sendFrames(0, 1, 20);
        assertThat(endpoints.get(1).originIds).isNotEmpty();

        endpoints.get(informedId).setMembers(Set.of(1, 2));
        endpoints.get(1).originIds.clear();
        sendFrames(0, 1, 20);
        assertThat(endpoints.get(1).originIds).isEmpty();
    }

    @Test
    void acceptsForwardedFrameOnlyFromMember() {
        var envelope = new Envelope(Envelope.Kind.DATA, true, 0);
        Endpoint destination = endpoints.get(1);
        destination.handleFrame(7, envelope.encodeFrame(FRAME, 0, FRAME.length).toByteArray());
        assertThat(destination.originIds).isEmpty();
        destination.handleFrame(2, envelope.encodeFrame(FRAME, 0, FRAME.length).toByteArray());
        assertThat(destination.originIds).containsExactly(0);
    }

    /** No bytes, a truncated header, an unknown kind, data without a payload, and a probe with one. */
    @ParameterizedTest
    @ValueSource(strings = {"", "0000", "00090100", "00000100", "0001010003"})
    void rejectsMalformedFrame(String frameHex) {
        assertThatThrownBy(() -> endpoints.get(1).handleFrame(2, HexFormat.of().parseHex(frameHex)))
                .isInstanceOf(CorruptDataException.class);
    }

    private void exchangeFrames(int roundCount) {
        for (int index = 0; index < roundCount; index++) {
            sendFrames(0, 1, 1);
            sendFrames(1, 0, 1);
        }
    }

    private void sendFrames(int senderId, int receiverId, int frameCount) {
        for (int index = 0; index < frameCount; index++) {
            byte[] frame = FRAME.clone();
            endpoints.get(senderId).router.sendFrame(receiverId, frame, frame.length);
            assertThat(frame).isEqualTo(FRAME);
            cluster.getScheduler().runFor(FRAME_INTERVAL);
        }
    }

    private static final class Endpoint implements Network.Listener {
        private final FrameRouter router;
        private final List<Integer> originIds = new ArrayList<>();

        Endpoint(int serverId, Platform platform) {
            router = new FrameRouter(serverId, platform.loop(), platform.network(), () -> Timeouts.DEFAULT);
            setMembers(Set.of(0, 1, 2));
        }

        void setMembers(Set<Integer> memberIds) {
            router.setMembership(new Membership(0, memberIds, Set.of(), _ -> FRAME));
        }

        @Override
        public void handleFrame(int senderId, byte[] frame) {
            router.handleFrame(senderId, frame, (originId, payload) -> {
                assertThat(payload).isEqualTo(FRAME);
                originIds.add(originId);
            });
        }

        @Override
        public void handleDisconnect(int serverId) {
            router.handleDisconnect(serverId);
        }
    }
}
