package io.stitchgraph.protocol.gateway.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RecordingServer.Sent;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.message.ReadVersionMessage.Confirmed;
import io.stitchgraph.protocol.message.ReadVersionMessage.Query;
import io.stitchgraph.protocol.message.ReadVersionMessage.Vote;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadVersionsTest {
    private static final List<Integer> VOTER_IDS = List.of(0, 1, 2);
    private static final long UNAVAILABLE = -1;

    private final RecordingServer server = new RecordingServer(5, 6, 100, 100);
    private final ReadVersions versions =
            new ReadVersions(server.context, new RootLink(server.context, _ -> {}, () -> {}));
    private final List<Long> results = new ArrayList<>();

    @Test
    void confirmsOnlyWithAMajorityOfDistinctVoters() {
        long roundId = startRead();
        receiveLeaderVote(0, roundId, 4, 70);
        receiveLeaderVote(0, roundId, 4, 70);
        receiveFollowerVote(3, roundId, 4);
        assertThat(results).isEmpty();
        receiveFollowerVote(1, roundId, 3);
        assertThat(results).containsExactly(70L);
    }

    @Test
    void ignoresTheVersionOfADeposedLeader() {
        long roundId = startRead();
        receiveLeaderVote(0, roundId, 4, 70);
        receiveFollowerVote(1, roundId, 5);
        assertThat(results).isEmpty();
        receiveLeaderVote(2, roundId, 5, 71);
        assertThat(results).containsExactly(71L);
    }

    @Test
    void servesAReadOnlyFromARoundThatBeganAfterIt() {
        long firstId = startRead();
        long secondId = startRead();
        completeRound(firstId, 70);
        assertThat(results).containsExactly(70L);
        completeRound(secondId, 71);
        assertThat(results).containsExactly(70L, 71L);
    }

    @Test
    void servesEarlierReadsOnceFromALaterRound() {
        long firstId = startRead();
        completeRound(startRead(), 71);
        completeRound(firstId, 70);
        assertThat(results).containsExactly(71L, 71L);
    }

    @Test
    void answersAnotherServerFromANewRound() {
        completeRound(startRead(), 70);
        server.takeMessages(Query.class);
        server.runTask(() -> versions.handleMessage(4, new Query(99, false)));
        completeRound(takeRoundId(), 71);
        assertThat(server.takeMessages(Confirmed.class)).containsExactly(new Sent<>(4, new Confirmed(99, 71)));
    }

    @Test
    void failsAReadAfterTwoSecondsWithoutAMajority() {
        startRead();
        server.runForMillis(1900);
        assertThat(results).isEmpty();
        server.runForMillis(400);
        assertThat(results).containsExactly(UNAVAILABLE);
    }

    /** Returns the id of the round that the read starts. */
    private long startRead() {
        server.runTask(() -> versions.confirmVersion(new ReadVersions.Waiter() {
            @Override
            public void handleConfirmation(ReadVersions.Confirmation confirmation) {
                results.add(confirmation.version());
            }

            @Override
            public void handleUnavailable() {
                results.add(UNAVAILABLE);
            }
        }));
        return takeRoundId();
    }

    private long takeRoundId() {
        return server.takeMessages(Query.class).getFirst().message().roundId();
    }

    private void completeRound(long roundId, long version) {
        server.runTask(() -> {
            versions.handleMessage(0, new Vote(roundId, 4, version, VOTER_IDS));
            versions.handleMessage(1, new Vote(roundId, 4, 0, List.of()));
        });
    }

    private void receiveLeaderVote(int senderId, long roundId, long term, long version) {
        server.runTask(() -> versions.handleMessage(senderId, new Vote(roundId, term, version, VOTER_IDS)));
    }

    private void receiveFollowerVote(int senderId, long roundId, long term) {
        server.runTask(() -> versions.handleMessage(senderId, new Vote(roundId, term, 0, List.of())));
    }
}
