package io.stitchgraph.replication.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.TransferLimiter;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.group.Peers;
import io.stitchgraph.replication.group.TransferPacer;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Message.AppendKind;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.message.Message.FramesRequest;
import io.stitchgraph.replication.message.Message.FramesResponse;
import io.stitchgraph.replication.raft.RaftCore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the committed entries that precede the leader's log from the peers, and appends them as if the leader had sent
 * them. Each response is queued, so the stripes of several peers interleave. It asks a peer only when no queue has the
 * next entry. A request and the queues need one of the server's permits. Owned by the event loop.
 */
public final class ArchiveFetcher {
    private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(50);
    private static final long SOURCE_TIMEOUT_NANOS = SECONDS.toNanos(3);

    /** How long queues may keep the permit from other groups. They are fetched again in the next turn. */
    private static final long MAX_HOLD_NANOS = SECONDS.toNanos(2);

    /** Bounds the entries that are appended and not yet durable or applied. */
    private static final int MAX_PENDING_BYTES = 1 << 20;

    private record Request(int sourceId, FramesRequest message, long startNanos) {}

    private final GroupContext context;
    private final GroupLog log;
    private final RaftCore core;
    private final ArchiveStore store;
    private final TransferPacer pacer;
    private final LongSupplier appliedIndex;
    private final TransferLimiter.Permit permit;
    private final Map<Integer, Deque<EntryRange>> queues = new TreeMap<>();

    /** The peers that cannot supply the entry after progressIndex. */
    private final Set<Integer> exhaustedIds = new HashSet<>();

    /** By source, the unanswered requests whose source fell silent. On a slow link their responses still arrive. */
    private final Map<Integer, Request> abandonedRequests = new TreeMap<>();

    private @Nullable Request request;
    private boolean isDecompressing;
    private boolean isActive;
    private boolean hasFailed;
    private int term;
    private long progressIndex;
    private long progressNanos;
    private long waitNanos;
    private long retryNanos;
    private long roundTripNanos;
    private long holdStartNanos;
    private long lastSendNanos;

    /** The response size that takes {@link TransferLimiter#MAX_RESPONSE_NANOS} at the rate of the last response. */
    private long linkLimitBytes = Long.MAX_VALUE;

    public ArchiveFetcher(
            GroupContext context, RaftCore core, ArchiveStore store, TransferPacer pacer, LongSupplier appliedIndex) {
        this.context = context;
        this.core = core;
        this.store = store;
        this.pacer = pacer;
        this.appliedIndex = appliedIndex;
        log = context.log;
        permit = store.fetchLimiter.createPermit(this::handleGrant);
    }

    public boolean isFetching() {
        return isActive && !hasFailed;
    }

    /** Returns whether no peer has the next entry, so that only a checkpoint helps. */
    public boolean hasFailed() {
        return hasFailed;
    }

    public void stopTransfer() {
        isActive = false;
        hasFailed = false;
        request = null;
        abandonedRequests.clear();
        waitNanos = 0;
        queues.clear();
        permit.release();
    }

    /** Starts or continues the transfer. The state machine must be running, and the log must not have diverged. */
    public void advanceTransfer() {
        if (!isActive || (term != log.getTerm() && !hasFailed)) {
            stopTransfer();
            isActive = true;
            term = log.getTerm();
            recordProgress();
        } else if (progressIndex != log.getCommitIndex()) {
            hasFailed = false;
            recordProgress();
        }
        boolean canAppend = !hasFailed && core.getLeaderId() != Replica.NO_LEADER && hasCapacity();
        boolean hasAppended = canAppend && appendNextRange();
        if (request != null && !isDecompressing && !hasAppended) {
            retryRequest(request);
        } else if (request == null && permit.isHeld() && hasQueuedRanges() && isTurnOver()) {
            if (!canAppend || hasAppended) {
                // A dropped queue may have the next entry.
                exhaustedIds.clear();
            }
            queues.clear();
            permit.release();
        }
        if (request == null && canAppend && !hasAppended) {
            requestFrames();
        }
        if (request == null && permit.isHeld() && !hasQueuedRanges()) {
            permit.release();
        }
    }

    public void handleResponse(int senderId, FramesResponse response) {
        Request abandoned = findAbandonedRequest(senderId);
        if (abandoned != null
                && abandoned.message().requestId() == response.requestId()
                && !isDecompressing
                && !hasFailed
                && acquirePermit()) {
            abandonRequest();
            request = abandonedRequests.remove(senderId);
        }
        Request answered = request;
        if (answered == null
                || isDecompressing
                || answered.sourceId() != senderId
                || answered.message().requestId() != response.requestId()) {
            return;
        }
        roundTripNanos = context.getNanoTime() - answered.startNanos();
        linkLimitBytes =
                answered.message().maxBytes() * TransferLimiter.MAX_RESPONSE_NANOS / Math.max(1, roundTripNanos);
        waitNanos = Math.max(waitNanos, MILLISECONDS.toNanos(response.waitMillis()));
        isDecompressing = true;
        store.runTask(log.getGroupId(), () -> decompressFrames(response), ranges -> {
            isDecompressing = false;
            if (answered.equals(request)) {
                request = null;
                ranges.forEach(range -> pacer.addBytes(range.byteCount(), answered.startNanos()));
                queues.put(senderId, new ArrayDeque<>(ranges));
                exhaustedIds.add(senderId);
            }
            context.scheduleStep();
        });
    }

    private static List<EntryRange> decompressFrames(FramesResponse response) {
        try {
            return response.frames().stream().map(EntryRange::decompressFrame).toList();
        } catch (CorruptDataException _) {
            return List.of();
        }
    }

