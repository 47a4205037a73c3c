package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.Draws.drawMillis;

import io.stitchgraph.testkit.NetworkConditions;
import io.stitchgraph.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Partitions, delays and degrades the network, each for a random time. */
final class NetworkFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(NetworkFaults.class);

    private final GraphCluster cluster;
    private final SimulatedNetwork network;
    private final SplittableRandom random;
    private final Consumer<Runnable> scheduleRecovery;
    private final NetworkConditions normalConditions;
    private NetworkConditions conditions;

    NetworkFaults(
            GraphCluster cluster, Duration maxLatency, SplittableRandom random, Consumer<Runnable> scheduleRecovery) {
        this.cluster = cluster;
        this.random = random;
        this.scheduleRecovery = scheduleRecovery;
        network = cluster.getNetwork();
        normalConditions = NetworkConditions.RELIABLE.withLatency(maxLatency.dividedBy(4), maxLatency);
        conditions = normalConditions;
        network.setConditions(conditions);
    }

    void stopFaults() {
        setConditions(normalConditions);
        network.healPartitions();
    }

    /** Cuts serverId and possibly others off from the rest, or from only some of the rest. */
    void partitionNetwork(int serverId, boolean isOneWay) {
        List<Integer> serverIds = new ArrayList<>(cluster.getServerIds());
        Collections.shuffle(serverIds, random);
        Collections.swap(serverIds, 0, serverIds.indexOf(serverId));
        int splitIndex = drawLogUniform(random, 1, Math.max(1, serverIds.size() / 2));
        int endIndex = drawChance(random, 0.7) ? serverIds.size() : random.nextInt(splitIndex, serverIds.size() + 1);
        List<List<Integer>> sides = List.of(serverIds.subList(0, splitIndex), serverIds.subList(splitIndex, endIndex));
        List<List<Integer>> orderedSides = random.nextBoolean() ? sides : sides.reversed();
        LOGGER.info("blocking links between {}", orderedSides);
        for (int senderId : orderedSides.getFirst()) {
            orderedSides.getLast().forEach(receiverId -> network.blockLink(senderId, receiverId));
        }
        if (!isOneWay) {
            network.partitionServers(sides.getFirst(), sides.getLast());
        }
        scheduleRecovery.accept(() -> {
            LOGGER.info("healing partitions");
            network.healPartitions();
        });
    }

    void delayLinks(int senderId) {
        Duration delay = drawMillis(random, 20, FaultInjector.MAX_FAULT_MILLIS);
        List<Integer> receiverIds = cluster.getServerIds().stream()
                .filter(_ -> drawChance(random, 0.6))
                .toList();
        LOGGER.info("delaying the links to {} by {}", receiverIds, delay);
        receiverIds.forEach(id -> network.setLinkDelay(senderId, id, delay));
        scheduleRecovery.accept(() -> receiverIds.forEach(id -> network.setLinkDelay(senderId, id, Duration.ZERO)));
    }

    void slowServer(int serverId) {
        Duration meanDelay = drawMillis(random, 2, 12);
        LOGGER.info("delaying each frame of serverId={} by {} on average", serverId, meanDelay);
        network.setServerDelay(serverId, meanDelay);
        cluster.getScheduler()
                .schedule(
                        drawMillis(random, 2000, 2 * FaultInjector.MAX_FAULT_MILLIS)
                                .toNanos(),
                        () -> network.setServerDelay(serverId, Duration.ZERO));
    }

    void degradeNetwork(UnaryOperator<NetworkConditions> degrade) {
        setConditions(degrade.apply(conditions));
        cluster.getScheduler()
                .schedule(
                        drawMillis(random, 500, 2 * FaultInjector.MAX_FAULT_MILLIS)
                                .toNanos(),
                        () -> setConditions(normalConditions));
    }

    private void setConditions(NetworkConditions newConditions) {
        LOGGER.info("network has {}", newConditions);
        conditions = newConditions;
        network.setConditions(conditions);
    }
}
