package io.stitchgraph.protocol.removal.full;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Slice;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.IndexExchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.ReplicaReader;
import io.stitchgraph.protocol.restitch.Vertices;
import io.stitchgraph.protocol.staging.GroupTable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * The part of a {@link CatchUpRound} that moves the attached nodes of each group that does not keep its label: new nodes, and the members
 * of absorbed labels. A group without a unit takes one from the first shard that has such a node. Owned by the worker's thread.
 */
final class GroupMoves {
    static final int MEMBERS_PER_SLICE = 128;
    private static final byte[] START = {};

    private final Worker worker;
    private final ReplicaReader replica;
    private final SplitState state;
    private final LabelGroups groups;
    private final long oldVersion;

    // For each request to move a vertex's nodes. A group is one of Vertices, whose index is its row.
    private final LongArray requestVertices;
    private final LongArray requestGroups;
    private final LongArray requestUnits;

    /** The nodes to move, in the order of the requests, and the end of each request's nodes among them. */
    private final LongArray keyIndexes;

    private final LongArray requestEnds;

    /** The position within the members of the first request that has no end. */
    private byte[] memberPosition = START;

    GroupMoves(Worker worker, ReplicaReader replica, SplitState state, LabelGroups groups, long oldVersion) {
        this.worker = worker;
        this.replica = replica;
        this.state = state;
        this.groups = groups;
        this.oldVersion = oldVersion;
        requestVertices = new LongArray(worker.getMemory());
        requestGroups = new LongArray(worker.getMemory());
        requestUnits = new LongArray(worker.getMemory());
        keyIndexes = new LongArray(worker.getMemory());
        requestEnds = new LongArray(worker.getMemory());
    }

    /** Runs on all workers together. */
    void moveNodes(Runnable next) {
        worker.runExchange(new Requests(), () -> listNodes(() -> worker.runExchange(new Claims(), next)));
    }

    private void listNodes(Runnable next) {
        if (requestEnds.getLength() == requestVertices.getLength()) {
            next.run();
        } else {
            worker.runSlicesOnLoop(this::listSlice, next);
        }
    }

    /** Runs on the event loop, while no exchange uses the state. */
    private boolean listSlice() {
        for (int cost = 0; cost < MEMBERS_PER_SLICE && requestEnds.getLength() < requestVertices.getLength(); cost++) {
            long vertex = requestVertices.get(requestEnds.getLength());
            if (LabelGroups.isNode(vertex)) {
                keyIndexes.append(Vertices.getIndex(vertex));
                requestEnds.append(keyIndexes.getLength());
                continue;
            }
            boolean lacksUnit = requestUnits.get(requestEnds.getLength()) == Labels.NONE;
            Slice<byte[]> members = replica.getIndex(oldVersion)
                    .listMembers(vertex, oldVersion, /* bannedOnly= */ false, memberPosition, MEMBERS_PER_SLICE);
            for (byte[] key : members.items()) {
                int keyIndex = state.keys.addKey(key, 0, key.length);
                long assignment = state.getAssignment(keyIndex);
                // All nodes of the vertex may reach it by links. Moving those too gives their group a unit.
                if (assignment == SplitState.ATTACHED
                        || (lacksUnit && SplitState.isUnit(assignment) && state.followLinks(assignment) == vertex)) {
                    keyIndexes.append(keyIndex);
                }
            }
            memberPosition = Objects.requireNonNullElse(members.nextPosition(), START);
            if (members.nextPosition() == null) {
                requestEnds.append(keyIndexes.getLength());
            }
            cost += members.nextPosition() == null ? members.items().size() : MEMBERS_PER_SLICE;
        }
        return requestEnds.getLength() < requestVertices.getLength();
    }

    private int getStart(int request) {
        return request == 0 ? 0 : (int) requestEnds.get(request - 1);
    }

    /** Tells the shards which vertices to move, and to which unit if their group has one. */
    private final class Requests extends IndexExchange {
        Requests() {
            super(0, groups.getVertexCount());
        }

        @Override
        protected void writeRecords(int row, Outbox outbox) {
            int groupRow = groups.findDetachedGroup(row);
            long vertex = groups.getVertex(row);
            if (groupRow == GroupTable.ABSENT || SplitState.isUnit(vertex)) {
                return;
            }
            IntConsumer sendRequest = shardId -> outbox.beginRecord(shardId)
                    .writeVarint(vertex)
                    .writeVarint(groupRow)
                    .writeVarint(groups.findUnit(groupRow));
            if (LabelGroups.isNode(vertex)) {
                sendRequest.accept(Vertices.getOwner(vertex));
            } else {
                groups.forEachMemberShard(vertex, sendRequest);
            }
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            requestVertices.append(record.readVarint());
            requestGroups.append(Vertices.createVertex(senderId, record.readVarint32()));
            requestUnits.append(record.readVarint());
        }
    }

    /** Each request with nodes tells its group about this shard, and offers a unit if the group had none. */
    private final class Claims extends IndexExchange {
        Claims() {
            super(0, requestVertices.getLength());
        }

        @Override
        protected void writeRecords(int request, Outbox outbox) {
            if (getStart(request) < requestEnds.get(request)) {
                if (requestUnits.get(request) == Labels.NONE) {
                    requestUnits.set(request, state.createUnit());
                }
                long group = requestGroups.get(request);
                outbox.beginRequest(Vertices.getOwner(group), request)
                        .writeVarint(Vertices.getIndex(group))
                        .writeVarint(requestUnits.get(request));
            }
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            reply.writeVarint(groups.addMovedNodes(record.readVarint32(), senderId, record.readVarint()));
        }

        @Override
        public void handleReply(IntList tags, ByteReader reply) {
            tags.forEach((int request) -> {
                long unit = reply.readVarint();
                if (unit != requestUnits.get(request)) {
                    state.releaseUnit(requestUnits.get(request));
                }
                for (int index = getStart(request); index < requestEnds.get(request); index++) {
                    state.assignKey((int) keyIndexes.get(index), unit);
                }
            });
        }
    }
}
