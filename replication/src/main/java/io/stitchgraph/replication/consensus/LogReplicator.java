package io.stitchgraph.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.PeerMonitor;
import io.stitchgraph.replication.group.Peers;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.message.Message.AppendKind;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.message.Message.AppendResponse;
import io.stitchgraph.replication.raft.RaftCore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of log replication for one term. Owned by the event loop.
 *
 * <p>Entries are sent as soon as they are appended, in parallel with the leader's own sync, with several requests in
 * flight. A follower rejects a request that follows a lost one at once, and an empty probe detects the loss of the last
 * request, so a slow disk causes no retransmission. An entry commits once a majority of verified voters hold it durably.
 *
 * <p>A request takes a <em>route</em>: one follower, or in a burst the members of the {@link ForwardingChain}.
 */
public final class LogReplicator {
    private static final int MAX_UNCOMMITTED_BYTES = 64 << 20;
    private static final int MAX_REQUEST_ENTRIES = 512;
    private static final int MAX_REQUEST_BYTES = 256 << 10;

    /** Bounds the unacknowledged bytes for each follower, and with that how long a heartbeat can queue behind them. */
    static final int MAX_IN_FLIGHT_BYTES = 2 << 20;

    private static final long MIN_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(20);
    private static final long MAX_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(80);
    private static final long COMMIT_NOTICE_DELAY_NANOS = MILLISECONDS.toNanos(2);
    private static final long IDLE_DELAY_NANOS = SECONDS.toNanos(3);
    private static final long QUORUM_PROBE_NANOS = MILLISECONDS.toNanos(400);
    private static final long QUORUM_TIMEOUT_NANOS = MILLISECONDS.toNanos(700);

    private final GroupContext context;
    private final GroupLog log;
    private final RaftCore core;
    private final int term;
    private final long termStartIndex;
    private final Map<Integer, Follower> followers = new TreeMap<>();
    private final ForwardingChain chain;
    private final LagThrottle throttle;
    private @Nullable Membership trackedMembership;
    private long nextRequestId;

    /** Responses to earlier requests are ignored, see {@link #discardAcknowledgements}. */
    private long firstValidRequestId;

    private long awaitedIndex;
    private long lastRequestNanos;
    private boolean isCommitNoticeScheduled;
    private boolean preservesNewerLogs;

    /** The log must end with the first entry of the term. */
    public LogReplicator(GroupContext context, RaftCore core) {
        this.context = context;
        this.core = core;
        log = context.log;
        term = log.getTerm();
        termStartIndex = log.getLastIndex();
        lastRequestNanos = context.getNanoTime();
        awaitedIndex = termStartIndex - 1;
        chain = new ForwardingChain(context);
        throttle = new LagThrottle(context);
        trackMembers();
    }

    /** Returns false once the term's leadership has ended. */
    public boolean isActive() {
        return core.isLeader() && log.getTerm() == term && !context.isStopped();
    }

    public long getTermStartIndex() {
        return termStartIndex;
    }

    /** Returns whether no request has been sent for a while. Followers then allow for slower heartbeats. */
    public boolean isIdle() {
        return context.getNanoTime() - lastRequestNanos > IDLE_DELAY_NANOS;
    }

    public boolean hasCapacity() {
        return log.getLastIndex() - log.getCommitIndex() < RaftCore.MAX_UNCOMMITTED_ENTRIES
                && log.countBytes(log.getCommitIndex(), log.getLastIndex()) < MAX_UNCOMMITTED_BYTES
                && !context.isBacklogFull()
                && throttle.isOpen();
    }

    /** Returns the last index that serverId, as a verified replica, is known to hold durably. */
    long getMatchIndex(int serverId) {
        Follower follower = followers.get(serverId);
        return follower != null ? follower.matchIndex : serverId == context.serverId ? log.getDurableIndex() : 0;
    }

    /**
     * Returns whether serverId is verified, responsive, at most one window of requests behind the commit index, and
     * holds the leader's generations, which a membership change must pass on to the new voters.
     */
    boolean isCaughtUp(int serverId) {
        Follower follower = followers.get(serverId);
        if (follower == null) {
            return serverId == context.serverId;
        }
        return context.peers.isVerified(serverId)
                && context.peers.hasSameGenerations(serverId)
                && context.getNanoTime() - follower.contactNanos < QUORUM_PROBE_NANOS
                && follower.matchIndex >= Math.max(log.getBaseIndex(), termStartIndex)
                && log.countBytes(follower.matchIndex, log.getCommitIndex()) <= MAX_IN_FLIGHT_BYTES;
    }

