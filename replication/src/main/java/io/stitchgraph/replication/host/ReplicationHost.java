package io.stitchgraph.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.replication.Timeouts;
import io.stitchgraph.replication.Transport;
import io.stitchgraph.replication.archive.ArchiveStore;
import io.stitchgraph.replication.checkpoint.CheckpointStore;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.PeerMonitor;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.log.LogRecovery;
import io.stitchgraph.replication.log.LogStore;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.MessageCodec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The Raft replicas of one server, which share a write-ahead log, a heartbeat to each peer and a timer. All methods
 * are called on the event loop. docs/internals/replication.md describes the design.
 */
public final class ReplicationHost {
    private static final int MAX_GROUP_ID = 4096;
    static final long FAST_TICK_NANOS = MILLISECONDS.toNanos(10);
    static final long NORMAL_TICK_NANOS = PeerMonitor.LEADER_INTERVAL_NANOS;

    /** The period while every replica is idle. Each such tick sends the heartbeats to and from leaders. */
    private static final long IDLE_TICK_NANOS = MILLISECONDS.toNanos(250);

    /** A tick that is this late shows that the process was paused. */
    private static final long LATE_TICK_NANOS = MILLISECONDS.toNanos(100);

    private final EventLoop loop;
    private final Scrubber scrubber;
    private final LogStore store;
    private final GroupContext.Services services;
    private final CheckpointStore checkpoints;
    private final ArchiveStore archives;
    private final Map<Integer, GroupReplica> replicas = new TreeMap<>();
    private final MessageCodec.Handler messageHandler = new MessageHandler();
    private EventLoop.@Nullable Timer tickTimer;
    private long tickDeadlineNanos;
    private boolean wasLastTickLate;
    private boolean usesChecksums;

    private ReplicationHost(
            Platform platform, Transport transport, int serverId, boolean isFounding, int checkpointBytes) {
        loop = platform.loop();
        scrubber = new Scrubber(loop, checkpointBytes);
        Directory directory = platform.dataDirectory().openDirectory(LogStore.DIRECTORY_NAME);
        long binding = FileBinding.computeForServer(platform, serverId);
        store = new LogStore(platform, directory, isFounding, checkpointBytes, binding, scrubber);
        checkpoints = new CheckpointStore(
                platform, directory.openDirectory(CheckpointStore.DIRECTORY_NAME), store.getStoredLogs(), scrubber);
        archives = new ArchiveStore(platform, directory.openDirectory(ArchiveStore.DIRECTORY_NAME), store, scrubber);
        var monitor = new PeerMonitor(platform, transport, replicas, store::getSyncNanos);
        services = new GroupContext.Services(serverId, platform, transport, checkpointBytes, monitor, new ByteWriter());
    }

    /**
     * Recovers the log in the subdirectory "raft" of the data directory, or creates it. Blocks.
     *
     * @param isFounding true for the first start of a server at cluster creation; ignored if a log exists
     * @param checkpointBytes the size of a group's entries between two checkpoints
     */
    public static ReplicationHost open(
            Platform platform, Transport transport, int serverId, boolean isFounding, int checkpointBytes) {
        if (serverId < 0 || checkpointBytes <= 0) {
            throw new IllegalArgumentException(
                    "serverId=%d must not be negative and checkpointBytes=%d must be positive"
                            .formatted(serverId, checkpointBytes));
        }
        return new ReplicationHost(platform, transport, serverId, isFounding, checkpointBytes);
    }

    /**
     * Binds the log and the checkpoints that release 0.3.0 has written to this cluster and server, and leaves bound
     * files as they are. {@link #open} accepts only bound files. Blocks, and may be repeated after a crash.
     */
    public static void bindFiles(Platform platform, int serverId) {
        Directory directory = platform.dataDirectory().openDirectory(LogStore.DIRECTORY_NAME);
        LogRecovery.bindSegments(directory, FileBinding.computeForServer(platform, serverId));
        CheckpointStore.sealCheckpoints(platform, directory.openDirectory(CheckpointStore.DIRECTORY_NAME));
    }

    /**
     * Deletes the entries that are kept for absent replicas. A replica whose log ends before the others' checkpoints then takes a
     * checkpoint, which replaces the entries that a migration cannot compare. Call it before {@link #open}. Blocks.
     */
    public static void deleteArchives(Platform platform) {
        Directory directory = platform.dataDirectory().openDirectory(LogStore.DIRECTORY_NAME);
        directory.deleteEntry(ArchiveStore.DIRECTORY_NAME);
        directory.sync();
    }

    /** Returns the server's scrubber, to which the owners of other files add them. */
    public Scrubber getScrubber() {
        return scrubber;
    }

    public void addMetrics(Map<String, Long> counters, Map<String, Long> gauges) {
        scrubber.addMetrics(counters, gauges);
        counters.put("archived_entries_fetched", archives.getFetchedEntryCount());
        counters.put("checkpoints_discarded", checkpoints.getDiscardCount());
        gauges.put("log_archive_bytes", archives.getDiskBytes());
    }

