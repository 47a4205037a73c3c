package io.stitchgraph.protocol.gateway.call;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.replication.Timeouts.STILL_UNAVAILABLE_NANOS;
import static io.stitchgraph.replication.Timeouts.UNAVAILABLE_NANOS;

import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.BallRequest;
import io.stitchgraph.protocol.message.BanGroupRequest;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.ImportRequest;
import io.stitchgraph.protocol.message.NeighborhoodRequest;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.TimeRequest;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.Replica;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a replica that answers each call. A read goes to the nearest replica and is hedged to the next when that is
 * slow or refuses. A write goes to the believed leader and follows redirects. A group that makes no progress for 2 s
 * fails its calls as unavailable. Owned by the event loop.
 */
public final class Dispatcher implements GroupCaller {

    /** A lookup without a budget checks this often for one, and for its deadline. */
    private static final long BUDGET_POLL_NANOS = 20 * MILLISECOND;

    private static final class Pending {
        final CallRequest request;
        final Call call;
        final boolean isForLeader;
        final long startNanos;
        long progressNanos;
        long retryNanos;
        int attemptCount;
        int pauseCount;
        int targetId;
        /** The group that holds up the call, which for a read of edges may be an origin or the root. */
        int awaitedGroupId;
        /** The target of the last attempt that carried the operation instead of a probe. */
        int payloadTargetId = Replica.NO_LEADER;
        /** The attemptCount before that attempt. */
        int payloadAttemptCount;
        /** False once the target of the last attempt has refused it or has disconnected. */
        boolean isAwaitingTarget;

        /** True once an attempt has gone to another server than the first. */
        boolean wasDisrupted;
        /** The replica that has last reported progress. */
        int workingId = Replica.NO_LEADER;

        /** The attempts since the last timer, which follow refusals without a pause. */
        int immediateAttemptCount;

        Pending(CallRequest request, Call call, long nowNanos) {
            this.request = request;
            this.call = call;
            isForLeader = hasEdges(request.groupRequest())
                    || request.groupRequest() instanceof BanGroupRequest
                    || request.groupRequest() instanceof StageRequest
                    || request.groupRequest() instanceof TimeRequest
                    || request.groupRequest() instanceof GroupRequest.ChangeRestore
                    || request.groupRequest() instanceof ImportRequest
                    || request.groupRequest() instanceof GroupRequest.ManageOperations
                    || request.groupRequest() instanceof GroupRequest.ChangePlacement;
            startNanos = nowNanos;
            progressNanos = nowNanos;
            awaitedGroupId = request.groupId();
        }
    }

    private final ServerContext context;
    private final Long2ObjectLinkedOpenHashMap<Pending> pendingCalls = new Long2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectOpenHashMap<Long> unavailableNanos = new Int2ObjectOpenHashMap<>();
    private final HedgePolicy hedges = new HedgePolicy();
    private final HedgeBudget hedgeBudget;
    private final ReplicaSelector selector;
    private final CoalescingTask retryTask;
    private final ResponseWindow bulkWindow;
    private final Map<GroupRequest.Scan.Kind, ResponseWindow.ItemSize> itemSizes =
            new EnumMap<>(GroupRequest.Scan.Kind.class);
    private long nextCallNumber;

    public Dispatcher(ServerContext context) {
        this.context = context;
        hedgeBudget = new HedgeBudget(context.settings().shardCount());
        selector = new ReplicaSelector(context);
        retryTask = new CoalescingTask(context, this::retryDueCalls);
        bulkWindow = new ResponseWindow(context, this, Long.MAX_VALUE);
        nextCallNumber = context.platform().random().nextLong();
        context.view()
                .addLeaderListener(groupId -> retryNow(pending -> pending.isForLeader
                        && pending.request.groupId() == groupId
                        && pending.targetId != context.view().getLeader(groupId)));
    }

    public void startCall(int groupId, GroupRequest groupRequest, Call call) {
        long nowNanos = context.getNanoTime();
        var pending = new Pending(
                new CallRequest(context.createCallId(nextCallNumber++), groupId, groupRequest), call, nowNanos);
        pendingCalls.put(pending.request.callId(), pending);
        if (HedgePolicy.isPointRead(groupRequest)) {
            hedgeBudget.recordLookup(groupId);
        }
        sendAttempt(
                pending,
                pending.isForLeader ? context.view().getLeader(groupId) : selector.chooseFirstReplica(groupId));
    }