    public boolean hasSlowCheckpoints(int serverId) {
        Follower follower = followers.get(serverId);
        return follower == null
                ? serverId == context.serverId && context.backlogMonitor.hasSlowCheckpoints()
                : follower.hasSlowCheckpoints;
    }

    boolean hasContactSince(int serverId, long startNanos) {
        Follower follower = followers.get(serverId);
        return follower == null ? serverId == context.serverId : follower.contactNanos - startNanos > 0;
    }

    /** Returns the size of the committed entries that serverId had not applied at its last response. */
    long countUnappliedBytes(int serverId) {
        Follower follower = followers.get(serverId);
        long commitIndex = log.getCommitIndex();
        return follower == null
                ? 0
                : log.countBytes(
                        Math.min(Math.max(follower.appliedIndex, log.getBaseIndex()), commitIndex), commitIndex);
    }

    /** Returns whether a probe may become due, so that ticks should be frequent. */
    public boolean isTimerActive() {
        for (Follower follower : followers.values()) {
            if ((needsProbe(follower) && isProbeNear(follower)) || isLate(follower)) {
                return true;
            }
        }
        return false;
    }

    /** Commits what a majority holds, and sends new entries. */
    public void replicateEntries() {
        trackMembers();
        if (awaitedIndex < log.getLastIndex()) {
            long byteCount = log.countBytes(Math.max(awaitedIndex, log.getBaseIndex()), log.getLastIndex());
            chain.addAppendedBytes(byteCount);
            throttle.addAppendedBytes(byteCount, followers.values());
            awaitedIndex = log.getLastIndex();
            log.runWhenDurable(context::scheduleStep);
        }
        // A lone voter leads before its vote is durable, and could otherwise lead this term again after a crash.
        if (!log.isVoteDurable()) {
            return;
        }
        long majorityIndex = log.getMembership().findMajorityValue(this::getMatchIndex);
        // A new voter counts only once its own log says that it is one, which DiskVerifier relies on.
        if (majorityIndex > log.getCommitIndex()
                && majorityIndex >= Math.max(termStartIndex, log.getMembershipIndex())) {
            core.commitEntries(majorityIndex);
            scheduleCommitNotice();
        }
        chain.updateMembers(followers.values());
        listRoutes().forEach(this::sendEntries);
    }

    /** Probes the followers whose responses are late. In the chain a probe would overtake the entries. */
    public void sendProbes() {
        long now = context.getNanoTime();
        for (Follower follower : followers.values()) {
            if (needsProbe(follower)
                    && !chain.getMembers().contains(follower)
                    && now - follower.sentNanos
                            >= follower.probeDelayNanos + context.getTimeouts().getExtraTimeoutNanos()) {
                follower.probeDelayNanos = Math.min(2 * follower.probeDelayNanos, MAX_PROBE_DELAY_NANOS);
                sendProbe(follower);
            }
        }
    }

    /** Returns false if a majority of the voters has not shown recently that it follows this leader. */
    public boolean checkQuorum() {
        for (Follower follower : followers.values()) {
            follower.wasAbsent |= !context.peers.isPresent(follower.serverId);
            if (isLate(follower)) {
                context.monitor.probePeer(follower.serverId);
            }
        }
        return log.getMembership().hasMajority(id -> {
            Follower follower = followers.get(id);
            return follower == null ? id == context.serverId : getSilenceNanos(follower) < QUORUM_TIMEOUT_NANOS;
        });
    }

    /** Forgets every acknowledgement and asks again, because one of them may come from a disk that has lost it. */
    public void discardAcknowledgements() {
        firstValidRequestId = nextRequestId;
        for (Follower follower : followers.values()) {
            follower.matchIndex = 0;
            follower.commitIndex = 0;
            follower.probeDelayNanos = MIN_PROBE_DELAY_NANOS;
            sendProbe(follower);
        }
    }

    public void handleReport(int senderId, Heartbeat.ReplicaState report) {
        Follower follower = followers.get(senderId);
        if (follower != null && report.term() == term && report.leaderId() == context.serverId) {
            follower.contactNanos = context.getNanoTime();
        }
    }

