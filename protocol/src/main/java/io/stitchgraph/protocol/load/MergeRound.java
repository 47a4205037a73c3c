package io.stitchgraph.protocol.load;

import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.IndexExchange;
import io.stitchgraph.protocol.job.Outbox;
import io.stitchgraph.protocol.job.Worker;
import io.stitchgraph.protocol.restitch.LongArray;
import io.stitchgraph.protocol.restitch.LongDictionary;
import io.stitchgraph.protocol.restitch.PairComponents;
import io.stitchgraph.protocol.restitch.Vertices;
import io.stitchgraph.protocol.staging.ChunkAppender;
import io.stitchgraph.protocol.staging.GroupTable;
import io.stitchgraph.protocol.staging.GroupTotals;
import io.stitchgraph.protocol.staging.LiveSummaries;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntConsumer;

/**
 * Brings the {@link GroupForest} to one version, and writes the deferred records that follow from the changes. Its work
 * is proportional to the <em>touched</em> vertices: those that changed, and their ancestors. Each worker combines its
 * records for one vertex or group, so the giant's owner receives one for each worker. Owned by the worker's thread.
 */
final class MergeRound {
    private final Worker worker;
    private final GroupForest forest;
    private final GroupTable table;
    private final LiveSummaries summaries;
    private final ChunkAppender appender;
    private final long version;
    private final boolean isFirst;
    private final PairComponents pairs;

    /** The vertices of any owner that this worker touches, and the hidden nodes of each that have become void. */
    private final LongDictionary requestedVertices;

    private final LongArray voidCounts;

    /** The rows of this worker that any worker has touched. */
    private final LongDictionary touchedRows;

    /** The totals of the touched rows' groups, by representative: first this worker's share, and then the whole. */
    private final GroupTable groups;

    /** The row in groups for each of touchedRows. */
    private final LongArray groupRows;

    /** The whole totals of the groups whose representative this worker owns. */
    private final GroupTable ownedGroups;

    MergeRound(
            Worker worker,
            GroupForest forest,
            LiveSummaries summaries,
            ChunkAppender appender,
            long version,
            boolean isFirst) {
        this.worker = worker;
        this.forest = forest;
        this.summaries = summaries;
        this.appender = appender;
        this.version = version;
        this.isFirst = isFirst;
        table = forest.getTable();
        pairs = new PairComponents(worker);
        requestedVertices = new LongDictionary(worker.getMemory());
        voidCounts = new LongArray(worker.getMemory());
        touchedRows = new LongDictionary(worker.getMemory());
        groups = new GroupTable(worker);
        groupRows = new LongArray(worker.getMemory());
        ownedGroups = new GroupTable(worker);
    }

    /** Makes the round read the summary of a live label again. */
    void touchVertex(long vertex) {
        requestedVertices.addKey(vertex);
    }

    void connectVertices(long firstVertex, long secondVertex) {
        pairs.addPair(firstVertex, secondVertex);
        touchVertex(firstVertex);
        touchVertex(secondVertex);
    }

    /** Subtracts a hidden node whose key has become live from its load component. */
    void addVoidNode(long vertex) {
        voidCounts.addValue(requestedVertices.addKey(vertex), 1);
    }

    /** Runs on all workers together, once each has added its changes. */
    void runRound(Runnable next) {
        touchAncestors(
                0,
                () -> readSummaries(
                        () -> pairs.findComponents(() -> sumGroups(() -> writeRecords(new DeferredRecords(), next)))));
    }

    boolean isTouched(int row) {
        return touchedRows.findKey(row) != LongDictionary.ABSENT;
    }

    void forEachTouchedRow(IntConsumer action, Runnable next) {
        worker.forEachIndex(touchedRows.getCount(), index -> action.accept(getTouchedRow(index)), next);
    }

    private int getTouchedRow(int index) {
        return (int) touchedRows.getKey(index);
    }

