package io.stitchgraph.server.benchmark;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.server.platform.FileDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.VectorMemTableConfig;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The ingest of {@link EdgeStoreBenchmark} on RocksDB. Arguments: a parent directory, HEX or BASE62, distinctEdgeCount,
 * totalEdgeCount, SKIP_LIST or VECTOR, and a {@link CompressionType} for the last level.
 *
 * <p>The key is the source's hash and the edge record. The value is the inverted big-endian version, so that the
 * built-in "max" merge operator keeps the lowest version without a read. There is no write-ahead log and no filter,
 * compaction is universal, and a flush every 32 MiB stands for the checkpoint.
 */
public final class RocksDbBenchmark {
    private static final int CHECKPOINT_BYTES = 32 << 20;
    private static final Partitioner PARTITIONER = new Partitioner(1, 1);

    private RocksDbBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException, RocksDBException {
        RocksDB.loadLibrary();
        Path path = Files.createTempDirectory(Path.of(arguments[0]), "rocksdb-");
        long distinctEdgeCount = Long.parseLong(arguments[2]);
        long totalEdgeCount = Long.parseLong(arguments[3]);
        var stream = new EdgeStream(EdgeStream.KeyFormat.valueOf(arguments[1]), distinctEdgeCount);
        try (Options options = createOptions(arguments[4].equals("VECTOR"), CompressionType.valueOf(arguments[5]));
                RocksDB database = RocksDB.open(options, path.toString());
                var flushOptions = new FlushOptions();
                var compactOptions = new CompactRangeOptions()) {
            long startCpuNanos = Meters.getOtherThreadsCpuNanos();
            long startWrittenBytes = Meters.readWrittenBytes();
            ingestEdges(database, stream, totalEdgeCount);
            database.flush(flushOptions);
            do {
                Thread.sleep(500);
            } while (database.getLongProperty("rocksdb.num-running-compactions") > 0);
            System.out.printf(
                    "ingest: cpu=%.0f ns/edge written=%.1f B/edge disk=%.1f B/distinct edge%n",
                    (double) (Meters.getOtherThreadsCpuNanos() - startCpuNanos) / totalEdgeCount,
                    (double) (Meters.readWrittenBytes() - startWrittenBytes) / totalEdgeCount,
                    (double) database.getLongProperty("rocksdb.live-sst-files-size") / distinctEdgeCount);
            database.compactRange(database.getDefaultColumnFamily(), null, null, compactOptions);
            System.out.printf(
                    "compacted: disk=%.1f B/distinct edge%n",
                    (double) database.getLongProperty("rocksdb.live-sst-files-size") / distinctEdgeCount);
        } finally {
            FileDirectory.open(path.getParent()).deleteEntry(path.getFileName().toString());
        }
    }

    private static Options createOptions(boolean usesVector, CompressionType lastLevelCompression) {
        Options options = new Options()
                .setCreateIfMissing(true)
                .setMergeOperatorName("max")
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setLevel0FileNumCompactionTrigger(16)
                .setLevel0SlowdownWritesTrigger(48)
                .setLevel0StopWritesTrigger(64)
                .setWriteBufferSize(128 << 20)
                .setMaxWriteBufferNumber(4)
                .setMaxBackgroundJobs(3)
                .setAllowConcurrentMemtableWrite(false)
                .setBytesPerSync(1 << 20)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setBottommostCompressionType(lastLevelCompression);
        return usesVector ? options.setMemTableConfig(new VectorMemTableConfig()) : options;
    }

    /** Writes on another thread, so that the generator's CPU time is not counted. */
    private static void ingestEdges(RocksDB database, EdgeStream stream, long edgeCount) {
        try (ExecutorService writer = Executors.newSingleThreadExecutor()) {
            CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);
            long version = 0;
            while (version * EdgeStream.BATCH_EDGES < edgeCount) {
                long firstVersion = version;
                var batches = new ArrayList<byte[]>();
                for (int bytes = 0;
                        bytes < CHECKPOINT_BYTES && version * EdgeStream.BATCH_EDGES < edgeCount;
                        version++) {
                    batches.add(stream.createBatch());
                    bytes += batches.getLast().length;
                }
                lastWrite.join();
                lastWrite = CompletableFuture.runAsync(() -> writeBatches(database, batches, firstVersion), writer);
            }
            lastWrite.join();
        }
    }

    private static void writeBatches(RocksDB database, List<byte[]> batches, long firstVersion) {
        try (var writeOptions = new WriteOptions();
                var flushOptions = new FlushOptions()) {
            writeOptions.setDisableWAL(true);
            for (int index = 0; index < batches.size(); index++) {
                try (var batch = new WriteBatch(encodeWriteBatch(batches.get(index), firstVersion + index))) {
                    database.write(writeOptions, batch);
                }
            }
            database.flush(flushOptions.setWaitForFlush(false));
        } catch (RocksDBException failure) {
            throw new IllegalStateException(failure);
        }
    }

    /** Builds the serialized form of a batch of merges, which avoids one JNI call for each edge. */
    private static byte[] encodeWriteBatch(byte[] records, long version) {
        byte[] value = ByteBuffer.allocate(Integer.BYTES).putInt(~(int) version).array();
        var writer = new ByteWriter(2 * records.length);
        writer.writeLong(0).writeInt(EdgeStream.BATCH_EDGES);
        var reader = new ByteReader(records);
        while (reader.hasRemaining()) {
            int start = reader.getPosition();
            ByteReader source = reader.readSlice();
            reader.readSlice();
            reader.readSlice();
            int length = reader.getPosition() - start;
            long hash = PARTITIONER.hashKey(records, source.getPosition(), source.getRemaining());
            writer.writeByte(2).writeVarint(Integer.BYTES + length).writeInt((int) (hash >>> Integer.SIZE));
            writer.writeRaw(records, start, length).writeBytes(value);
        }
        return writer.toByteArray();
    }
}
