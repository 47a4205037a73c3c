package io.stitchgraph.protocol.shard.shipping;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.shard.log.EdgeOutbox;
import io.stitchgraph.protocol.shard.log.ShardLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Ships the outbox of a shard's leader, for one term. A <em>round</em> sends each destination its edges up to the logged
 * cut. It ends with a statement to the root, once each destination has confirmed them or counts as lagging. A destination
 * has one shipment in flight, and a confirmation allows a trim. Owned by the event loop.
 */
final class Shipper {
    // A shipment may have twice what has arrived since the last one, within these bounds. So it keeps up with any rate
    // of
    // writes, while the backlog of an outage leaves in entries that delay payments less.
    private static final int MIN_SHIPMENT_LIMIT_BYTES = 1 << 20;
    private static final int MAX_SHIPMENT_LIMIT_BYTES = 4 << 20;

    /** Every checkpoint has the whole outbox, and is read into one array, so a large heap must not raise its limit further. */
    private static final long MAX_OUTBOX_BYTES = 256 << 20;

    /** A longer queue does not wait for the next round. Larger shipments delay the payments that share their entries. */
    private static final int FULL_SHIPMENT_BYTES = 16 << 10;

    // Rounds are spaced by the number of pairs of shards, which bounds the cluster's rate of shipments. From 260 shards
    // they are spaced by the number of destinations, which bounds the rate of each origin.
    private static final long ROUND_NANOS_PER_PAIR = 30_000;
    private static final int MAX_ROUNDS_PER_SECOND = 10;
    private static final long MAX_ROUND_NANOS_PER_DESTINATION = 260 * ROUND_NANOS_PER_PAIR;
    private static final long REQUESTED_ROUND_NANOS_PER_PAIR = 8000;
    private static final long MAX_REQUESTED_ROUND_INTERVAL_NANOS = 500 * MILLISECOND;

    /** After a quiet time this many requested rounds wait for no interval: those of a removal's last steps, which delay writes. */
    private static final int REQUESTED_ROUND_BURST = 3;

    private static final long NO_INDEX = -1;

    /** A round that no read waits for starts this many shipments at a time, so that payments do not queue behind them all. */
    private static final int SHIPMENTS_PER_STEP = 8;

    private static final long ROUND_TIMEOUT_NANOS = 500 * MILLISECOND;
    private static final long RETRY_NANOS = 100 * MILLISECOND;
    private static final long PROGRESS_PERIOD_NANOS = 500 * MILLISECOND;

    /** The logged cut at the start of a round, and a version whose edges are all at or before it. */
    private record Round(long cutIndex, long completeVersion) {}

    private static final class Destination {
        final int id;
        long confirmedIndex;

        /** The last index in the queue when the last shipment left. */
        long lastQueuedIndex = Long.MAX_VALUE;

        /** True during a call, and during the pause after a failed one. */
        boolean isBusy;

        /** True from the end of a round without its confirmation until its next one. No round waits for it then. */
        boolean isLagging;

        Destination(EdgeOutbox.Trim lastTrim) {
            id = lastTrim.destinationId();
            confirmedIndex = lastTrim.index();
        }
    }

    private final ServerContext context;
    private final int shardId;
    private final ShardLog log;
    private final EdgeOutbox outbox;
    private final RootLink rootLink;
    private final GroupCaller caller;
    private final Runnable onTrim;
    private final List<Destination> destinations;
    private final Map<Integer, EdgeOutbox.Trim> unloggedTrims = new TreeMap<>();
    /** The destinations for which the open round has yet to start a shipment. */
    private final ArrayDeque<Destination> unstarted = new ArrayDeque<>();

    private final CoalescingTask roundTask;
    private final CoalescingTask progressTask;

    private OutboxLimit limit;
    private Round round = new Round(0, 0);
    private boolean isRoundOpen;
    private long roundStartNanos;
    /** When the next requested round may start. It lags the time by up to the intervals of a burst. */
    private long requestedRoundNanos;

