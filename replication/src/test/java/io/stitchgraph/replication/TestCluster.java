package io.stitchgraph.replication;

import static io.stitchgraph.replication.Replica.NO_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Network;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.platform.VolatileMarker;
import io.stitchgraph.replication.host.ReplicationHost;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.MessageCodec;
import io.stitchgraph.testkit.Scheduler;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Simulated servers that each run every group, with a {@link CheckingStateMachine} for each replica. */
public final class TestCluster {
    public final SimulatedCluster simulation;
    final int serverCount;
    public int checkpointBytes = 16 << 10;
    public int sharedFileBytes = 64;

    /** Whether entries are filled with random bytes instead of zeros. */
    public boolean hasRandomEntries;

    private final List<List<Integer>> foundingVoters;
    private final List<List<Integer>> targetVoters;
    private final List<GroupHistory> histories;
    private final Map<Integer, ServerProcess> processes = new TreeMap<>();
    private final Set<Integer> foundedServerIds = new HashSet<>();
    private long nextEntryId;
    private int loadGeneration;

    /** Sees each group message as it is sent. */
    public interface MessageFilter {
        boolean acceptMessage(int senderId, int receiverId, Message message);
    }

    public TestCluster(long seed, int serverCount, List<List<Integer>> foundingVoters) {
        simulation = new SimulatedCluster(seed);
        this.serverCount = serverCount;
        this.foundingVoters = foundingVoters;
        targetVoters = new ArrayList<>(foundingVoters);
        histories = foundingVoters.stream().map(_ -> new GroupHistory()).toList();
    }

    /** Returns a cluster in which all servers vote in group 0, not yet started. */
    public static TestCluster createGroup(long seed, int voterCount) {
        return new TestCluster(
                seed, voterCount, List.of(IntStream.range(0, voterCount).boxed().toList()));
    }

    /** Starts every server and waits until all groups have converged. */
    public TestCluster startAll() {
        IntStream.range(0, serverCount).filter(id -> !getServer(id).isRunning()).forEach(this::startServer);
        awaitConvergence();
        return this;
    }

    /** Leaves the disks no spare space, so that a replica behind the leader's log needs a checkpoint. */
    public void disableArchives() {
        IntStream.range(0, serverCount).forEach(id -> getServer(id).getDisk().setFreeBytes(1 << 29));
    }

    public void startServer(int serverId) {
        getServer(serverId).start(platform -> new ServerProcess(serverId, platform));
    }

    /** Stops a server as SIGTERM does, with a stop record for group 0, and keeps its marker. Returns early if a fault ends or delays the stop. */
    public void stopCleanly(int serverId) {
        SimulatedServer server = getServer(serverId);
        ReplicationHost host = getHost(serverId);
        var isDurable = new AtomicBoolean();
        server.execute(() -> {
            host.setStopping(true);
            host.recordStop(0, () -> isDurable.set(true));
        });
        simulation.getScheduler().runUntil(() -> isDurable.get() || !server.isRunning(), Duration.ofSeconds(1));
        server.crash();
    }

    /** Makes the first start of each server one on an empty disk, without the permission to found the cluster. */
    public void disableFounding() {
        IntStream.range(0, serverCount).forEach(foundedServerIds::add);
    }

    public SimulatedServer getServer(int serverId) {
        return simulation.getServer(serverId);
    }

    int getGroupCount() {
        return histories.size();
    }

    public GroupHistory getHistory(int groupId) {
        return histories.get(groupId);
    }

    public ReplicationHost getHost(int serverId) {
        return processes.get(serverId).host;
    }

    public VolatileMarker getMarker(int serverId) {
        return processes.get(serverId).platform.marker();
    }

    public CheckingStateMachine getMachine(int serverId, int groupId) {
        return processes.get(serverId).machines.get(groupId);
    }

    public Replica getReplica(int serverId, int groupId) {
        return getMachine(serverId, groupId).replica;
    }