    public void handleResponse(int senderId, AppendResponse response) {
        Follower follower = followers.get(senderId);
        if (follower == null || response.term() != term || response.requestId() < firstValidRequestId) {
            return;
        }
        follower.contactNanos = context.getNanoTime();
        follower.appliedIndex = Math.min(response.appliedIndex(), log.getLastIndex());
        follower.hasSlowCheckpoints = response.hasSlowCheckpoints();
        throttle.addProgress(follower, response);
        LogPosition committed = response.committed();
        if (context.peers.updateToken(senderId, response.token())) {
            discardAcknowledgements();
        } else if (log.lacksPosition(committed) || (preservesNewerLogs && findNewerLogEnd(senderId) != null)) {
            sendRequest(List.of(follower), AppendKind.DIVERGED, log.getLastIndex(), List.of());
        } else if (response.isAccepted()) {
            handleAcceptance(follower, response);
        } else if (response.requestId() >= follower.firstRejectableRequestId) {
            follower.firstRejectableRequestId = nextRequestId;
            if (response.index() > follower.windowStartIndex) {
                // The follower is appending archived entries.
                follower.waitStartNanos = follower.contactNanos;
            }
            follower.windowStartIndex = Math.min(response.index(), log.getLastIndex());
            follower.sentIndex = follower.windowStartIndex;
            follower.isPipelined = false;
            if (follower.wasAbsent && shouldPull(follower)) {
                follower.wasAbsent = false;
                follower.pulledIndex = log.getCommitIndex();
            }
        }
    }

    /** See {@code Replica.preserveNewerLogs}. */
    public OptionalInt preserveNewerLogs() {
        preservesNewerLogs = true;
        return followers.keySet().stream()
                .filter(id -> context.peers.isConnected(id) && findNewerLogEnd(id) != null)
                .max(Comparator.comparing(id -> Objects.requireNonNull(findNewerLogEnd(id))))
                .stream()
                .mapToInt(id -> id)
                .findAny();
    }

    private @Nullable LogPosition findNewerLogEnd(int serverId) {
        Peers.Contact contact = context.peers.getContacts().get(serverId);
        LogPosition last = contact == null ? LogPosition.NONE : contact.report().last();
        return last.compareTo(log.findLastPayloadPosition()) > 0 && log.lacksPosition(last) ? last : null;
    }

    /** Pulling is slower than pushing, so it is only for a follower that no commit waits for. */
    private boolean shouldPull(Follower follower) {
        return log.countBytes(Math.max(follower.sentIndex, log.getBaseIndex()), log.getCommitIndex())
                        > MAX_REQUEST_BYTES
                && log.getMembership()
                        .hasMajority(id ->
                                id == context.serverId || (id != follower.serverId && context.peers.isCurrent(id)));
    }

    /** Returns the index after which entries are pushed to follower. */
    private long getStartIndex(Follower follower) {
        return Math.max(log.getBaseIndex(), follower.pulledIndex);
    }

    private void handleAcceptance(Follower follower, AppendResponse response) {
        long index = response.index();
        if (index > log.getLastIndex()) {
            throw new IllegalStateException("groupId=%d: serverId=%d acknowledged index=%d beyond lastIndex=%d"
                    .formatted(log.getGroupId(), follower.serverId, index, log.getLastIndex()));
        }
        if (index > follower.windowStartIndex) {
            follower.wasAbsent = false;
            follower.windowStartIndex = index;
            follower.sentIndex = Math.max(follower.sentIndex, index);
            follower.probeDelayNanos = MIN_PROBE_DELAY_NANOS;
            follower.isPipelined = true;
            follower.progressNanos = follower.contactNanos;
            follower.waitStartNanos = follower.contactNanos;
        }
        if (response.isVerified()) {
            follower.matchIndex = Math.max(follower.matchIndex, index);
        }
        follower.commitIndex =
                Math.max(follower.commitIndex, response.committed().index());
    }

    private void trackMembers() {
        Membership membership = log.getMembership();
        if (!membership.equals(trackedMembership)) {
            trackedMembership = membership;
            followers.keySet().retainAll(membership.getMembers());
            for (int serverId : membership.getMembers()) {
                if (serverId != context.serverId && !followers.containsKey(serverId)) {
                    followers.put(
                            serverId,
                            new Follower(
                                    serverId, log.getLastIndex() - 1, MIN_PROBE_DELAY_NANOS, context.getNanoTime()));
                    // An acknowledgement from before an earlier removal of this server must not count.
                    firstValidRequestId = nextRequestId;
                }
            }
        }
    }

    /** Returns the chain, if it has members, and a route of its own for each other follower. */
    private List<List<Follower>> listRoutes() {
        List<List<Follower>> routes = new ArrayList<>(followers.size());
        if (!chain.getMembers().isEmpty()) {
            routes.add(chain.getMembers());
        }
        for (Follower follower : followers.values()) {
            if (!chain.getMembers().contains(follower)) {
                routes.add(List.of(follower));
            }
        }
        return routes;
    }