    /** Returns the window of listings, exports and large searches. */
    public ResponseWindow getBulkWindow() {
        return bulkWindow;
    }

    /** Returns the size of the items in the last scans of kind. */
    public ResponseWindow.ItemSize getItemSize(GroupRequest.Scan.Kind kind) {
        return itemSizes.computeIfAbsent(kind, _ -> new ResponseWindow.ItemSize());
    }

    @Override
    public void callGroup(
            int groupId, GroupRequest request, BooleanSupplier isAbandoned, Consumer<@Nullable CallResponse> onEnd) {
        startCall(groupId, request, new Call() {
            @Override
            public boolean isAbandoned() {
                return isAbandoned.getAsBoolean();
            }

            @Override
            public void handleResponse(CallResponse response) {
                onEnd.accept(response);
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                onEnd.accept(null);
            }
        });
    }

    public void handleDisconnect(int serverId) {
        retryNow(pending -> pending.targetId == serverId && pending.attemptCount == 1);
    }

    public void handleResponse(int senderId, CallResponse response) {
        Pending pending = pendingCalls.get(response.callId());
        if (pending == null) {
            return;
        }
        int groupId = pending.request.groupId();
        switch (response.status()) {
            case OK, RESOLVE_AGAIN, OUTBOX_FULL -> {
                pendingCalls.remove(response.callId());
                updateRoutingState(pending, senderId);
                pending.call.handleResponse(response);
            }
            case IN_PROGRESS -> {
                pending.progressNanos = context.getNanoTime();
                pending.workingId = senderId;
                if (pending.isForLeader) {
                    context.view().setLeader(groupId, senderId);
                }
            }
            case AWAITING_GROUP -> pending.awaitedGroupId = (int) response.value();
            case UNKNOWN_CALL -> {
                // The answers to earlier probes predate the last copy of the edges.
                if (response.value() > pending.payloadAttemptCount && !pending.call.isAbandoned()) {
                    sendAttempt(pending, senderId, /* isProbe= */ false);
                    context.view().setLeader(groupId, senderId);
                }
            }
            case NOT_LEADER -> {
                int leaderId = (int) response.value();
                context.view().setLeader(groupId, leaderId);
                handleRefusal(pending, senderId, leaderId);
            }
            case NOT_SERVING ->
                handleRefusal(pending, senderId, pending.isForLeader ? Replica.NO_LEADER : findNextHost(pending));
            case VERSION_EXPIRED -> failCall(pending, ErrorCode.VERSION_EXPIRED, Request.EXPIRED_MESSAGE);
            case OVERLOADED -> handleOverload(pending, senderId);
            case ROOT_UNAVAILABLE -> failCall(pending, ErrorCode.UNAVAILABLE, describeUnavailable(Placement.ROOT));
            case OUTCOME_UNKNOWN ->
                failCall(
                        pending,
                        ErrorCode.UNAVAILABLE,
                        describeGroup(groupId) + " cannot tell whether the write took effect");
            case FAILED_PRECONDITION ->
                failCall(
                        pending,
                        ErrorCode.FAILED_PRECONDITION,
                        response.payload().openReader().readString());
            case INVALID ->
                failCall(
                        pending,
                        ErrorCode.INVALID_ARGUMENT,
                        response.payload().openReader().readString());
        }
    }

    public String describeUnavailable(int groupId) {
        String refusal = context.view().getVersionRefusal();
        String reason = refusal != null ? refusal : context.view().findSuspensionReason(groupId, context.getNanoTime());
        return reason != null ? reason : describeGroup(groupId) + " has no reachable majority";
    }

    private static boolean hasEdges(GroupRequest groupRequest) {
        return groupRequest instanceof GroupRequest.Append
                || groupRequest instanceof Shipment
                || groupRequest instanceof StageRequest.AppendEdges
                || groupRequest instanceof StageRequest.AppendReverseEntries;
    }

    private static String describeGroup(int groupId) {
        return groupId == Placement.ROOT ? "the root group" : "shard " + groupId;
    }

