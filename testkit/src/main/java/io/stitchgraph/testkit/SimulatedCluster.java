package io.stitchgraph.testkit;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * The entry point: servers, their network and virtual time, all determined by one seed. Nothing in this package is
 * thread-safe, and separate clusters share no state.
 *
 * {@snippet :
 * var cluster = new SimulatedCluster(seed);
 * Platform platform = cluster.getServer(1).start();
 * cluster.getServer(1).setListener(listener);
 * cluster.getScheduler().runFor(Duration.ofSeconds(1));
 * cluster.getServer(1).losePower();
 * }
 */
public final class SimulatedCluster {
    private final Scheduler scheduler = new Scheduler();
    private final Map<Integer, SimulatedServer> servers = new TreeMap<>();
    private final String clusterId;
    private final SplittableRandom random;
    private final SimulatedNetwork network;

    public SimulatedCluster(long seed) {
        this(seed, "seed" + Long.toUnsignedString(seed));
    }

    /** For disks with the files of a real cluster, which are bound to its clusterId. */
    public SimulatedCluster(long seed, String clusterId) {
        this.clusterId = clusterId;
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(scheduler, random.split());
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Returns the server. The first call for serverId creates it, stopped and with an empty disk. */
    public SimulatedServer getServer(int serverId) {
        return servers.computeIfAbsent(
                serverId, id -> new SimulatedServer(clusterId, id, scheduler, network, random.split()));
    }
}