    private long lastStepNanos;
    private long requestedVersion;
    /** The version through which all origins have shipped. */
    private long shippedVersion;
    /** The end of the last assignment that the leader has received. */
    private long receivedCutIndex;
    /** The cut that the log must reach before the next requested round, which would otherwise need a second one. */
    private long awaitedCutIndex = NO_INDEX;

    private RootCommand.@Nullable ShippingProgress progress;
    private boolean isClosed;

    /** onTrim runs when {@link #listUnloggedTrims} has changed. */
    Shipper(ServerContext context, int shardId, ShardLog log, RootLink rootLink, GroupCaller caller, Runnable onTrim) {
        this.context = context;
        this.shardId = shardId;
        this.log = log;
        this.rootLink = rootLink;
        this.caller = caller;
        this.onTrim = onTrim;
        outbox = log.getShipping().getOutbox();
        destinations = IntStream.range(0, context.settings().shardCount())
                .mapToObj(id -> new Destination(outbox.getLastTrim(id)))
                .toList();
        limit = computeLimit();
        roundStartNanos = context.getNanoTime() - computeRegularIntervalNanos();
        requestedRoundNanos = roundStartNanos;
        roundTask = new CoalescingTask(context, this::advanceRounds);
        progressTask = new CoalescingTask(context, this::sendProgress);
        roundTask.runSoon();
    }

    void close() {
        isClosed = true;
        roundTask.close();
        progressTask.close();
    }

    /** Returns whether a shipment awaits its confirmation, or a trim its entry. */
    boolean isHandingOver() {
        return !unloggedTrims.isEmpty() || destinations.stream().anyMatch(destination -> destination.isBusy);
    }

    /** Returns the shard of a key in edges for which the outbox has no capacity. */
    OptionalInt findFullDestination(Bytes edges) {
        return limit.findFullDestination(outbox, edges);
    }

    List<EdgeOutbox.Trim> listUnloggedTrims() {
        return List.copyOf(unloggedTrims.values());
    }

    void markTrimsLogged() {
        unloggedTrims.clear();
    }

    boolean hasUnloggedTrims() {
        return !unloggedTrims.isEmpty();
    }

    /** Returns true if the outbox is so full that its trims must not wait for another entry. */
    boolean needsTrims() {
        return !unloggedTrims.isEmpty() && outbox.getByteCount() > limit.maxBytes() / 4;
    }

    /** Returns true if a read waits for edges that no round has covered. */
    boolean isRequested() {
        return requestedVersion > Math.max(round.completeVersion(), shippedVersion);
    }

    /** Called after the log has applied assignments. */
    void handleLoggedAssignments() {
        long fullBytes = Math.min(FULL_SHIPMENT_BYTES, limit.getShareBytes() / 2);
        if (outbox.getByteCount() >= fullBytes) {
            for (Destination destination : destinations) {
                if (outbox.getByteCount(destination.id) >= fullBytes && !unloggedTrims.containsKey(destination.id)) {
                    sendShipment(destination);
                }
            }
        }
        if (!isRoundOpen) {
            roundTask.runSoon();
        }
    }

    void handleCut(long cutIndex) {
        receivedCutIndex = cutIndex;
    }

    void handleStatus(ShippingStatus status) {
        shippedVersion = Math.max(shippedVersion, status.computeLowestVersion());
        if (status.requestedVersion() > requestedVersion) {
            requestedVersion = status.requestedVersion();
            roundTask.runSoon();
        }
    }

    /** Called when commands on their way to the root may have been lost. */
    void resendProgress() {
        progressTask.runSoon();
    }

    private OutboxLimit computeLimit() {
        long shareBytes = context.platform().memory().getBudget().getOutboxBytes()
                / Math.max(1, context.view().getLocalShardIds().size());
        return new OutboxLimit(context.partitioner(), Math.min(shareBytes, MAX_OUTBOX_BYTES));
    }