    private void updateRoutingState(Pending pending, int senderId) {
        int groupId = pending.request.groupId();
        long nowNanos = context.getNanoTime();
        unavailableNanos.remove(groupId);
        if (pending.isForLeader) {
            if (pending.request.groupRequest() instanceof GroupRequest.Append && !pending.wasDisrupted) {
                hedges.addAppendSample(nowNanos - pending.startNanos);
            }
            return;
        }
        selector.recordAnswer(groupId, senderId, pending.attemptCount);
        if (HedgePolicy.isPointRead(pending.request.groupRequest()) && senderId != context.serverId()) {
            hedges.addLookupSample(nowNanos - pending.progressNanos);
        } else if (HedgePolicy.isPointRead(pending.request.groupRequest())) {
            hedges.addLocalLookupSample(nowNanos - pending.progressNanos);
        }
    }

    /** A large search or listing needs every shard, so one overloaded replica must not fail all of them. */
    private void handleOverload(Pending pending, int senderId) {
        int groupId = pending.request.groupId();
        GroupRequest request = pending.request.groupRequest();
        boolean isScan = request instanceof GroupRequest.Scan
                || request instanceof NeighborhoodRequest
                || request instanceof BallRequest;
        if (isScan && isWorkedOnElsewhere(pending, senderId)) {
            return;
        }
        if (!isScan || pending.attemptCount >= context.view().getHosts(groupId).size() || pending.call.isAbandoned()) {
            failCall(pending, ErrorCode.RESOURCE_EXHAUSTED, describeGroup(groupId) + " is overloaded");
        } else if (senderId == pending.targetId) {
            sendAttempt(pending, findNextHost(pending));
        }
    }

    private boolean isWorkedOnElsewhere(Pending pending, int senderId) {
        return pending.workingId != Replica.NO_LEADER
                && pending.workingId != senderId
                && context.getNanoTime() - pending.progressNanos < UNAVAILABLE_NANOS / 2;
    }

    private void handleRefusal(Pending pending, int senderId, int nextId) {
        if (senderId != pending.targetId) {
            return;
        }
        pending.isAwaitingTarget = false;
        if (nextId != Replica.NO_LEADER
                && nextId != senderId
                && !pending.call.isAbandoned()
                && ++pending.immediateAttemptCount
                        < context.view().getHosts(pending.request.groupId()).size()) {
            sendAttempt(pending, nextId);
        } else {
            scheduleRetry(
                    pending,
                    HedgePolicy.computeRefusalPauseNanos(pending.isForLeader, pending.pauseCount++)
                            + 2 * context.getTimeouts().batchNanos());
        }
    }

    private int findNextHost(Pending pending) {
        return selector.chooseNextReplica(pending.request.groupId(), pending.targetId, pending.attemptCount);
    }

    /**
     * A retry of a call with edges is a probe, unless it goes to a new leader. Copies of the edges on a timer would
     * make a slow leader slower, until no write completes (journal/bugs/append-retries-stall-cluster.md).
     */
    private void sendAttempt(Pending pending, int targetId) {
        boolean isNewLeader = targetId != pending.payloadTargetId
                && targetId == context.view().getLeader(pending.request.groupId());
        sendAttempt(
                pending,
                targetId,
                hasEdges(pending.request.groupRequest()) && pending.attemptCount > 0 && !isNewLeader);
    }

    private void sendAttempt(Pending pending, int targetId, boolean isProbe) {
        pending.wasDisrupted |= pending.attemptCount > 0 && targetId != pending.targetId;
        pending.targetId = targetId;
        pending.isAwaitingTarget = true;
        CallRequest request = pending.request;
        if (isProbe) {
            request =
                    new CallRequest(request.callId(), request.groupId(), new GroupRequest.Probe(pending.attemptCount));
        } else {
            if (pending.attemptCount > 0) {
                pending.call.handleResend();
            }
            pending.payloadTargetId = targetId;
            pending.payloadAttemptCount = pending.attemptCount;
        }
        context.send(targetId, request);
        // The slack must not delay a refusal, which needs an attempt at each replica and then one more timeout.
        long spareNanos = pending.progressNanos + UNAVAILABLE_NANOS - context.getNanoTime();
        long retryNanos = pending.attemptCount == 0
                        && targetId == context.serverId()
                        && request.groupRequest() instanceof GroupRequest.Lookup lookup
                ? hedges.computeLocalRetryNanos(lookup)
                : hedges.computeRetryNanos(pending.request.groupRequest(), pending.isForLeader, pending.attemptCount);
        scheduleRetry(
                pending,
                retryNanos
                        + Math.clamp(
                                spareNanos - retryNanos,
                                0,
                                context.getTimeouts().getExtraTimeoutNanos()));
        pending.attemptCount++;
    }

