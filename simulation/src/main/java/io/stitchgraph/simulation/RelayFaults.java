package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawElement;
import static io.stitchgraph.simulation.Draws.drawMillis;

import io.stitchgraph.protocol.api.ReadMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a relay serve members again after all of its subscriptions have lapsed, while the logs of those members lag.
 * Independent faults almost never line up like this. It does nothing in a cluster without relays.
 */
final class RelayFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(RelayFaults.class);

    /** Longer than a subscription lasts without a renewal. */
    private static final Duration LAPSE = Duration.ofMillis(1_400);

    /** In this time a member applies the entries that the last update of its relay has named. */
    private static final Duration LOGGING_TIME = Duration.ofMillis(50);

    private static final int READ_COUNT = 12;

    private final GraphCluster cluster;
    private final FaultInjector injector;
    private final ProcessFaults processFaults;
    private final RecordingClient client;
    private final MajorityMonitor majorityMonitor;
    private final SplittableRandom random;

    RelayFaults(
            GraphCluster cluster,
            FaultInjector injector,
            ProcessFaults processFaults,
            RecordingClient client,
            SplittableRandom random) {
        this.cluster = cluster;
        this.injector = injector;
        this.processFaults = processFaults;
        this.client = client;
        majorityMonitor = client.getMajorityMonitor();
        this.random = random;
    }

    /** Repeats until the injector has stopped. */
    void scheduleNextFault() {
        scheduleStep(drawMillis(random, 200, 3_000), this::injectFault);
    }

    private void injectFault() {
        Map<Integer, List<Integer>> membersByRelay = new TreeMap<>();
        for (int serverId : cluster.getServerIds()) {
            cluster.getIncarnation(serverId)
                    .findRelayId()
                    .ifPresent(relayId -> membersByRelay
                            .computeIfAbsent(relayId, _ -> new ArrayList<>())
                            .add(serverId));
        }
        if (membersByRelay.isEmpty()) {
            scheduleNextFault();
            return;
        }
        var group = drawElement(random, List.copyOf(membersByRelay.entrySet()));
        List<Integer> memberIds = group.getValue();
        Duration interval = LAPSE.plus(drawMillis(random, 300, 1_000));
        if (memberIds.size() == 1 || random.nextBoolean()) {
            LOGGER.info("pausing all members {} of relayId={}", memberIds, group.getKey());
            injector.countFault("RELAY_WITHOUT_MEMBERS");
            pauseServers(memberIds, interval, this::scheduleNextFault);
            scheduleStep(interval.minus(drawMillis(random, 200, 500)), () -> delayLogs(memberIds));
            return;
        }
        // The first member is the fallback relay of the others.
        LOGGER.info("pausing relayId={} twice", group.getKey());
        List<Integer> relayIds = List.of(group.getKey());
        Runnable pauseAgain = () -> {
            injector.countFault("SECOND_RELAY_FALLBACK");
            pauseServers(relayIds, drawFallbackDuration(), this::scheduleNextFault);
            scheduleStep(LOGGING_TIME, () -> delayLogs(memberIds.subList(1, memberIds.size())));
        };
        pauseServers(relayIds, drawFallbackDuration(), () -> scheduleStep(interval, pauseAgain));
    }

    /** Returns a time in which the members turn to their next relay. */
    private Duration drawFallbackDuration() {
        return drawMillis(random, 400, 1_200);
    }

    private void pauseServers(List<Integer> serverIds, Duration duration, Runnable onResumed) {
        for (int serverId : serverIds) {
            if (cluster.getServer(serverId).isRunning()) {
                cluster.getServer(serverId).pause();
            }
        }
        majorityMonitor.updateOutages();
        cluster.getScheduler().schedule(duration.toNanos(), () -> {
            serverIds.forEach(processFaults::resumeServer);
            majorityMonitor.updateOutages();
            onResumed.run();
        });
    }

    /** Delays the frames from the shards' leaders to memberIds, too little for a refusal, and reads the missing edges there. */
    private void delayLogs(List<Integer> memberIds) {
        List<Integer> leaderIds = IntStream.range(0, cluster.getSettings().shardCount())
                .boxed()
                .flatMap(shardId -> cluster.findLeaderId(shardId).stream())
                .filter(leaderId -> !memberIds.contains(leaderId))
                .toList();
        Duration delay = drawMillis(random, 600, 1_400);
        setLinkDelays(leaderIds, memberIds, delay);
        cluster.getScheduler().schedule(delay.toNanos(), () -> setLinkDelays(leaderIds, memberIds, Duration.ZERO));
        scheduleStep(drawMillis(random, 50, 250), () -> readEdges(memberIds, client.getObservedVersion(), READ_COUNT));
    }

    /** A member answers only once its labels have caught up, so the reads are repeated. */
    private void readEdges(List<Integer> memberIds, long version, int remainingCount) {
        int shardId = random.nextInt(cluster.getSettings().shardCount());
        var _ = new ChunkedExport(client, drawElement(random, memberIds), shardId, new ReadMode.Pinned(version));
        if (remainingCount > 1) {
            scheduleStep(drawMillis(random, 50, 200), () -> readEdges(memberIds, version, remainingCount - 1));
        }
    }

    private void setLinkDelays(List<Integer> senderIds, List<Integer> receiverIds, Duration delay) {
        for (int senderId : senderIds) {
            receiverIds.forEach(receiverId -> cluster.getNetwork().setLinkDelay(senderId, receiverId, delay));
        }
    }

    private void scheduleStep(Duration delay, Runnable step) {
        cluster.getScheduler().schedule(delay.toNanos(), () -> {
            if (!injector.isStopped()) {
                step.run();
            }
        });
    }
}