    private void sendEntries(List<Follower> route) {
        long index = findLowestIndex(route, follower -> follower.sentIndex);
        long windowStartIndex =
                Math.max(findLowestIndex(route, follower -> follower.windowStartIndex), log.getBaseIndex());
        // The last member of a chain acknowledges several hops later than a majority does.
        long windowBytes = route.getFirst().isPipelined ? MAX_IN_FLIGHT_BYTES * (route.size() > 1 ? 2L : 1L) : 1;
        while (index < log.getLastIndex()
                && index >= getStartIndex(route.getFirst())
                && log.countBytes(windowStartIndex, index) < windowBytes) {
            long previousIndex = index;
            List<Entry> entries = new ArrayList<>();
            do {
                entries.add(log.getEntry(++index));
            } while (index < log.getLastIndex()
                    && entries.size() < MAX_REQUEST_ENTRIES
                    && log.countBytes(previousIndex, index + 1) <= MAX_REQUEST_BYTES);
            sendRequest(route, AppendKind.ENTRIES, previousIndex, entries);
        }
    }

    private static long findLowestIndex(List<Follower> route, ToLongFunction<Follower> getIndex) {
        long lowestIndex = Long.MAX_VALUE;
        for (Follower follower : route) {
            lowestIndex = Math.min(lowestIndex, getIndex.applyAsLong(follower));
        }
        return lowestIndex;
    }

    /** Does not count the time that a healthy follower may wait for a core. */
    private long getSilenceNanos(Follower follower) {
        return context.getNanoTime()
                - follower.contactNanos
                - context.getTimeouts().getExtraTimeoutNanos();
    }

    private boolean isLate(Follower follower) {
        long silenceNanos = getSilenceNanos(follower);
        return silenceNanos > QUORUM_PROBE_NANOS && silenceNanos < QUORUM_TIMEOUT_NANOS;
    }

    private boolean needsProbe(Follower follower) {
        return (follower.matchIndex < log.getLastIndex() || follower.commitIndex < log.getCommitIndex())
                && context.peers.isReachable(follower.serverId);
    }

    /** While more than a normal tick of the slack remains, frequent ticks would find nothing to do. */
    private boolean isProbeNear(Follower follower) {
        return context.getNanoTime() - follower.sentNanos + PeerMonitor.LEADER_INTERVAL_NANOS
                > context.getTimeouts().getExtraTimeoutNanos();
    }

    private void sendProbe(Follower follower) {
        if (log.isVoteDurable()) {
            AppendKind kind = follower.sentIndex < getStartIndex(follower) ? AppendKind.LOG_START : AppendKind.ENTRIES;
            sendRequest(List.of(follower), kind, Math.max(follower.sentIndex, getStartIndex(follower)), List.of());
        }
    }

    /** The next entries carry the commit index. It gets a message of its own only if none follow soon. */
    private void scheduleCommitNotice() {
        if (!isCommitNoticeScheduled && !followers.isEmpty()) {
            isCommitNoticeScheduled = true;
            long commitIndex = log.getCommitIndex();
            context.loop.schedule(
                    COMMIT_NOTICE_DELAY_NANOS + context.getTimeouts().getExtraTimeoutNanos() / 2,
                    () -> sendCommitNotices(commitIndex));
        }
    }

    private void sendCommitNotices(long dueCommitIndex) {
        isCommitNoticeScheduled = false;
        if (!isActive()) {
            return;
        }
        for (List<Follower> route : listRoutes()) {
            long sentIndex = findLowestIndex(route, follower -> follower.sentIndex);
            if (route.getFirst().sentCommitIndex < dueCommitIndex && sentIndex >= log.getCommitIndex()) {
                sendRequest(route, AppendKind.COMMIT_INDEX, sentIndex, List.of());
            }
        }
        if (log.getCommitIndex() > dueCommitIndex) {
            scheduleCommitNotice();
        }
    }

    private void sendRequest(List<Follower> route, AppendKind kind, long previousIndex, List<Entry> entries) {
        lastRequestNanos = context.getNanoTime();
        for (Follower follower : route) {
            follower.sentNanos = lastRequestNanos;
            follower.sentCommitIndex = log.getCommitIndex();
            if (!entries.isEmpty()) {
                if (follower.sentIndex == follower.windowStartIndex) {
                    follower.progressNanos = lastRequestNanos;
                }
                follower.sentIndex = Math.max(follower.sentIndex, previousIndex + entries.size());
            }
        }
        var request = new AppendRequest(
                kind, term, nextRequestId++, log.getPosition(previousIndex), log.getCommitIndex(), entries);
        if (route.size() == 1) {
            context.sendMessage(route.getFirst().serverId, request);
        } else {
            context.forwardRequest(
                    context.serverId,
                    route.stream().map(follower -> follower.serverId).toList(),
                    request);
        }
    }
}
