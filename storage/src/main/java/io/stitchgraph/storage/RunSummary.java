package io.stitchgraph.storage;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * The statistics of a run, or of several runs together.
 *
 * @param sourceCount the number of distinct source hashes in each run, summed
 * @param baseVersion a lower bound of the edges' versions
 * @param sketch estimates the number of distinct edges; never modified
 */
record RunSummary(long edgeCount, long sourceCount, long baseVersion, UltraLogLog sketch) {
    /** 256 bytes, for a standard error of about 5%. */
    private static final int SKETCH_PRECISION = 8;

    static UltraLogLog createSketch() {
        return UltraLogLog.create(SKETCH_PRECISION);
    }

    static RunSummary combineRuns(List<? extends Run> runs) {
        long edgeCount = 0;
        long sourceCount = 0;
        long baseVersion = Long.MAX_VALUE;
        UltraLogLog sketch = createSketch();
        for (Run run : runs) {
            RunSummary summary = run.getSummary();
            edgeCount += summary.edgeCount;
            sourceCount += summary.sourceCount;
            baseVersion = Math.min(baseVersion, summary.baseVersion);
            sketch.add(summary.sketch);
        }
        return new RunSummary(edgeCount, sourceCount, baseVersion, sketch);
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(edgeCount).writeVarint(sourceCount).writeVarint(baseVersion);
        writer.writeBytes(sketch.getState());
    }

    static RunSummary decode(ByteReader reader) {
        return new RunSummary(
                reader.readVarint(), reader.readVarint(), reader.readVarint(), UltraLogLog.wrap(reader.readBytes()));
    }
}
