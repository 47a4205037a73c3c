package io.stitchgraph.simulation;

import io.stitchgraph.testkit.Scheduler;
import io.stitchgraph.testkit.SimulatedNetwork;
import io.stitchgraph.testkit.SimulatedServer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The network of small virtual machines whose packets pass a tunnel on their own cores. Each frame waits in the queue of
 * its sender and in that of its receiver, for a core at each, and for the end of their stalls. The stalls depend only on the
 * seed, so two builds meet the same ones. journal/commit-path.md compares it with real machines.
 */
final class LoadedNetwork implements SimulatedNetwork.DelayModel {
    private static final long WIRE_NANOS = 550_000;

    /** A machine saturates at 15,000 frames a second in each direction, which are 20,000 packets with acknowledgements. */
    private static final long FRAME_NANOS = 28_000;

    private static final long NANOS_PER_BYTE = 8;

    /** The mean wait for a core is the sum of the first, and of the second times the queue's utilization. */
    private static final double IDLE_WAIT_NANOS = 170_000;

    private static final double BUSY_WAIT_NANOS = 550_000;

    private static final double UTILIZATION_WINDOW_NANOS = 50e6;

    /** The share of the time in which a machine stalls is log-normal: 6% at the median, and 17% for every tenth. */
    private static final double MEDIAN_STALL_SHARE = 0.06;

    private static final double STALL_SHARE_SIGMA = 0.8;
    private static final double MAX_STALL_SHARE = 0.4;

    /** The share is drawn again after this mean time. */
    private static final double STALL_PERIOD_NANOS = 10e9;

    /** The length of a stall is log-normal. Its median is the sum of the first, and of the second times the share. */
    private static final double BASE_STALL_NANOS = 1e6;

    private static final double SHARE_STALL_NANOS = 12e6;

    private static final long ECHO_INTERVAL_NANOS = 100_000;

    private final class Machine {
        final SplittableRandom stallRandom;
        final @Nullable SimulatedServer server;
        double stallShare;
        long periodEndNanos;
        long queueEndNanos;
        long lastFrameNanos;
        double utilization;

        /** server is null for a client. */
        Machine(SplittableRandom stallRandom, @Nullable SimulatedServer server) {
            this.stallRandom = stallRandom;
            this.server = server;
            scheduleStall();
        }

        /** Returns when a frame that reaches the queue now has passed this machine. An echo has no cost. */
        long enqueueFrame(int byteCount) {
            long nowNanos = scheduler.getNanoTime();
            long costNanos = byteCount == 0 ? 0 : FRAME_NANOS + NANOS_PER_BYTE * byteCount;
            utilization = utilization * Math.exp((lastFrameNanos - nowNanos) / UTILIZATION_WINDOW_NANOS)
                    + costNanos / UTILIZATION_WINDOW_NANOS;
            lastFrameNanos = nowNanos;
            queueEndNanos = Math.max(nowNanos, queueEndNanos) + costNanos;
            return queueEndNanos
                    + (long)
                            (random.nextExponential() * (IDLE_WAIT_NANOS + BUSY_WAIT_NANOS * Math.min(utilization, 1)));
        }

        private void scheduleStall() {
            if (scheduler.getNanoTime() >= periodEndNanos) {
                stallShare = Math.min(
                        MAX_STALL_SHARE, MEDIAN_STALL_SHARE * Math.exp(STALL_SHARE_SIGMA * stallRandom.nextGaussian()));
                periodEndNanos = scheduler.getNanoTime() + (long) (stallRandom.nextExponential() * STALL_PERIOD_NANOS);
            }
            double medianNanos = BASE_STALL_NANOS + SHARE_STALL_NANOS * stallShare;
            double meanGapNanos = medianNanos * Math.exp(0.5) * (1 / stallShare - 1);
            long stallNanos = (long) (medianNanos * Math.exp(stallRandom.nextGaussian()));
            scheduler.schedule((long) (stallRandom.nextExponential() * meanGapNanos), () -> startStall(stallNanos));
        }

        private void startStall(long stallNanos) {
            queueEndNanos = Math.max(scheduler.getNanoTime(), queueEndNanos) + stallNanos;
            if (server != null) {
                server.pause();
            }
            scheduler.schedule(stallNanos, () -> {
                if (server != null) {
                    server.resume();
                }
                scheduleStall();
            });
        }
    }

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final int serverCount;
    private final Machine[] machines;

    // By sender and receiver, for the order of each link.
    private final long[][] lastArrivalNanos;
    private final long[][] lastDeliveryNanos;

    private final List<Long> echoNanos = new ArrayList<>();

    /** The ids of the clients' machines follow those of the servers. */
    LoadedNetwork(GraphCluster cluster, int clientCount, long seed) {
        scheduler = cluster.getScheduler();
        serverCount = cluster.getServerIds().size();
        random = new SplittableRandom(seed);
        machines = new Machine[serverCount + clientCount];
        Arrays.setAll(machines, id -> new Machine(random.split(), id < serverCount ? cluster.getServer(id) : null));
        lastArrivalNanos = new long[machines.length][machines.length];
        lastDeliveryNanos = new long[machines.length][machines.length];
    }

    int getMachineCount() {
        return machines.length;
    }

    @Override
    public void transmitFrame(int senderId, int receiverId, int byteCount, Runnable onArrival) {
        long arrivalNanos = machines[senderId].enqueueFrame(byteCount) + WIRE_NANOS;
        scheduleInOrder(
                lastArrivalNanos[senderId],
                receiverId,
                arrivalNanos,
                () -> scheduleInOrder(
                        lastDeliveryNanos[senderId],
                        receiverId,
                        machines[receiverId].enqueueFrame(byteCount),
                        onArrival));
    }

    /** Starts to send echoes between random servers. */
    void startEchoes() {
        int senderId = random.nextInt(serverCount);
        int receiverId = (senderId + 1 + random.nextInt(serverCount - 1)) % serverCount;
        long startNanos = scheduler.getNanoTime();
        transmitFrame(
                senderId,
                receiverId,
                0,
                () -> transmitFrame(
                        receiverId, senderId, 0, () -> echoNanos.add(scheduler.getNanoTime() - startNanos)));
        scheduler.schedule(ECHO_INTERVAL_NANOS, this::startEchoes);
    }

    List<Long> getEchoNanos() {
        return echoNanos;
    }

    private void scheduleInOrder(long[] lastNanos, int receiverId, long nanos, Runnable task) {
        lastNanos[receiverId] = Math.max(lastNanos[receiverId], nanos);
        scheduler.schedule(lastNanos[receiverId] - scheduler.getNanoTime(), task);
    }
}
