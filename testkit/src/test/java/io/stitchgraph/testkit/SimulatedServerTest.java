package io.stitchgraph.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Network;
import io.stitchgraph.platform.Platform;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedServerTest {
    private static final Duration SECOND = Duration.ofSeconds(1);
    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final Scheduler scheduler = cluster.getScheduler();
    private final List<String> events = new ArrayList<>();
    private final Platform first = startServer(1);
    private final Platform second = startServer(2);
    private final EventLoop loop = first.loop();

    @Test
    void runsTasksThenAfterBatchTasksThenTimers() {
        loop.schedule(1_000_000, () -> events.add("timer"));
        loop.schedule(500_000, () -> events.add("cancelled")).cancel();
        loop.runAfterBatch(() -> loop.runAfterBatch(() -> events.add("afterBatch")));
        loop.execute(() -> events.add("task"));
        scheduler.runFor(SECOND);
        assertThat(events).containsExactly("task", "afterBatch", "timer");
    }

    @Test
    void timerFollowsServerClock() {
        cluster.getServer(1).setClockRate(0.5);
        loop.schedule(SECOND.toNanos() * 10, () -> events.add("timer"));
        scheduler.runFor(SECOND.multipliedBy(19));
        assertThat(events).isEmpty();
        cluster.getServer(1).advanceClock(SECOND);
        scheduler.runFor(Duration.ofMillis(1));
        assertThat(events).containsExactly("timer");
    }

    @Test
    void pauseDefersWorkAndCrashDiscardsIt() {
        Executor worker = loop.createWorker(EventLoop.WorkerKind.LOG);
        IntStream.range(0, 3).forEach(index -> worker.execute(() -> events.add("work" + index)));
        cluster.getServer(1).pause();
        scheduler.runFor(SECOND);
        assertThat(events).isEmpty();
        cluster.getServer(1).resume();
        scheduler.runFor(SECOND);

        worker.execute(() -> events.add("discarded"));
        loop.schedule(1, () -> events.add("discarded"));
        cluster.getServer(1).crash();
        scheduler.runFor(SECOND);
        assertThat(events).containsExactly("work0", "work1", "work2");
    }

    @Test
    void escapedExceptionStopsServer() {
        loop.execute(() -> {
            throw new IllegalArgumentException("expected failure");
        });
        assertThatThrownBy(() -> scheduler.runFor(SECOND)).hasRootCauseMessage("expected failure");
        assertThat(cluster.getServer(1).isRunning()).isFalse();
    }

    @Test
    void oneWayPartitionBlocksOneDirection() {
        cluster.getNetwork().blockLink(1, 2);
        sendFrame(first, 2, 5);
        sendFrame(second, 1, 6);
        scheduler.runFor(SECOND);
        assertThat(events).containsExactly("2->1: 6");
    }

    @Test
    void crashClosesConnectionAndDropsFramesInFlight() {
        sendFrame(first, 2, 5);
        cluster.getServer(2).crash();
        startServer(2);
        scheduler.runFor(SECOND);
        sendFrame(first, 2, 6);
        scheduler.runFor(SECOND);
        assertThat(events).containsExactly("2->1: disconnect", "1->2: 6");
    }

    @Test
    void powerLossIsSilent() {
        sendFrame(first, 2, 5);
        scheduler.runFor(SECOND);
        cluster.getServer(2).losePower();
        sendFrame(first, 2, 6);
        scheduler.runFor(SECOND);
        assertThat(events).containsExactly("1->2: 5");
    }

    @Test
    void deliversInOrderUnlessConditionsAreFaulty() {
        List<String> expectedEvents =
                IntStream.range(0, 100).mapToObj(value -> "1->2: " + value).toList();
        IntStream.range(0, 100).forEach(value -> sendFrame(first, 2, value));
        scheduler.runFor(SECOND);
        assertThat(events).isEqualTo(expectedEvents);

        events.clear();
        cluster.getNetwork()
                .setConditions(NetworkConditions.RELIABLE
                        .withLoss(0.2)
                        .withDuplication(0.2)
                        .withReordering(0.2, Duration.ofMillis(10)));
        IntStream.range(0, 100).forEach(value -> sendFrame(first, 2, value));
        scheduler.runFor(SECOND);
        List<String> distinctEvents = events.stream().distinct().toList();
        assertThat(distinctEvents).hasSizeLessThan(events.size()).hasSizeLessThan(100);
        assertThat(distinctEvents)
                .isNotEqualTo(expectedEvents.stream().filter(events::contains).toList());
    }

    private static void sendFrame(Platform sender, int receiverId, int value) {
        sender.network().sendFrame(receiverId, new byte[] {(byte) value}, 1);
    }

    private Platform startServer(int serverId) {
        Platform platform = cluster.getServer(serverId).start();
        cluster.getServer(serverId).setListener(new Network.Listener() {
            @Override
            public void handleFrame(int senderId, byte[] frame) {
                events.add(senderId + "->" + serverId + ": " + frame[0]);
            }

            @Override
            public void handleDisconnect(int peerId) {
                events.add(peerId + "->" + serverId + ": disconnect");
            }
        });
        return platform;
    }
}
