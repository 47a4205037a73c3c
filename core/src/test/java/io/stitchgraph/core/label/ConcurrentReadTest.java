package io.stitchgraph.core.label;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.TestGraph;
import io.stitchgraph.platform.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Other threads read an index while its owner applies deltas and reads too. */
@Timeout(120)
final class ConcurrentReadTest {
    private static final int KEY_COUNT = 200_000;
    private static final int VERSION_COUNT = 400;
    private static final int READER_COUNT = 3;
    private static final int HEAVY_THRESHOLD = 1 << 20;

    /** The results of the keys that seed selects. */
    private record Read(long seed, long version, List<Long> results) {}

    private final TestGraph graph = new TestGraph(new Partitioner(1, 1), 1 << 14, HEAVY_THRESHOLD);
    private final LabelIndex index = new LabelIndex(graph.partitioner, 0, HEAVY_THRESHOLD, TestGraph.MEMORY);
    private final AtomicBoolean isDone = new AtomicBoolean();
    private final AtomicInteger readCount = new AtomicInteger();

    @Test
    void readersGetTheResultsOfTheirVersion() throws Exception {
        var random = new Random(1);
        var ownReader = new LabelReader();
        List<Future<List<Read>>> readers = new ArrayList<>();
        try (var threads = Executors.newFixedThreadPool(READER_COUNT)) {
            for (int seed = 0; seed < READER_COUNT; seed++) {
                var readerRandom = new Random(seed);
                readers.add(threads.submit(() -> readUntilDone(readerRandom)));
            }
            try {
                for (int count = 0; count < VERSION_COUNT; count++) {
                    byte[] deltas = commitVersion(random);
                    index.applyDeltas(graph.version, new ByteReader(deltas));
                    Read read = readKeys(index, ownReader, count, graph.version);
                    assertThat(read).isEqualTo(readKeys(graph.indexes.getFirst(), ownReader, count, graph.version));
                    while (readCount.get() < count && readers.stream().noneMatch(Future::isDone)) {
                        LockSupport.parkNanos(1);
                    }
                }
            } finally {
                isDone.set(true);
            }
        }

        for (Future<List<Read>> reader : readers) {
            for (Read read : reader.get()) {
                assertThat(read).isEqualTo(readKeys(graph.indexes.getFirst(), ownReader, read.seed(), read.version()));
            }
        }
    }

    @Test
    void refusesReadersDuringChange() {
        assertThat(index.applyChange(index::tryLockForReading)).isFalse();
        assertThat(index.tryLockForReading()).isTrue();
    }

    private byte[] commitVersion(Random random) {
        for (int count = 0; count < 250; count++) {
            graph.addEdge("k" + random.nextInt(KEY_COUNT), "k" + random.nextInt(KEY_COUNT));
        }
        random.ints(0, KEY_COUNT).distinct().limit(50).forEach(number -> {
            String key = "k" + number;
            graph.changeBan(key, !graph.findNode(key, graph.version).banned());
        });
        return graph.commitVersion(graph.version + 1).shardDeltas().getFirst().deltas();
    }

    private List<Read> readUntilDone(Random random) {
        var reader = new LabelReader();
        List<Read> reads = new ArrayList<>();
        while (!isDone.get() && reads.size() < 20 * VERSION_COUNT) {
            if (index.tryLockForReading()) {
                try {
                    reads.add(readKeys(index, reader, random.nextLong(), index.getAppliedVersion()));
                } finally {
                    index.unlockForReading();
                }
                readCount.incrementAndGet();
            }
            LockSupport.parkNanos(1);
        }
        return reads;
    }

    private static Read readKeys(LabelIndex source, LabelReader reader, long seed, long version) {
        var batch = new NodeBatch();
        new Random(seed).ints(100, 0, KEY_COUNT).forEach(number -> {
            byte[] key = ("k" + number).getBytes(UTF_8);
            batch.addKey(key, 0, key.length, version);
        });
        reader.findNodes(source, batch);
        List<Long> results = new ArrayList<>();
        for (int position = 0; position < batch.getCount(); position++) {
            long label = batch.getLabel(position);
            results.add(batch.isBanned(position) ? -label : label);
            if (label != Labels.NONE && source.findSummary(label, version) instanceof Summary summary) {
                results.add(summary.size());
            }
        }
        return new Read(seed, version, results);
    }
}
