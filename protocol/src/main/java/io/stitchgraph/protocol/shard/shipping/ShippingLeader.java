package io.stitchgraph.protocol.shard.shipping;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;

import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.GroupCaller;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.log.ShippingRecords;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The part of a shard's leader that ships its outbox and receives shipments, for one term. It has no entries of its own:
 * its records join the leader's next one. Owned by the event loop.
 */
public final class ShippingLeader {
    /** Nothing waits for a trim or an edge version, so they start an entry only after this delay. */
    private static final long RECORD_DELAY_NANOS = 500 * MILLISECOND;

    // The bounds of the bytes of shipments at which an entry takes no further one.
    private static final int MIN_TARGET_BYTES = 16 << 10;
    private static final int MAX_TARGET_BYTES = 1 << 20;

    private final Shipper shipper;
    private final ShipmentReceiver receiver;
    private final LongSupplier edgeVersion;
    private final Runnable requestEntry;
    private final CoalescingTask recordTimer;
    private long appendedEdgeVersion;
    private boolean areRecordsDue;

    /**
     * @param edgeVersion returns a version whose edges this replica has all stored
     * @param requestEntry runs when {@link #needsEntry} or {@link #isRequested} has become true
     */
    public ShippingLeader(
            ServerContext context,
            int shardId,
            ShardLog log,
            RootLink rootLink,
            GroupCaller groupCaller,
            LongSupplier edgeVersion,
            Runnable requestEntry) {
        this.edgeVersion = edgeVersion;
        this.requestEntry = requestEntry;
        shipper = new Shipper(context, shardId, log, rootLink, groupCaller, this::scheduleRecords);
        receiver = new ShipmentReceiver(shardId, log, requestEntry);
        recordTimer = new CoalescingTask(context, this::markRecordsDue);
        appendedEdgeVersion = log.getShipping().getEdgeVersion();
    }

    /** The origins send their shipments again, to leaderId. */
    public void close(int leaderId) {
        shipper.close();
        receiver.close(leaderId);
        recordTimer.close();
    }

    public void addActivities(Set<String> activities) {
        if (shipper.isHandingOver()) {
            activities.add("handover at origin");
        }
        if (receiver.hasCalls()) {
            activities.add("handover at destination");
        }
    }

    /** Returns the shard of a key in edges for which the outbox has no capacity. */
    public OptionalInt findFullDestination(Bytes edges) {
        return shipper.findFullDestination(edges);
    }

    public boolean containsCall(Caller caller) {
        return receiver.containsCall(caller);
    }

    /** Returns the bytes of the received shipments that are in no entry yet. */
    public long getQueuedBytes() {
        return receiver.getPendingBytes();
    }

    public void receiveShipment(Caller caller, Shipment shipment) {
        receiver.addShipment(caller, shipment);
    }

    /** Returns true if a read waits for edges that this shard may not have shipped. */
    public boolean isRequested() {
        return shipper.isRequested();
    }

    public boolean needsEntry() {
        return areRecordsDue || receiver.hasQueuedShipments() || shipper.needsTrims();
    }

    /**
     * Returns the records for the next entry, which has writeBytes of writes. Those wait for its shipments, so it takes only
     * what matches their size or halves the queue.
     */
    public ShippingRecords createRecords(int writeBytes) {
        int targetBytes = Math.clamp(
                Math.max(2L * writeBytes, receiver.getPendingBytes() / 2), MIN_TARGET_BYTES, MAX_TARGET_BYTES);
        return new ShippingRecords(
                receiver.listQueuedShipments(targetBytes), shipper.listUnloggedTrims(), edgeVersion.getAsLong());
    }

    /** records is the last result of {@link #createRecords}, and is in the entry at index. */
    public void markAppended(ShippingRecords records, long index) {
        receiver.markAppended(records.shipments().size(), index);
        shipper.markTrimsLogged();
        appendedEdgeVersion = records.edgeVersion();
        areRecordsDue = false;
    }

    /** Called for each entry with such records, after the log has applied it. */
    public void handleCommitted(ShardEntry entry) {
        if (!entry.assignments().isEmpty()) {
            shipper.handleLoggedAssignments();
        }
    }

    /** Called when the root's cut has reached cutIndex. */
    public void handleCut(long cutIndex) {
        receiver.handleCut(cutIndex);
        shipper.handleCut(cutIndex);
    }

    /** Called for each version update, and so several times a second. */
    public void handleStatus(ShippingStatus status) {
        boolean wasRequested = shipper.isRequested();
        shipper.handleStatus(status);
        receiver.handleMarkers(status.markers());
        if (shipper.isRequested() && !wasRequested) {
            requestEntry.run();
        }
        scheduleRecords();
    }

    /** Called when commands on their way to the root may have been lost. */
    public void resendProgress() {
        shipper.resendProgress();
    }

    private boolean hasUnloggedRecords() {
        return shipper.hasUnloggedTrims() || edgeVersion.getAsLong() > appendedEdgeVersion;
    }

    private void scheduleRecords() {
        if (shipper.needsTrims()) {
            requestEntry.run();
        } else if (hasUnloggedRecords()) {
            recordTimer.runWithin(RECORD_DELAY_NANOS);
        }
    }

    private void markRecordsDue() {
        if (hasUnloggedRecords()) {
            areRecordsDue = true;
            requestEntry.run();
        }
    }
}