    private void advanceRounds() {
        if (!isRoundOpen && needsRound()) {
            long delayNanos = (isRequested() ? requestedRoundNanos : roundStartNanos + computeIntervalNanos())
                    - context.getNanoTime();
            if (delayNanos > 0) {
                roundTask.runWithin(delayNanos);
            } else if (!isRequested() || hasLoggedAwaitedCut()) {
                startRound();
            }
        }
        if (isRoundOpen && startDueShipments()) {
            long remainingNanos =
                    lastStepNanos + context.getTimeouts().extendTimeout(ROUND_TIMEOUT_NANOS) - context.getNanoTime();
            if (remainingNanos > 0 && destinations.stream().anyMatch(each -> !each.isLagging && isBehindRound(each))) {
                roundTask.runWithin(remainingNanos);
            } else {
                finishRound();
                roundTask.runSoon();
            }
        }
    }

    /** The first call after a round fixes that cut, because under load the log never reaches the newest. */
    private boolean hasLoggedAwaitedCut() {
        awaitedCutIndex = awaitedCutIndex == NO_INDEX ? receivedCutIndex : awaitedCutIndex;
        return log.getCutIndex() >= awaitedCutIndex;
    }

    private boolean needsRound() {
        return progress == null
                || log.getCutIndex() > round.cutIndex()
                || progress.laggingDestinations().stream()
                        .anyMatch(lagging -> !destinations.get(lagging.destinationId()).isLagging);
    }

    private long computeIntervalNanos() {
        long pairCount = (long) destinations.size() * destinations.size();
        return isRequested()
                ? Math.min(pairCount * REQUESTED_ROUND_NANOS_PER_PAIR, MAX_REQUESTED_ROUND_INTERVAL_NANOS)
                : computeRegularIntervalNanos();
    }

    private long computeRegularIntervalNanos() {
        int shardCount = destinations.size();
        return Math.max(
                1000 * MILLISECOND / context.getKnob("shippingRoundsPerSecond", 1, MAX_ROUNDS_PER_SECOND),
                shardCount * Math.min(shardCount * ROUND_NANOS_PER_PAIR, MAX_ROUND_NANOS_PER_DESTINATION));
    }

    private void startRound() {
        boolean wasRequested = isRequested();
        long intervalNanos = computeIntervalNanos();
        awaitedCutIndex = NO_INDEX;
        round = new Round(log.getCutIndex(), log.getCompleteVersion());
        isRoundOpen = true;
        roundStartNanos = context.getNanoTime();
        limit = computeLimit();
        // Origins whose rounds coincide begin with different destinations.
        for (int offset = 0; offset < destinations.size(); offset++) {
            Destination destination = destinations.get((shardId + offset) % destinations.size());
            if (isBehindRound(destination)) {
                unstarted.addLast(destination);
            }
        }
        if (wasRequested && !unstarted.isEmpty()) {
            requestedRoundNanos = intervalNanos
                    + Math.max(requestedRoundNanos, roundStartNanos - (REQUESTED_ROUND_BURST - 1) * intervalNanos);
        }
        startShipments(SHIPMENTS_PER_STEP);
    }

    /** Returns true once all of the round's shipments have started. The steps span at most half of the rounds' interval. */
    private boolean startDueShipments() {
        if (unstarted.isEmpty()) {
            return true;
        }
        long stepNanos = computeIntervalNanos() / 2 / Math.ceilDiv(destinations.size(), SHIPMENTS_PER_STEP);
        if (progress == null || requestedVersion > progress.completeVersion()) {
            startShipments(unstarted.size());
        } else if (context.getNanoTime() - lastStepNanos >= stepNanos) {
            startShipments(SHIPMENTS_PER_STEP);
        }
        if (!unstarted.isEmpty()) {
            roundTask.runWithin(lastStepNanos + stepNanos - context.getNanoTime());
        }
        return unstarted.isEmpty();
    }

    private void startShipments(int maxCount) {
        lastStepNanos = context.getNanoTime();
        for (int count = 0; count < maxCount && !unstarted.isEmpty(); count++) {
            Destination destination = unstarted.removeFirst();
            if (isBehindRound(destination)) {
                sendShipment(destination);
            }
        }
    }