    boolean isActive(int serverId) {
        return getServer(serverId).isRunning() && !getServer(serverId).isPaused();
    }

    /** Returns the active leader with the highest term, or {@link Replica#NO_LEADER}. */
    public int findLeader(int groupId) {
        return IntStream.range(0, serverCount)
                .filter(id -> isActive(id) && getReplica(id, groupId).isLeader())
                .boxed()
                .max(Comparator.comparingLong(id -> getReplica(id, groupId).getTerm()))
                .orElse(NO_LEADER);
    }

    List<Integer> getTargetVoters(int groupId) {
        return targetVoters.get(groupId);
    }

    public void setTargetVoters(int groupId, List<Integer> serverIds) {
        targetVoters.set(groupId, serverIds);
        processes
                .values()
                .forEach(process -> process.machines.get(groupId).replica.setTargetVoters(serverIds, _ -> true));
    }

    public boolean hasReachedTarget(int groupId) {
        int leaderId = findLeader(groupId);
        return leaderId != NO_LEADER && getReplica(leaderId, groupId).hasReachedTargetVoters();
    }

    /** Deletes a server's replica and starts an empty one. */
    public void recreateReplica(int serverId, int groupId) {
        ServerProcess process = processes.get(serverId);
        process.host.removeReplica(groupId);
        process.machines.get(groupId).markRemoved();
        assertThat(process.host.getStoredGroupIds()).doesNotContain(groupId);
        process.startReplica(groupId);
    }

    /** Offers a unique entry to every active replica, so that stale leaders append too. */
    public void appendEntry(int groupId, int entryBytes) {
        for (int serverId = 0; serverId < serverCount; serverId++) {
            if (isActive(serverId) && getReplica(serverId, groupId).isLeader()) {
                byte[] entry =
                        Arrays.copyOf(new ByteWriter().writeLong(nextEntryId++).toByteArray(), entryBytes);
                if (hasRandomEntries) {
                    new SplittableRandom(nextEntryId).nextBytes(entry);
                }
                getReplica(serverId, groupId).appendEntry(entry);
            }
        }
    }