    private void abandonRequest() {
        if (request != null) {
            abandonedRequests.put(request.sourceId(), request);
            request = null;
        }
    }

    /** Returns the abandoned request to sourceId if it asks for the next entry, or else null. */
    private @Nullable Request findAbandonedRequest(int sourceId) {
        Request abandoned = abandonedRequests.get(sourceId);
        return abandoned != null && abandoned.message().commitIndex() == log.getCommitIndex() ? abandoned : null;
    }

    private void handleGrant() {
        holdStartNanos = context.getNanoTime();
        context.scheduleStep();
    }

    private boolean acquirePermit() {
        if (!permit.isHeld()) {
            holdStartNanos = context.getNanoTime();
        }
        return permit.tryAcquire();
    }

    private boolean isTurnOver() {
        return store.fetchLimiter.hasWaiters() && context.getNanoTime() - holdStartNanos > MAX_HOLD_NANOS;
    }

    private boolean hasQueuedRanges() {
        return queues.values().stream().anyMatch(queue -> !queue.isEmpty());
    }

    private void recordProgress() {
        progressIndex = log.getCommitIndex();
        progressNanos = context.getNanoTime();
        exhaustedIds.clear();
    }

    private boolean hasCapacity() {
        long index = Math.min(appliedIndex.getAsLong(), log.getDurableIndex());
        return !context.isBacklogFull() && log.countBytes(index, log.getCommitIndex()) < MAX_PENDING_BYTES;
    }

    private boolean appendNextRange() {
        long commitIndex = log.getCommitIndex();
        for (Deque<EntryRange> queue : queues.values()) {
            while (!queue.isEmpty() && queue.getFirst().getLastIndex() <= commitIndex) {
                queue.removeFirst();
            }
            EntryRange range = queue.isEmpty() ? null : queue.getFirst().skipThrough(commitIndex);
            if (range != null
                    && log.containsPosition(range.previous())
                    && !log.hasOtherContent(range.previous(), range.entries())) {
                queue.removeFirst();
                core.handleAppendRequest(
                        core.getLeaderId(),
                        new AppendRequest(
                                AppendKind.ENTRIES, term, 0, range.previous(), range.getLastIndex(), range.entries()));
                store.fetchedEntryCount += range.entries().size();
                log.runWhenDurable(context::scheduleStep);
                // A timer lets the loop read from the network first.
                context.loop.schedule(0, context::scheduleStep);
                return true;
            }
        }
        return false;
    }

    /** A peer with queued ranges has sent all that it has before them, so it lacks the next entry too. */
    private void requestFrames() {
        boolean hasUnaskedMember = false;
        for (int serverId : log.getMembership().getMembers()) {
            hasUnaskedMember |= serverId != context.serverId && !isSource(serverId);
        }
        int sourceId = Replica.NO_LEADER;
        for (int serverId : context.peers.getContacts().keySet()) {
            Deque<EntryRange> queue = queues.get(serverId);
            boolean isPreferred = sourceId == Replica.NO_LEADER || sourceId == core.getLeaderId();
            if (isPreferred
                    && isSource(serverId)
                    && !exhaustedIds.contains(serverId)
                    && (queue == null || queue.isEmpty())) {
                sourceId = serverId;
            }
        }
        long now = context.getNanoTime();
        if (sourceId == Replica.NO_LEADER) {
            hasFailed = isSource(core.getLeaderId()) && (!hasUnaskedMember || now - progressNanos >= waitNanos);
        } else if (pacer.checkOpen() && acquirePermit()) {
            long maxBytes = Math.clamp(
                    Math.min(
                            TransferPacer.computeBytes(2 * roundTripNanos),
                            Math.min(linkLimitBytes, context.getMaxBacklogBytes())),
                    EntryRange.MAX_BYTES,
                    store.getMaxResponseBytes());
            Request abandoned = findAbandonedRequest(sourceId);
            abandonedRequests.remove(sourceId);
            FramesRequest message = abandoned != null
                    ? abandoned.message()
                    : new FramesRequest(
                            context.random.nextLong(), term, log.getCommitIndex(), log.getLastIndex(), (int) maxBytes);
            request = new Request(sourceId, message, now);
            lastSendNanos = now;
            retryNanos = Math.max(MIN_RETRY_NANOS, 4 * roundTripNanos);
            if (abandoned == null) {
                context.sendMessage(sourceId, message);
            }
        }
    }

    private void retryRequest(Request pending) {
        long elapsedNanos = context.getNanoTime() - pending.startNanos();
        if (!isSource(pending.sourceId())) {
            abandonRequest();
        } else if (context.monitor.confirmTimeout(pending.sourceId(), pending.startNanos() + SOURCE_TIMEOUT_NANOS)) {
            exhaustedIds.add(pending.sourceId());
            request = null;
        } else if (elapsedNanos > retryNanos
                && context.monitor.confirmRoundTrip(pending.sourceId(), lastSendNanos + MIN_RETRY_NANOS)) {
            lastSendNanos = context.getNanoTime();
            retryNanos = elapsedNanos + Math.min(elapsedNanos, SECONDS.toNanos(1));
            context.sendMessage(pending.sourceId(), pending.message());
        }
    }

    /** Returns whether serverId would answer a request, see {@link ArchiveSender}. */
    private boolean isSource(int serverId) {
        Peers.Contact contact = context.peers.getContacts().get(serverId);
        return contact != null
                && context.peers.isConnected(serverId)
                && (serverId == core.getLeaderId() || contact.report().last().term() == term);
    }
}
