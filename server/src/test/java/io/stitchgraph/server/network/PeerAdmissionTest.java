package io.stitchgraph.server.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Membership;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerAdmissionTest implements PeerAdmission.Listener {
    private static final Membership FOUNDING = createMembership(0, Set.of(0, 1), Set.of());

    private final List<TestEndpoint> endpoints = new ArrayList<>();
    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @Override
    public String handleSettingsMismatch(String difference, boolean isConfirmedByPeer) {
        events.add(difference);
        return difference;
    }

    @Override
    public void handleRemoval(String reason) {
        events.add(reason);
    }

    @AfterEach
    void closeEndpoints() {
        endpoints.forEach(TestEndpoint::close);
    }

    @Test
    void refusesOtherSettingsOnBothSides() throws Exception {
        assertRefused(startEndpoint(1, "8", FOUNDING), startEndpoint(0, "7", FOUNDING));
        assertThat(List.of(events.take(), events.take()))
                .containsExactlyInAnyOrder(
                        "hashSeed is 7 here and 8 on server 1", "hashSeed is 8 here and 7 on server 0");
    }

    @Test
    void admitsOnlyPeerWithCommonClusterVersion() throws Exception {
        TestEndpoint finalized = startEndpoint(0, "7", FOUNDING);
        finalized.network.setClusterVersions(() -> new ClusterVersionRange(107, 107));
        TestEndpoint peer = startEndpoint(1, "7", FOUNDING);
        var peerVersions = new AtomicReference<>(new ClusterVersionRange(106, 106));
        peer.network.setClusterVersions(peerVersions::get);
        assertRefused(peer, finalized);

        peerVersions.set(new ClusterVersionRange(106, 107));

        assertAdmitted(peer, finalized);
    }

    @Test
    void reportsNewerPeerOnlyOnTheOlderServer() throws Exception {
        TestEndpoint newer = startEndpoint(0, "7", FOUNDING);
        newer.network.setClusterVersions(() -> new ClusterVersionRange(107, 107));
        newer.network.setNewerPeerListener(events::add);
        TestEndpoint older = startEndpoint(1, "7", FOUNDING);
        older.network.setNewerPeerListener(events::add);

        assertRefused(older, newer);

        assertThat(events.take()).startsWith("server 0 supports cluster version 107");
        assertThat(events).noneMatch(reason -> reason.startsWith("server 1"));
    }

    @Test
    void closesOpenConnectionOfRemovedServerAndTellsIt() throws Exception {
        TestEndpoint member = startEndpoint(0, "7", FOUNDING);
        TestEndpoint removed = startEndpoint(1, "7", FOUNDING);
        assertAdmitted(removed, member);
        setMembership(member, createMembership(3, Set.of(0), Set.of(1)));
        assertThat(removed.disconnects.take()).isZero();
        assertRefused(removed, member);
        assertThat(removed.frames.take().describeFrame()).isEqualTo("0:epoch 3");
        setMembership(removed, createMembership(3, Set.of(0), Set.of(1)));
        assertThat(events.take()).contains("server 1 was removed");
    }

    @Test
    void refusesRemovedServerWhateverEpochItClaims() throws Exception {
        TestEndpoint member = startEndpoint(0, "7", createMembership(3, Set.of(0), Set.of(1)));
        assertRefused(startEndpoint(1, "7", createMembership(99, Set.of(0, 1), Set.of())), member);
    }

    @Test
    void refusesServerThatWasRemovedWithoutRecordOfItsId() throws Exception {
        TestEndpoint removed = startEndpoint(1, "7", FOUNDING);
        assertRefused(removed, startEndpoint(0, "7", createMembership(3, Set.of(0), Set.of())));
        assertThat(removed.frames.take().describeFrame()).isEqualTo("0:epoch 3");
    }

    @Test
    void keepsServingAfterVerdictOfOnePeer() throws Exception {
        TestEndpoint server = startEndpoint(1, "7", FOUNDING);
        assertRefused(server, startEndpoint(0, "7", createMembership(3, Set.of(0), Set.of(1))));
        assertThat(events).isEmpty();
        assertAdmitted(server, startEndpoint(0, "7", FOUNDING));
    }

    @Test
    void admitsAddedServerOnceEitherSideHasThePlacement() throws Exception {
        var grown = createMembership(1, Set.of(0, 1, 2), Set.of());
        TestEndpoint outdated = startEndpoint(0, "7", FOUNDING);
        TestEndpoint added = startEndpoint(2, "7", FOUNDING);
        assertRefused(added, outdated);
        setMembership(added, grown);
        assertAdmitted(added, outdated);
        assertAdmitted(startEndpoint(2, "7", FOUNDING), startEndpoint(0, "7", grown));
        assertThat(events).isEmpty();
    }

    @Test
    void givesAddedServerNoPlacementFromBeforeItsAddition() throws Exception {
        TestEndpoint added = startEndpoint(2, "7", FOUNDING);
        assertRefused(added, startEndpoint(0, "7", createMembership(3, Set.of(0, 1), Set.of())));
        assertThat(added.frames).isEmpty();
        assertThat(events).isEmpty();
    }

    private static Membership createMembership(long epoch, Set<Integer> memberIds, Set<Integer> removedIds) {
        return new Membership(epoch, memberIds, removedIds, _ -> ("epoch " + epoch).getBytes(UTF_8));
    }

    private TestEndpoint startEndpoint(int serverId, String hashSeed, Membership membership) {
        var endpoint = new TestEndpoint(
                new PeerAdmission(TestEndpoint.CLUSTER_ID, serverId, Map.of("hashSeed", hashSeed), this), 0, null);
        endpoints.add(endpoint);
        setMembership(endpoint, membership);
        return endpoint;
    }

    private static void setMembership(TestEndpoint endpoint, Membership membership) {
        endpoint.callOnLoop(() -> {
            endpoint.network.setMembership(membership);
            return membership;
        });
    }

    private static void assertAdmitted(TestEndpoint sender, TestEndpoint serverZero) throws InterruptedException {
        sender.setPeerPort(0, serverZero.port);
        sender.sendText(0, "admitted");
        assertThat(serverZero.frames.take().describeFrame()).endsWith(":admitted");
    }

    private static void assertRefused(TestEndpoint sender, TestEndpoint serverZero) throws InterruptedException {
        sender.setPeerPort(0, serverZero.port);
        sender.sendText(0, "refused");
        assertThat(sender.disconnects.take()).isZero();
        assertThat(serverZero.frames).isEmpty();
    }
}
