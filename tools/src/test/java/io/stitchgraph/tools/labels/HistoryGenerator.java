package io.stitchgraph.tools.labels;

import io.stitchgraph.core.Endpoint;
import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.core.merge.VersionBuffer;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.storage.history.DeltaBlock;
import io.stitchgraph.storage.history.DeltaHistory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Runs a stitcher, and stores its deltas in the history of each shard. Single-threaded. */
final class HistoryGenerator {
    static final int HEAVY_THRESHOLD = 1 << 16;

    /** The shards from 0 on that the measured server hosts. */
    static final int LOCAL_SHARD_COUNT = 3;

    private static final int KEY_BYTES = 24;
    private static final int NODES_PER_VERSION = 1000;
    private static final int FLUSH_BYTES = 32 << 20;

    private final Partitioner partitioner;
    private final List<DeltaHistory> histories;
    private final boolean rotatesSummaries;
    private final Stitcher stitcher;
    private final VersionBuffer buffer;
    private final List<List<DeltaBlock>> unstoredBlocks = new ArrayList<>();
    private final ByteWriter changes = new ByteWriter();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Endpoint giant;
    private long unstoredBytes;
    private long version;
    private long shortKeyCount;

    HistoryGenerator(Partitioner partitioner, List<DeltaHistory> histories, boolean rotatesSummaries, Memory memory) {
        this.partitioner = partitioner;
        this.histories = histories;
        this.rotatesSummaries = rotatesSummaries;
        stitcher = new Stitcher(partitioner, 1 << 20, HEAVY_THRESHOLD, memory);
        buffer = new VersionBuffer(partitioner);
        histories.forEach(_ -> unstoredBlocks.add(new ArrayList<>()));
        Endpoint first = createLocalNode();
        GraphChanges.writePair(changes, first, createLocalNode());
        commitVersion();
        giant = new Endpoint(
                first.key(), stitcher.getLargestComponents().getFirst().label(), null);
    }

    long getVersion() {
        return version;
    }

    long getGiantLabel() {
        return giant.label();
    }

    long getGiantSize() {
        return stitcher.getLargestComponents().getFirst().size();
    }

    /** Adds about nodeCount nodes to the local shards: 80% to the giant, and the others as pairs. */
    void addLocalNodes(long nodeCount) {
        while (stitcher.getNodeCount() < nodeCount) {
            for (int count = 0; count < NODES_PER_VERSION; count += 10) {
                for (int member = 0; member < 8; member++) {
                    GraphChanges.writePair(changes, giant, createLocalNode());
                }
                GraphChanges.writePair(changes, createLocalNode(), createLocalNode());
            }
            commitVersion();
        }
        storeBlocks();
    }

    /** Each version adds one node on any shard to the giant. Its key has only 5 bytes, so that it hides no summary. */
    void addGiantVersions(long versionCount) {
        for (long count = 0; count < versionCount; count++) {
            byte[] key = ByteBuffer.allocate(5)
                    .put((byte) (shortKeyCount >>> Integer.SIZE))
                    .putInt((int) shortKeyCount++)
                    .array();
            GraphChanges.writePair(changes, giant, new Endpoint(key, Labels.NONE, null));
            commitVersion();
        }
        storeBlocks();
    }

    private Endpoint createLocalNode() {
        var key = ByteBuffer.allocate(KEY_BYTES).putLong(random.nextLong()).putLong(random.nextLong());
        do {
            key.putLong(2 * Long.BYTES, random.nextLong());
        } while (partitioner.getShard(key.array()) >= LOCAL_SHARD_COUNT);
        return new Endpoint(key.array(), Labels.NONE, null);
    }

    private void commitVersion() {
        buffer.decodeChanges(List.of(new ByteReader(changes.getArray(), 0, changes.getLength())));
        stitcher.stitchVersion(++version, buffer, rotatesSummaries);
        changes.truncate(0);
        for (ShardDeltas deltas : buffer.encodeResult().shardDeltas()) {
            unstoredBlocks.get(deltas.shardId()).add(new DeltaBlock(version, deltas.deltas()));
            unstoredBytes += deltas.deltas().length;
        }
        if (unstoredBytes >= FLUSH_BYTES) {
            storeBlocks();
        }
    }

    private void storeBlocks() {
        for (int shardId = 0; shardId < histories.size(); shardId++) {
            DeltaHistory history = histories.get(shardId);
            history.storeBlocks(history.getLastVersion(), unstoredBlocks.set(shardId, new ArrayList<>()));
        }
        unstoredBytes = 0;
    }
}
