package io.stitchgraph.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.replication.ElectionHints;
import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.Message.VoteKind;
import io.stitchgraph.replication.message.Message.VoteRequest;
import io.stitchgraph.replication.message.Message.VoteResponse;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every duration here is simulated time. */
class ElectionTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void electsFirstFoundingVoter(int voterCount) {
        TestCluster cluster = TestCluster.createGroup(1, voterCount).startAll();
        assertThat(cluster.findLeader(0)).isZero();
        assertThat(cluster.getReplica(0, 0).getTerm()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void replacesKilledLeaderWithoutTimeout(int voterCount) {
        TestCluster cluster = startLoadedGroup(voterCount);
        cluster.getServer(0).crash();
        assertThat(awaitSuccessor(cluster)).isLessThan(Duration.ofMillis(60));
    }

    @Test
    void replacesPausedLeader() {
        TestCluster cluster = startLoadedGroup(3);
        cluster.getServer(0).pause();
        assertThat(awaitSuccessor(cluster)).isLessThan(Duration.ofMillis(350));
        cluster.runForMillis(3000);
        cluster.getServer(0).resume();
        assertThat(cluster.getReplica(0, 0).hasMajorityContact()).isFalse();
        cluster.stopLoad();
        cluster.awaitConvergence();
        assertThat(cluster.getReplica(0, 0).getTerm()).isEqualTo(2);
    }

    @Test
    void replacesPausedIdleLeader() {
        TestCluster cluster = TestCluster.createGroup(1, 3).startAll();
        cluster.runForMillis(5000);
        cluster.getServer(0).pause();
        assertThat(awaitSuccessor(cluster)).isLessThan(Duration.ofMillis(650));
    }

    @Test
    void replacesLeaderThatCannotReceive() {
        TestCluster cluster = startLoadedGroup(3);
        cluster.simulation.getNetwork().blockLink(1, 0);
        cluster.simulation.getNetwork().blockLink(2, 0);
        assertThat(awaitSuccessor(cluster)).isLessThan(Duration.ofMillis(800));
        cluster.runForMillis(5000);
        assertThat(cluster.getReplica(1, 0).getTerm()).isEqualTo(2);
        assertThat(cluster.getReplica(0, 0).hasMajorityContact()).isFalse();
    }

    @Test
    void keepsLeaderWhenOneFollowerCannotHearIt() {
        TestCluster cluster = startLoadedGroup(3);
        cluster.simulation.getNetwork().blockLink(0, 1);
        assertLeaderIsStable(cluster);
    }

    @Test
    void keepsLeaderOnSlowDisks() {
        TestCluster cluster = startLoadedGroup(3);
        IntStream.range(0, 3).forEach(id -> cluster.getServer(id).getDisk().setLatencyFactor(1000));
        assertLeaderIsStable(cluster);
    }

    @Test
    void keepsLeaderOnLossyLinks() {
        TestCluster cluster = startLoadedGroup(3);
        cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withLoss(0.2));
        assertLeaderIsStable(cluster);
        cluster.stopLoad();
        cluster.runForMillis(60_000);
        assertThat(cluster.getReplica(0, 0).getTerm()).isEqualTo(1);
    }