    private void scheduleRetry(Pending pending, long delayNanos) {
        pending.retryNanos = context.getNanoTime() + delayNanos;
        retryTask.runWithin(delayNanos);
    }

    private void retryNow(Predicate<Pending> filter) {
        for (Pending pending : pendingCalls.values()) {
            if (filter.test(pending)) {
                pending.isAwaitingTarget = false;
                scheduleRetry(pending, 0);
            }
        }
    }

    private void retryDueCalls() {
        long nowNanos = context.getNanoTime();
        long delayNanos = Long.MAX_VALUE;
        List<Pending> dueCalls = new ArrayList<>();
        for (Pending pending : pendingCalls.values()) {
            if (pending.retryNanos - nowNanos <= 0) {
                dueCalls.add(pending);
            } else {
                delayNanos = Math.min(delayNanos, pending.retryNanos - nowNanos);
            }
        }
        dueCalls.forEach(pending -> retryCall(pending, nowNanos));
        if (delayNanos != Long.MAX_VALUE) {
            retryTask.runWithin(
                    Math.max(delayNanos, MILLISECOND + context.getTimeouts().batchNanos()));
        }
    }

    private void retryCall(Pending pending, long nowNanos) {
        int groupId = pending.request.groupId();
        List<Integer> hosts = context.view().getHosts(groupId);
        Long lastUnavailableNanos = unavailableNanos.get(groupId);
        boolean wasUnavailable = lastUnavailableNanos != null && nowNanos - lastUnavailableNanos < UNAVAILABLE_NANOS;
        long limitNanos = wasUnavailable ? STILL_UNAVAILABLE_NANOS : UNAVAILABLE_NANOS;
        pending.immediateAttemptCount = 0;
        if (pending.call.isAbandoned()) {
            pendingCalls.remove(pending.request.callId());
        } else if (nowNanos - pending.progressNanos > limitNanos && pending.attemptCount > hosts.size()) {
            String reason = describeUnavailable(pending.awaitedGroupId);
            if (pending.awaitedGroupId == groupId) {
                unavailableNanos.put(groupId, Long.valueOf(nowNanos));
            } else {
                reason = "some edges have not reached their shard, because " + reason;
            }
            failCall(pending, ErrorCode.UNAVAILABLE, reason);
        } else if (pending.isForLeader) {
            // A leader that has gone silent cannot redirect, so every other attempt asks another replica.
            int leaderId = context.view().getLeader(groupId);
            boolean isLeaderSilent = pending.attemptCount > 1
                    && pending.targetId == leaderId
                    && nowNanos - pending.progressNanos
                            > 3
                                    * context.getTimeouts()
                                            .extendTimeout(HedgePolicy.computeSlowNanos(pending.request.groupRequest()))
                                    / 2;
            sendAttempt(
                    pending,
                    isLeaderSilent ? hosts.get(context.platform().random().nextInt(hosts.size())) : leaderId);
        } else {
            long delayNanos = wasUnavailable ? 0 : acquireHedge(pending, nowNanos);
            if (delayNanos > 0) {
                scheduleRetry(pending, Math.min(delayNanos, BUDGET_POLL_NANOS));
            } else {
                context.addCount(Counter.HEDGED_LOOKUPS, 1);
                sendAttempt(pending, findNextHost(pending));
            }
        }
    }

    /** Returns how long the next attempt of a read must wait. One that follows a refusal or a disconnect is no hedge. */
    private long acquireHedge(Pending pending, long nowNanos) {
        // In a smaller cluster, the attempts of many lookups share a frame.
        return pending.isAwaitingTarget
                        && HedgePolicy.isPointRead(pending.request.groupRequest())
                        && context.view().hasDedicatedRelays()
                ? hedgeBudget.acquireAttempt(
                        pending.request.groupId(), pending.attemptCount, nowNanos - pending.startNanos)
                : 0;
    }

    private void failCall(Pending pending, ErrorCode code, String message) {
        pendingCalls.remove(pending.request.callId());
        pending.call.handleFailure(code, message);
    }
}
