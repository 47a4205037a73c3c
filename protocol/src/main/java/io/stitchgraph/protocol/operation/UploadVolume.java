package io.stitchgraph.protocol.operation;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;

/** The size of some uploaded edges, with a sketch of their distinct keys. Not thread-safe. */
public final class UploadVolume {
    /** 256 bytes, for a standard error of 5%. */
    private static final int SKETCH_PRECISION = 8;

    private final UltraLogLog keys;
    private long edgeCount;
    private long byteCount;
    private long keyByteCount;

    public UploadVolume() {
        this(UltraLogLog.create(SKETCH_PRECISION));
    }

    private UploadVolume(UltraLogLog keys) {
        this.keys = keys;
    }

    static UploadVolume decode(ByteReader reader) {
        byte[] sketch = reader.readBytes();
        if (sketch.length != 1 << SKETCH_PRECISION) {
            throw new CorruptDataException("a sketch of keys has length=" + sketch.length);
        }
        var volume = new UploadVolume(UltraLogLog.wrap(sketch));
        volume.edgeCount = reader.readVarint();
        volume.byteCount = reader.readVarint();
        volume.keyByteCount = reader.readVarint();
        return volume;
    }

    void encode(ByteWriter writer) {
        writer.writeBytes(keys.getState()).writeVarint(edgeCount).writeVarint(byteCount);
        writer.writeVarint(keyByteCount);
    }

    /** edgeBytes is the size of the encoded edge, and keyBytes that of its two keys. */
    public void addEdge(long sourceHash, long targetHash, int edgeBytes, int keyBytes) {
        keys.add(sourceHash).add(targetHash);
        edgeCount++;
        byteCount += edgeBytes;
        keyByteCount += keyBytes;
    }

    public UploadVolume addVolume(UploadVolume other) {
        keys.add(other.keys);
        edgeCount += other.edgeCount;
        byteCount += other.byteCount;
        keyByteCount += other.keyByteCount;
        return this;
    }

    public long getEdgeCount() {
        return edgeCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns 0 if there is no edge. */
    public long getMeanKeyBytes() {
        return keyByteCount / Math.max(1, 2 * edgeCount);
    }

    public long estimateNodeCount() {
        return (long) keys.getDistinctCountEstimate();
    }
}