    /** Frame loss makes the first election fail for some seeds. */
    @Test
    void repeatsElectionWithoutWaitingForStalledVoter() {
        for (int seed = 0; seed < 30; seed++) {
            TestCluster cluster = TestCluster.createGroup(seed, 5).startAll();
            cluster.runForMillis(500 + seed * 7);
            cluster.getServer(1).getDisk().blockSyncs();
            cluster.appendEntry(0, 100);
            cluster.runForMillis(3000);
            IntStream.range(2, 5).forEach(id -> cluster.getServer(id).getDisk().setLatencyFactor(20));
            cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE.withLoss(0.05));
            cluster.getServer(0).crash();
            assertThat(awaitSuccessor(cluster)).as("seed=%d", seed).isLessThan(Duration.ofSeconds(3));
        }
    }

    /** Server 2 learns the successor's term from a heartbeat, and begins a pre-vote before the vote request arrives. */
    @Test
    void ignoresSupportForPreVoteAfterVotingForSuccessor() {
        TestCluster cluster = TestCluster.createGroup(1, 3).startAll();
        Map<Integer, Message> heldMessagesBySender = new TreeMap<>();
        List<VoteResponse> votes = new ArrayList<>();
        cluster.setMessageFilter((senderId, receiverId, message) -> {
            if (message instanceof VoteRequest request) {
                if (senderId == 1 && receiverId == 2 && request.kind() != VoteKind.PRE_VOTE) {
                    heldMessagesBySender.put(senderId, message);
                }
                return senderId == 2 && receiverId == 0;
            }
            if (message instanceof VoteResponse response && response.isGranted()) {
                if (senderId == 0 && response.isPreVote()) {
                    heldMessagesBySender.put(senderId, message);
                    return false;
                }
                votes.add(response);
            }
            return true;
        });
        cluster.getReplica(0, 0).transferLeadership(1);
        cluster.waitUntil("a vote request and a pre-vote for server 2", () -> heldMessagesBySender.size() == 2);
        assertThat(cluster.getReplica(2, 0).getTerm()).isEqualTo(2);

        for (int senderId : List.of(1, 0)) {
            byte[] frame = TestCluster.encodeMessage(0, heldMessagesBySender.get(senderId));
            cluster.getHost(2).handleMessage(senderId, new ByteReader(frame));
        }
        cluster.runForMillis(20);
        assertThat(votes).extracting(VoteResponse::term).containsExactly(2);
        assertThat(cluster.getReplica(2, 0).getTerm()).isEqualTo(2);
    }

    @Test
    void waitsForElectionInWhichItVotedBeforeItCouldCampaign() {
        TestCluster cluster = TestCluster.createGroup(1, 3).startAll();
        List<VoteResponse> votes = new ArrayList<>();
        List<VoteRequest> preVotes = new ArrayList<>();
        var mayCampaign = new AtomicBoolean();
        cluster.getReplica(2, 0).setElectionHints(new ElectionHints() {
            @Override
            public boolean mayCampaign() {
                return mayCampaign.get();
            }
        });
        cluster.simulation.getNetwork().setFilter((senderId, receiverId, frame) -> {
            Message message = TestCluster.decodeMessage(frame);
            if (senderId == 2 && message instanceof VoteResponse response && response.isGranted()) {
                votes.add(response);
            } else if (senderId == 2 && message instanceof VoteRequest request) {
                preVotes.add(request);
            }
            // Server 2 does not hear who has won.
            return receiverId != 2 || message instanceof VoteRequest;
        });
        cluster.getReplica(0, 0).transferLeadership(1);
        cluster.waitUntil("the vote of server 2", () -> !votes.isEmpty());
        cluster.runForMillis(1);

        mayCampaign.set(true);
        cluster.runForMillis(110);
        assertThat(preVotes).isEmpty();
        cluster.runForMillis(500);
        assertThat(preVotes).isNotEmpty();
    }

    @Test
    void electsLeaderInOneTermOnSlowDisks() {
        TestCluster cluster = startLoadedGroup(3);
        IntStream.range(0, 3).forEach(id -> cluster.getServer(id).getDisk().setLatencyFactor(1000));
        cluster.runForMillis(3000);
        cluster.getServer(0).crash();
        awaitSuccessor(cluster);
        assertThat(cluster.getReplica(1, 0).getTerm()).isEqualTo(2);
    }

    @Test
    void losesMajorityContactWithinTwoSeconds() {
        TestCluster cluster = TestCluster.createGroup(1, 3).startAll();
        cluster.simulation.getNetwork().isolateServer(2);
        cluster.runForMillis(900);
        assertThat(cluster.getReplica(2, 0).hasMajorityContact()).isTrue();
        cluster.runForMillis(800);
        assertThat(cluster.getReplica(2, 0).hasMajorityContact()).isFalse();
        assertThat(cluster.getWaitReason(2)).startsWith("no contact");
        assertThat(cluster.getReplica(1, 0).hasMajorityContact()).isTrue();
    }

    @Test
    void sharesHeartbeatsBetweenGroups() {
        assertThat(countIdleFrames(8)).isLessThan(countIdleFrames(1) * 11 / 10).isLessThan(220);
    }

    private static long countIdleFrames(int groupCount) {
        TestCluster cluster = new TestCluster(1, 3, Collections.nCopies(groupCount, List.of(0, 1, 2))).startAll();
        cluster.runForMillis(5000);
        long startCount = cluster.simulation.getNetwork().getFrameCount();
        cluster.runForMillis(10_000);
        return cluster.simulation.getNetwork().getFrameCount() - startCount;
    }

    private static TestCluster startLoadedGroup(int voterCount) {
        TestCluster cluster = TestCluster.createGroup(1, voterCount);
        cluster.checkpointBytes = 1 << 20;
        cluster.startAll().startLoad(Duration.ofMillis(5), () -> cluster.appendEntry(0, 100));
        cluster.runForMillis(500);
        return cluster;
    }

    private static Duration awaitSuccessor(TestCluster cluster) {
        return cluster.waitUntil("another leader", () -> cluster.findLeader(0) > 0);
    }

    private static void assertLeaderIsStable(TestCluster cluster) {
        int startCount = cluster.getHistory(0).getEntryCount();
        cluster.runForMillis(20_000);
        assertThat(cluster.getHistory(0).getEntryCount() - startCount).isGreaterThan(3000);
        assertThat(cluster.findLeader(0)).isZero();
        assertThat(cluster.getReplica(0, 0).getTerm()).isEqualTo(1);
    }
}