    private void finishRound() {
        List<ShippingStatus.DestinationLimit> laggingDestinations = new ArrayList<>();
        for (Destination destination : destinations) {
            EdgeOutbox.Item item = findFirstUnconfirmed(destination);
            if (item != null && item.entry().index() <= round.cutIndex()) {
                destination.isLagging = true;
                laggingDestinations.add(new ShippingStatus.DestinationLimit(
                        destination.id, new ShippingStatus.Limit(item.entry().version() - 1, shardId)));
            }
        }
        isRoundOpen = false;
        progress = new RootCommand.ShippingProgress(
                shardId, round.cutIndex(), round.completeVersion(), laggingDestinations);
        sendProgress();
    }

    /** The root does not answer, so the last statement is repeated, in the frame of the shard's other periodic one. */
    private void sendProgress() {
        if (progress != null) {
            rootLink.sendCommand(progress);
            progressTask.runAligned(PROGRESS_PERIOD_NANOS);
        }
    }

    private boolean isBehindRound(Destination destination) {
        EdgeOutbox.Item item = findFirstUnconfirmed(destination);
        return item != null && item.entry().index() <= round.cutIndex();
    }

    private EdgeOutbox.@Nullable Item findFirstUnconfirmed(Destination destination) {
        for (EdgeOutbox.Item item : outbox.getItems(destination.id)) {
            if (item.entry().index() > destination.confirmedIndex) {
                return item;
            }
        }
        return null;
    }

    private void sendShipment(Destination destination) {
        if (destination.isBusy || findFirstUnconfirmed(destination) == null) {
            return;
        }
        int maxBytes = computeShipmentLimit(destination);
        List<EdgeOutbox.Item> items = new ArrayList<>();
        int byteCount = 0;
        for (EdgeOutbox.Item item : outbox.getItems(destination.id)) {
            if (byteCount > 0 && byteCount + item.edges().length > maxBytes) {
                break;
            }
            if (item.entry().index() > destination.confirmedIndex) {
                items.add(item);
                byteCount += item.edges().length;
            }
        }
        var edges = new ByteWriter(byteCount);
        items.forEach(item -> edges.writeRaw(item.edges(), 0, item.edges().length));
        Shipment.Watermark end = items.getLast().entry();
        long endIndex = end.index();
        destination.isBusy = true;
        context.addCount(Counter.SHIPMENTS, 1);
        caller.callGroup(
                destination.id,
                new Shipment(shardId, destination.confirmedIndex, end, Bytes.wrap(edges)),
                () -> isClosed,
                response -> handleResponse(destination, endIndex, response));
    }

    private int computeShipmentLimit(Destination destination) {
        long previousIndex = destination.lastQueuedIndex;
        long newBytes = 0;
        for (EdgeOutbox.Item item : outbox.getItems(destination.id)) {
            destination.lastQueuedIndex = item.entry().index();
            newBytes += item.entry().index() > previousIndex ? item.edges().length : 0;
        }
        return Math.clamp(2 * newBytes, MIN_SHIPMENT_LIMIT_BYTES, MAX_SHIPMENT_LIMIT_BYTES);
    }

    private void handleResponse(Destination destination, long endIndex, @Nullable CallResponse response) {
        if (response == null) {
            context.platform().loop().schedule(RETRY_NANOS, () -> continueShipping(destination));
        } else if (!isClosed) {
            destination.confirmedIndex = endIndex;
            destination.isLagging = false;
            unloggedTrims.put(destination.id, new EdgeOutbox.Trim(destination.id, endIndex, response.value()));
            onTrim.run();
            continueShipping(destination);
            roundTask.runSoon();
        }
    }

    private void continueShipping(Destination destination) {
        destination.isBusy = false;
        if (!isClosed && isBehindRound(destination)) {
            sendShipment(destination);
        }
    }
}
