package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.core.Slice;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.IndexExchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.KeyDictionary;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.ReplicaReader;

/**
 * The part of a {@link CatchUpRound} for the labels whose own vertex it has emptied, by the unban of an isolated node. The only remaining
 * part of a component must keep its id, and may be absent from the round's changes. So each member shard adds one such part to the {@link
 * LabelGroups}, which then give the label to a group. Owned by the worker's thread.
 */
final class RemainingPartSearch {
    private static final byte[] START = {};

    private final Worker worker;
    private final ReplicaReader replica;
    private final SplitState state;
    private final LabelGroups groups;
    private final long oldVersion;

    // For each request: a label of oldVersion, the live label that it belongs to, and a unit with one of its members or
    // 0.
    private final LongArray oldLabels;
    private final LongArray liveLabels;
    private final LongArray foundUnits;

    /** The position within the members of the first request that has no result. */
    private byte[] memberPosition = START;

    RemainingPartSearch(Worker worker, ReplicaReader replica, SplitState state, LabelGroups groups, long oldVersion) {
        this.worker = worker;
        this.replica = replica;
        this.state = state;
        this.groups = groups;
        this.oldVersion = oldVersion;
        oldLabels = new LongArray(worker.getMemory());
        liveLabels = new LongArray(worker.getMemory());
        foundUnits = new LongArray(worker.getMemory());
    }

    /** Runs on all workers together. */
    void addRemainingParts(Runnable next) {
        worker.runExchange(
                new Requests(),
                () -> worker.runSlicesOnLoop(this::searchSlice, () -> worker.runExchange(new Results(), next)));
    }

    /** Runs on the event loop, while no exchange uses the state. */
    private boolean searchSlice() {
        if (foundUnits.getLength() == oldLabels.getLength()) {
            return false;
        }
        Slice<byte[]> members = replica.getIndex(oldVersion)
                .listMembers(
                        oldLabels.get(foundUnits.getLength()),
                        oldVersion,
                        /* bannedOnly= */ false,
                        memberPosition,
                        GroupMoves.MEMBERS_PER_SLICE);
        long unit = members.items().stream()
                .mapToInt(key -> state.keys.findKey(key, 0, key.length))
                .filter(keyIndex -> keyIndex != KeyDictionary.ABSENT)
                .mapToLong(state::getAssignment)
                .filter(SplitState::isUnit)
                .findFirst()
                .orElse(0);
        byte[] nextPosition = members.nextPosition();
        if (unit == 0 && nextPosition != null) {
            memberPosition = nextPosition;
        } else {
            memberPosition = START;
            foundUnits.append(unit);
        }
        return true;
    }

    private final class Requests extends IndexExchange {
        Requests() {
            super(0, groups.getVertexCount());
        }

        @Override
        protected void writeRecords(int row, Outbox outbox) {
            if (groups.isEmptiedLabel(row)) {
                long label = groups.getVertex(row);
                groups.forEachMemberShard(
                        label,
                        shardId ->
                                outbox.beginRecord(shardId).writeVarint(label).writeVarint(groups.getLiveLabel(row)));
            }
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            oldLabels.append(record.readVarint());
            liveLabels.append(record.readVarint());
        }
    }

    private final class Results extends IndexExchange {
        Results() {
            super(0, foundUnits.getLength());
        }

        @Override
        protected void writeRecords(int request, Outbox outbox) {
            if (foundUnits.get(request) != 0) {
                long vertex = state.followLinks(foundUnits.get(request));
                LabelGroups.writePair(outbox, liveLabels.get(request), vertex, vertex);
            }
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            groups.addRecord(record);
        }
    }
}