    /** Appends entryCount entries to group 0, one at a time, and waits for each to commit. */
    public void commitEntries(int entryCount, int entryBytes) {
        for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
            waitUntil("a leader", () -> findLeader(0) != NO_LEADER);
            int previousCount = getHistory(0).getEntryCount();
            appendEntry(0, entryBytes);
            waitUntil("a commit", () -> getHistory(0).getEntryCount() > previousCount);
        }
    }

    /** Runs task at each interval until {@link #stopLoad}. */
    public void startLoad(Duration interval, Runnable task) {
        int generation = loadGeneration;
        simulation.getScheduler().schedule(interval.toNanos(), () -> {
            if (generation == loadGeneration) {
                task.run();
                startLoad(interval, task);
            }
        });
    }

    public void stopLoad() {
        loadGeneration++;
    }

    /** Drops the group messages that filter rejects. Heartbeats always pass. */
    public void setMessageFilter(MessageFilter filter) {
        simulation.getNetwork().setFilter((senderId, receiverId, frame) -> {
            Message message = decodeMessage(frame);
            return message == null || filter.acceptMessage(senderId, receiverId, message);
        });
    }

    public static byte[] encodeMessage(int groupId, Message message) {
        return MessageCodec.encodeMessage(groupId, message, new ByteWriter()).toByteArray();
    }

    /** Returns the group message in frame, or null for a heartbeat. */
    public static Message decodeMessage(byte[] frame) {
        List<Message> messages = new ArrayList<>();
        MessageCodec.decodeMessage(0, new ByteReader(frame), new MessageCodec.Handler() {
            @Override
            public void handleHeartbeat(int senderId, Heartbeat heartbeat) {}

            @Override
            public void handleGroupMessage(int senderId, int groupId, Message message) {
                messages.add(message);
            }
        });
        return messages.isEmpty() ? null : messages.getFirst();
    }

    /** Returns why a server's replica of group 0 waits, or null. */
    public String getWaitReason(int serverId) {
        return getReplica(serverId, 0).getStatus().waitReason();
    }

    public void runForMillis(long millis) {
        simulation.getScheduler().runFor(Duration.ofMillis(millis));
    }

    /** Returns the simulated time that passed until condition became true. */
    public Duration waitUntil(String description, BooleanSupplier condition) {
        Scheduler scheduler = simulation.getScheduler();
        long startNanos = scheduler.getNanoTime();
        if (!scheduler.runUntil(condition, Duration.ofSeconds(40))) {
            throw new AssertionError("timeout while waiting for " + description + ":\n" + describeReplicas());
        }
        return Duration.ofNanos(scheduler.getNanoTime() - startNanos);
    }

    /** Waits until each group has its target voters, and all of them are healthy and have applied every entry. */
    public void awaitConvergence() {
        waitUntil("convergence", () -> IntStream.range(0, getGroupCount()).allMatch(this::hasConverged));
    }

    public boolean isHealthy(int serverId, int groupId) {
        return isActive(serverId)
                && getReplica(serverId, groupId).hasMajorityContact()
                && getReplica(serverId, groupId).getStatus().waitReason() == null;
    }

    private boolean hasConverged(int groupId) {
        return hasReachedTarget(groupId)
                && getTargetVoters(groupId).stream()
                        .allMatch(id -> isActive(id)
                                && getMachine(id, groupId).lastIndex
                                        == getHistory(groupId).getLastIndex()
                                && isHealthy(id, groupId));
    }

    private String describeReplicas() {
        var text = new StringBuilder("targetVoters=" + targetVoters + "\n");
        processes.forEach((serverId, process) -> process.machines.forEach(
                (groupId, machine) -> text.append("serverId=%d isActive=%b groupId=%d leaderId=%d voters=%s %s%n"
                        .formatted(
                                serverId,
                                isActive(serverId),
                                groupId,
                                machine.replica.getLeaderId(),
                                machine.replica.getVoters(),
                                machine.replica.getStatus()))));
        return text.toString();
    }

    /** One run of a server. */
    private final class ServerProcess implements Network.Listener {
        private final int serverId;
        private final Platform platform;
        private final ReplicationHost host;
        private final Map<Integer, CheckingStateMachine> machines = new TreeMap<>();

        ServerProcess(int serverId, Platform platform) {
            this.serverId = serverId;
            this.platform = platform;
            Map<Integer, String> addresses = new TreeMap<>();
            IntStream.range(0, serverCount).forEach(id -> addresses.put(id, "server-" + id));
            platform.network().setAddresses(addresses);
            host = ReplicationHost.open(
                    platform,
                    (receiverId, message) ->
                            platform.network().sendFrame(receiverId, message.getArray(), message.getLength()),
                    serverId,
                    !foundedServerIds.contains(serverId),
                    checkpointBytes);
            host.enableChecksums();
            foundedServerIds.add(serverId);
            IntStream.range(0, getGroupCount()).forEach(this::startReplica);
            processes.put(serverId, this);
        }

        void startReplica(int groupId) {
            var machine = new CheckingStateMachine(serverId, getHistory(groupId), platform.loop(), sharedFileBytes);
            machine.replica = host.startReplica(groupId, foundingVoters.get(groupId), machine);
            machine.replica.setTargetVoters(getTargetVoters(groupId), _ -> true);
            machines.put(groupId, machine);
        }

        @Override
        public void handleFrame(int senderId, byte[] frame) {
            host.handleMessage(senderId, new ByteReader(frame));
        }

        @Override
        public void handleDisconnect(int disconnectedId) {
            host.handleDisconnect(disconnectedId);
        }
    }
}