    /** Returns true if any group's log or checkpoint here has an entry. */
    public boolean hasEntries() {
        return store.getStoredLogs().stream()
                .anyMatch(log -> log.getLastPosition().term() > 0);
    }

    /** Returns the last position and the recent term ends of the group's log, as a checkpoint without files, or null. */
    public @Nullable Checkpoint summarizeLog(int groupId) {
        GroupLog log = store.findStoredLog(groupId);
        return log == null ? null : log.createCheckpoint("", log.getLastIndex());
    }

    /** Returns true if the group has a log here, and the log that summary describes continues its committed entries. */
    public boolean isLogPrefix(int groupId, Checkpoint summary) {
        GroupLog log = store.findStoredLog(groupId);
        return log != null
                && log.getCommitIndex() <= summary.getIndex()
                && !summary.conflictsWith(log.getPosition(log.getCommitIndex()))
                && !hasOtherContent(log, summary);
    }

    /** Returns true if the log that summary describes has another entry at an index that is committed here. */
    public boolean conflictsWithLog(int groupId, Checkpoint summary) {
        GroupLog log = store.findStoredLog(groupId);
        if (log == null) {
            return false;
        }
        Checkpoint committed = log.createCheckpoint("", log.getCommitIndex());
        return summary.conflictsWith(committed.position())
                || committed.conflictsWith(summary.position())
                || hasOtherContent(log, summary);
    }

    private static boolean hasOtherContent(GroupLog log, Checkpoint summary) {
        return log.hasOtherContentAt(summary.position())
                || summary.termEnds().stream().anyMatch(log::hasOtherContentAt);
    }

    public FilePurge startPurge() {
        return new FilePurge(replicas, store, checkpoints);
    }

    /** Returns the groups that have state here, whether or not they have been started, in ascending order. */
    public Set<Integer> getStoredGroupIds() {
        var groupIds = new TreeSet<Integer>();
        store.getStoredLogs().forEach(log -> groupIds.add(log.getGroupId()));
        return groupIds;
    }

    /**
     * Starts this server's replica of a group. The first call to machine comes after this method has returned.
     *
     * @param foundingVoters the group's voters at cluster creation, equal on all servers; a server that is not among
     *     them waits to be added as a learner
     */
    public Replica startReplica(int groupId, List<Integer> foundingVoters, StateMachine machine) {
        var membership = new Membership(foundingVoters, List.of());
        if (groupId < 0 || groupId > MAX_GROUP_ID || replicas.containsKey(groupId)) {
            throw new IllegalArgumentException(
                    "groupId=%d must be from 0 to %d and not yet started".formatted(groupId, MAX_GROUP_ID));
        }
        if (!membership.isValid()) {
            throw new IllegalArgumentException("foundingVoters=" + foundingVoters + " is empty or repeats an id");
        }
        GroupLog log = store.openLog(groupId, membership, services.serverId());
        var replica = new GroupReplica(
                services, checkpoints, archives, log, machine, this::scheduleTick, () -> usesChecksums);
        replicas.put(groupId, replica);
        scheduleTick(0);
        return replica;
    }

    /**
     * Creates the cluster as isFounding of {@link #open} does, but on a running server. It changes only the empty replicas
     * of founding members that know of no election. onDurable receives their number.
     */
    public void bootstrapReplicas(IntConsumer onDurable) {
        int replicaCount = (int) replicas.values().stream()
                .filter(GroupReplica::bootstrapReplica)
                .count();
        store.runWhenDurable(() -> onDurable.accept(replicaCount));
    }

    /** Tells the peers whether this process is about to end, so that their stop records do not name it. */
    public void setStopping(boolean isStopping) {
        services.monitor().setStopping(isStopping);
    }

    /**
     * Writes a stop record if the group needs its replica here for a majority, and then stops that replica. End the
     * process once onDurable runs. The group must have no witness, which could verify a run that the confirmer misses.
     */
    public void recordStop(int groupId, Runnable onDurable) {
        GroupReplica replica = replicas.get(groupId);
        if (replica == null) {
            onDurable.run();
            return;
        }
        replica.recordStop(services.platform().marker().outlivesProcess(), hasRecord -> {
            if (hasRecord) {
                replicas.remove(groupId);
                replica.stop();
                store.runWhenDurable(onDurable);
            } else {
                onDurable.run();
            }
        });
    }

    /** Stops the group's replica, if it was started, and keeps its log and checkpoint. It may be started again. */
    public void stopReplica(int groupId) {
        GroupReplica replica = replicas.remove(groupId);
        if (replica != null) {
            replica.stop();
        }
        archives.deleteGroup(groupId, () -> {});
    }

