package io.stitchgraph.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.cluster.RecordingServer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PacingTest {
    private static final int PEER_COUNT = 10;
    private static final int IDLE_PEER_ID = PEER_COUNT + 1;
    private static final long ROUND_TRIP_NANOS = 3_000_000;
    private static final int TASKS_PER_SECOND = 2000;

    private final RecordingServer server = new RecordingServer(0, PEER_COUNT + 2, 25, 0);
    private final Messenger messenger = server.context.messenger();
    private long nextRoundId;

    /** Sends each of peerCount servers a message twice a millisecond, and returns the number of frames. */
    private long sendForOneSecond(int peerCount) {
        long startCount = messenger.getFrameCount();
        for (int index = 0; index < TASKS_PER_SECOND; index++) {
            var query = new ReadVersionMessage.Query(nextRoundId++, true);
            server.runTask(() -> {
                for (int peerId = 1; peerId <= peerCount; peerId++) {
                    messenger.send(peerId, query);
                }
            });
        }
        return messenger.getFrameCount() - startCount;
    }

    @Test
    void keepsNearTheBudgetAndDeliversEveryMessageInOrder() {
        messenger.setRoundTripNanos(ROUND_TRIP_NANOS);

        sendForOneSecond(PEER_COUNT);

        assertThat(sendForOneSecond(PEER_COUNT)).isBetween(3500L, 4500L);

        server.runForMillis(ROUND_TRIP_NANOS / 1_000_000);
        List<Long> roundIds = new ArrayList<>();
        server.takeMessages(ReadVersionMessage.Query.class).stream()
                .filter(sent -> sent.receiverId() == PEER_COUNT)
                .forEach(sent -> roundIds.add(sent.message().roundId()));
        assertThat(roundIds)
                .isEqualTo(LongStream.range(0, 2 * TASKS_PER_SECOND).boxed().toList());
    }

    @Test
    void releasesAHeldFrameSoonerOnceItsPeerHasSentOne() {
        messenger.setRoundTripNanos(2 * ROUND_TRIP_NANOS);
        sendForOneSecond(PEER_COUNT);
        var query = new ReadVersionMessage.Query(0, true);
        server.runTask(() -> {
            for (int peerId : List.of(1, 2)) {
                messenger.send(peerId, query);
                messenger.flushOutboxes();
            }
            server.takeMessages(Message.class);
            messenger.send(1, query);
            messenger.send(2, query);
            messenger.handleFrame(2, messenger.encodeFrame(List.of()));
        });

        List<Integer> receiverIds = new ArrayList<>();
        for (int step = 0; step < 20 && receiverIds.isEmpty(); step++) {
            server.runTask(() -> {});
            server.takeReceiverIds(Message.class).stream().filter(id -> id <= 2).forEach(receiverIds::add);
        }
        assertThat(receiverIds).containsExactly(2);
        server.runForMillis(10);
        assertThat(server.takeReceiverIds(Message.class)).contains(1);
    }

    @Test
    void sendsAFrameThatIsMarkedUrgentAtOnce() {
        messenger.setRoundTripNanos(ROUND_TRIP_NANOS);
        sendForOneSecond(PEER_COUNT);
        var query = new ReadVersionMessage.Query(0, true);

        server.runTask(() -> {
            List.of(1, 2).forEach(peerId -> messenger.send(peerId, query));
            messenger.flushOutboxes();
            server.takeMessages(Message.class);
            List.of(1, 2).forEach(peerId -> messenger.send(peerId, query));
            messenger.markUrgent(2);
        });

        assertThat(server.takeReceiverIds(Message.class)).containsExactly(2);
    }

    @Test
    void holdsNothingBelowTheBudget() {
        messenger.setRoundTripNanos(ROUND_TRIP_NANOS);

        assertThat(sendForOneSecond(1)).isEqualTo(TASKS_PER_SECOND);
    }

    @Test
    void holdsNothingOnAFastNetwork() {
        messenger.setRoundTripNanos(900_000);

        assertThat(sendForOneSecond(PEER_COUNT)).isEqualTo(PEER_COUNT * TASKS_PER_SECOND);
    }

    @Test
    void sendsAnUrgentMessageAndTheFirstOnAnIdleLinkAtOnce() {
        messenger.setRoundTripNanos(ROUND_TRIP_NANOS);
        for (int attempt = 0; attempt < 5; attempt++) {
            sendForOneSecond(PEER_COUNT);
            server.takeMessages(Message.class);

            server.runTask(() -> {
                messenger.send(1, new MonitorMessage.Probe(false, 0));
                messenger.send(IDLE_PEER_ID, new ReadVersionMessage.Query(0, true));
            });

            assertThat(server.takeMessages(Message.class))
                    .anyMatch(sent -> sent.message() instanceof MonitorMessage.Probe)
                    .anyMatch(sent -> sent.receiverId() == IDLE_PEER_ID);
        }
    }
}
