package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;

/**
 * The fingerprints of the nodes whose entries a store has recently added, in either direction, with their versions. It records only while
 * a reader renews its interest. Invariant: it has every entry of the store with a version above minAfterVersion. Owned by the event loop.
 */
public final class RecentSources {
    private static final int CHUNK_SIZE = 1024;
    private static final long RECORDING_NANOS = 600_000_000_000L;

    /** Each element has a version relative to baseVersion, and a fingerprint. */
    private static final class Chunk {
        final long[] elements = new long[CHUNK_SIZE];
        final long baseVersion;
        long minVersion = Long.MAX_VALUE;
        long maxVersion;
        int size;

        Chunk(long baseVersion) {
            this.baseVersion = baseVersion;
        }
    }

    private final StoreContext context;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private long minAfterVersion;

    /** 0 while it does not record. */
    private long maxChunkCount;

    private long renewalNanos;

    RecentSources(StoreContext context) {
        this.context = context;
    }

    /** Records the entries of the next minutes, of which it keeps the last maxBytes. */
    public void renewRecording(long maxBytes) {
        maxChunkCount = Math.max(1, maxBytes / (CHUNK_SIZE * Long.BYTES));
        renewalNanos = context.loop.getNanoTime();
    }

    /** Returns the lowest afterVersion for which {@link #listSources} is complete. */
    public long getMinAfterVersion() {
        return minAfterVersion;
    }

    /** Returns a version up to version for which {@link #listSources} has about maxCount elements at most. */
    public long limitRange(long afterVersion, long version, int maxCount) {
        long count = 0;
        for (Chunk chunk : chunks) {
            count += chunk.maxVersion > afterVersion ? chunk.size : 0;
            if (count > maxCount) {
                return Math.min(version, chunk.maxVersion);
            }
        }
        return version;
    }

    /** Returns the fingerprints of the entries in (afterVersion, version], with repeats. */
    public IntList listSources(long afterVersion, long version) {
        IntList fingerprints = new IntArrayList();
        for (Chunk chunk : chunks) {
            int size = chunk.maxVersion > afterVersion && chunk.minVersion <= version ? chunk.size : 0;
            for (int index = 0; index < size; index++) {
                long entryVersion = chunk.baseVersion + (chunk.elements[index] >> Integer.SIZE);
                if (entryVersion > afterVersion && entryVersion <= version) {
                    fingerprints.add((int) chunk.elements[index]);
                }
            }
        }
        return fingerprints;
    }

    /** Notes that the store has entries up to version that are not recorded. */
    void skipEntries(long version) {
        minAfterVersion = Math.max(minAfterVersion, version);
    }

    /** Takes the records of each {@link RunSet#addEdges} that reads can see. */
    void addEntries(long version, byte[] array, int offset, int length) {
        if (maxChunkCount == 0) {
            skipEntries(version);
            return;
        }
        for (var records = new ByteReader(array, offset, length); records.hasRemaining(); ) {
            int sourceLength = records.readLength();
            long keyHash = context.partitioner.hashKey(array, records.skipBytes(sourceLength), sourceLength);
            records.skipBytes(records.readLength());
            records.skipBytes(records.readLength());
            Chunk chunk = openChunk(version);
            chunk.elements[chunk.size++] = (version - chunk.baseVersion) << Integer.SIZE
                    | Integer.toUnsignedLong(Partitioner.getFingerprint(keyHash));
            chunk.minVersion = Math.min(chunk.minVersion, version);
            chunk.maxVersion = Math.max(chunk.maxVersion, version);
        }
        while (chunks.size() > maxChunkCount) {
            skipEntries(chunks.removeFirst().maxVersion);
        }
    }

    private Chunk openChunk(long version) {
        Chunk last = chunks.peekLast();
        if (last == null || last.size == CHUNK_SIZE || Math.abs(version - last.baseVersion) > Integer.MAX_VALUE) {
            maxChunkCount = context.loop.getNanoTime() - renewalNanos > RECORDING_NANOS ? 0 : maxChunkCount;
            last = new Chunk(version);
            chunks.addLast(last);
        }
        return last;
    }
}