    /** Takes one barrier for each level of the forest. Union by size and path compression keep the levels few. */
    private void touchAncestors(int startIndex, Runnable next) {
        int endIndex = requestedVertices.getCount();
        // The exchange gathers this value after its last reply.
        long[] pendingCount = {0};
        var exchange = new IndexExchange(startIndex, endIndex) {
            @Override
            protected void writeRecords(int index, Outbox outbox) {
                long vertex = requestedVertices.getKey(index);
                outbox.beginRequest(Vertices.getOwner(vertex), index)
                        .writeVarint(vertex)
                        .writeVarint(voidCounts.get(index));
            }

            @Override
            protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
                long vertex = record.readVarint();
                long voidCount = record.readVarint();
                int row = forest.addVertex(vertex);
                if (voidCount > 0) {
                    table.updateTotals(row, totals -> totals.size -= voidCount);
                }
                touchedRows.addKey(row);
                long parent = forest.getParent(row);
                pairs.addPair(vertex, parent);
                reply.writeVarint(parent);
            }

            @Override
            public void handleReply(IntList tags, ByteReader reply) {
                tags.forEach((int _) -> touchVertex(reply.readVarint()));
                pendingCount[0] = (long) requestedVertices.getCount() - endIndex;
            }
        };
        worker.runExchange(exchange, pendingCount, counts -> {
            if (Worker.sumValues(counts, 0) == 0) {
                next.run();
            } else {
                touchAncestors(endIndex, next);
            }
        });
    }

    private void readSummaries(Runnable next) {
        summaries.readSummaries(
                touchedRows.getCount(),
                index -> forest.isLiveLabel(getTouchedRow(index)) ? table.getVertex(getTouchedRow(index)) : Labels.NONE,
                version,
                (index, summary) -> forest.updateSummary(getTouchedRow(index), summary.orElseThrow()),
                next);
    }

    private void sumGroups(Runnable next) {
        worker.forEachIndex(
                touchedRows.getCount(),
                this::addToGroup,
                () -> worker.runExchange(new GroupSum(), () -> worker.runExchange(new GroupLookup(), next)));
    }

    private void addToGroup(int touchedIndex) {
        int row = getTouchedRow(touchedIndex);
        long vertex = table.getVertex(row);
        GroupTotals totals = table.getTotals(row);
        totals.setRootCandidate(vertex, totals.root == vertex ? 1 + totals.size : 0);
        int groupRow = groups.addRow(pairs.getRepresentative(vertex));
        groups.updateTotals(groupRow, group -> group.addTotals(totals));
        groupRows.set(touchedIndex, groupRow);
    }

    /** The records wait on the heap of their receivers, so those append them after each buffer's worth. */
    private void writeRecords(DeferredRecords records, Runnable next) {
        records.sentBytes = 0;
        worker.runExchange(records, records.remainingCount, counts -> {
            if (Worker.sumValues(counts, 0) == 0) {
                next.run();
            } else {
                appender.appendChunks(() -> writeRecords(records, next));
            }
        });
    }

    private final class GroupSum extends IndexExchange {
        GroupSum() {
            super(0, groups.getRowCount());
        }

        @Override
        protected void writeRecords(int groupRow, Outbox outbox) {
            long representative = groups.getVertex(groupRow);
            groups.getTotals(groupRow)
                    .encode(outbox.beginRecord(Vertices.getOwner(representative))
                            .writeVarint(representative));
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            ownedGroups.updateTotals(
                    ownedGroups.addRow(record.readVarint()),
                    group -> group.addTotals(table.createTotals().decodeFrom(record)));
        }
    }

    private final class GroupLookup extends IndexExchange {
        GroupLookup() {
            super(0, groups.getRowCount());
        }

        @Override
        protected void writeRecords(int groupRow, Outbox outbox) {
            long representative = groups.getVertex(groupRow);
            outbox.beginRequest(Vertices.getOwner(representative), groupRow).writeVarint(representative);
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            ownedGroups.getTotals(ownedGroups.findRow(record.readVarint())).encode(reply);
        }

        @Override
        public void handleReply(IntList tags, ByteReader reply) {
            tags.forEach((int groupRow) ->
                    groups.setTotals(groupRow, table.createTotals().decodeFrom(reply)));
        }
    }

    /**
     * Sends each shard its links and summaries. On every shard, a label is only ever mapped to a label that was its
     * group's survivor at the time. A survivor that loses that role is mapped on all of the group's shards, and a label
     * that gains it is unmapped on all of them. So every chain of mappings ends at the current survivor.
     *
     * <p>A record is a label and then either the label that it is mapped to, or NONE and its group's totals.
     */
    private final class DeferredRecords extends IndexExchange {
        /** About the size of a record in a chunk, without a summary's shards. */
        private static final int RECORD_BYTES = 16;

        /** The exchange gathers this value after its last reply. */
        final long[] remainingCount = {touchedRows.getCount()};

        long sentBytes;

        DeferredRecords() {
            super(0, touchedRows.getCount());
        }

        @Override
        protected boolean isPaused() {
            return sentBytes >= worker.getBufferBytes();
        }

        @Override
        protected void writeRecords(int touchedIndex, Outbox outbox) {
            int row = getTouchedRow(touchedIndex);
            long vertex = table.getVertex(row);
            GroupTotals group = groups.getTotals((int) groupRows.get(touchedIndex));
            long oldSurvivor = forest.getStagedSurvivor(row);
            if (oldSurvivor != Labels.NONE && oldSurvivor != group.survivor) {
                sendLinks(oldSurvivor, group.survivor, table.getTotals(row), outbox);
            }
            if (forest.isLiveLabel(row) && vertex != oldSurvivor && vertex != group.survivor) {
                sendLinks(vertex, group.survivor, table.getTotals(row), outbox);
            }
            if (vertex == group.root && !isFirst && oldSurvivor != group.survivor) {
                sendLinks(group.survivor, group.survivor, group, outbox);
            }
            // A group that equals a live component needs no summary, unless an earlier round may have staged one.
            if (vertex == group.root && !(isFirst && group.size == group.survivorSize)) {
                group.encode(outbox.beginRecord(Labels.getHomeShard(group.survivor))
                        .writeVarint(group.survivor)
                        .writeVarint(Labels.NONE));
                sentBytes += RECORD_BYTES + Math.min(group.size * Short.BYTES, worker.getWorkerCount() / Byte.SIZE);
            }
            forest.assignGroup(row, group);
            remainingCount[0]--;
        }

        @Override
        protected void handleRecord(int senderId, ByteReader record, ByteWriter reply) {
            long label = record.readVarint();
            long target = record.readVarint();
            if (target != Labels.NONE) {
                appender.getWriter().addLink(label, target);
            } else {
                GroupTotals group = table.createTotals().decodeFrom(record);
                appender.getWriter().addSummary(label, group.size, group.bannedCount, group.copyShards());
            }
        }

        private void sendLinks(long label, long target, GroupTotals receivers, Outbox outbox) {
            receivers.forEachShard(shardId -> {
                outbox.beginRecord(shardId).writeVarint(label).writeVarint(target);
                sentBytes += RECORD_BYTES;
            });
        }
    }
}