    /**
     * Returns the group's committed position if the replica here is in contact with a verified majority, and serverId is
     * in neither its committed nor its newest membership. Otherwise returns null.
     */
    public @Nullable LogPosition findCommitWithout(int groupId, int serverId) {
        GroupReplica replica = replicas.get(groupId);
        GroupLog log = store.findStoredLog(groupId);
        if (replica == null
                || log == null
                || !replica.hasMajorityContact()
                || log.getMembership().isMember(serverId)
                || log.getMembershipAt(log.getCommitIndex()).isMember(serverId)) {
            return null;
        }
        return log.getPosition(log.getCommitIndex());
    }

    /** Returns true if a log that is committed up to committed continues every entry of the group that is committed here. */
    public boolean isCoveredBy(int groupId, LogPosition committed) {
        GroupLog log = store.findStoredLog(groupId);
        if (log == null) {
            return true;
        }
        LogPosition ownCommitted = log.getPosition(log.getCommitIndex());
        return committed.equals(ownCommitted)
                || (committed.index() > ownCommitted.index() && committed.term() >= ownCommitted.term());
    }

    /** Returns true while the group's replica has yet to restore its checkpoint or to apply its committed entries. */
    public boolean isReplaying(int groupId) {
        GroupReplica replica = replicas.get(groupId);
        return replica != null && replica.isReplaying();
    }

    /** Returns the log of one of {@link #getStoredGroupIds}. The caller must not change it. */
    public GroupLog getStoredLog(int groupId) {
        return Objects.requireNonNull(store.findStoredLog(groupId));
    }

    /** Returns why the group's replica cannot read its checkpoint, or null. */
    public @Nullable String findStateDamage(int groupId) {
        GroupReplica replica = replicas.get(groupId);
        return replica == null ? null : replica.findStateDamage();
    }

    /** Stops the group's replica, if it was started, and deletes its state. The group may be started here again. */
    public void removeReplica(int groupId) {
        stopReplica(groupId);
        GroupLog log = store.findStoredLog(groupId);
        if (log != null) {
            checkpoints.deleteOrphans(groupId);
            String checkpointName = log.getCheckpoint().name();
            store.removeLog(log, () -> checkpoints.releaseDirectory(checkpointName));
        }
    }

    /**
     * Handles a message from a peer's {@link Transport}. One for a group that is not started here is dropped.
     *
     * @throws io.stitchgraph.platform.CorruptDataException if message is malformed
     */
    public void handleMessage(int senderId, ByteReader message) {
        if (senderId != services.serverId()) {
            MessageCodec.decodeMessage(senderId, message, messageHandler);
        }
    }

    /** Makes each leader begin the checksums of {@link LogPosition} with its next payload. Every peer must be able to read them. */
    public void enableChecksums() {
        usesChecksums = true;
    }

    public void setTimeouts(Timeouts timeouts) {
        services.monitor().setTimeouts(timeouts);
    }

    /** Takes a hint that the process of serverId has ended: the groups that it led start an election at once. */
    public void handleDisconnect(int serverId) {
        List.copyOf(replicas.values()).forEach(replica -> replica.handleDisconnect(serverId));
    }

    /** Call it before a message of serverId that may have overtaken earlier ones, or been overtaken, on another route. */
    public void handleRouteChange(int serverId) {
        services.monitor().handleRouteChange(serverId);
    }

    /** Makes sure that a tick comes within delayNanos. */
    private void scheduleTick(long delayNanos) {
        long deadlineNanos = loop.getNanoTime() + delayNanos;
        if (tickTimer == null || deadlineNanos - tickDeadlineNanos < 0) {
            if (tickTimer != null) {
                tickTimer.cancel();
            }
            tickDeadlineNanos = deadlineNanos;
            tickTimer = loop.schedule(delayNanos, this::handleTick);
        }
    }

    private void handleTick() {
        tickTimer = null;
        // isLate suspends the failure timeouts. It is never true for two consecutive ticks, because an overloaded
        // server, whose ticks are all late, must still detect failures.
        boolean isLate = !wasLastTickLate && loop.getNanoTime() - tickDeadlineNanos > LATE_TICK_NANOS;
        wasLastTickLate = isLate;
        // The state machine of one replica may start or remove another.
        for (GroupReplica replica : List.copyOf(replicas.values())) {
            replica.handleTick(isLate);
        }
        boolean isIdle = true;
        for (GroupReplica replica : replicas.values()) {
            isIdle &= replica.updateIdleness();
        }
        services.monitor().handleTick(isIdle);
        store.handleTick(loop.getNanoTime());
        scheduleTick(isIdle ? loop.getAlignedDelay(IDLE_TICK_NANOS) : NORMAL_TICK_NANOS);
    }

    private final class MessageHandler implements MessageCodec.Handler {
        @Override
        public void handleHeartbeat(int senderId, Heartbeat heartbeat) {
            services.monitor().handleHeartbeat(senderId, heartbeat);
        }

        @Override
        public void handleGroupMessage(int senderId, int groupId, Message message) {
            GroupReplica replica = replicas.get(groupId);
            if (replica != null) {
                replica.handleMessage(senderId, message);
            }
        }
    }
}
