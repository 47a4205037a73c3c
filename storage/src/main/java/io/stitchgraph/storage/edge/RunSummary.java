package io.stitchgraph.storage.edge;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * The statistics of a run file, or of several together. The sketches are never modified.
 *
 * @param sourceCount the number of distinct source hashes in each file, summed
 * @param edgeSketch estimates the number of distinct edges
 * @param sourceSketch estimates the number of distinct source hashes
 */
record RunSummary(long edgeCount, long sourceCount, UltraLogLog edgeSketch, UltraLogLog sourceSketch) {
    /** 1 KiB, for a standard error of 2.4%. */
    private static final int SKETCH_PRECISION = 10;
    /** The size of an edge's target, type, version and filter bits, relative to the size of a source. */
    private static final double EDGE_WEIGHT = 1.4;

    static UltraLogLog createSketch() {
        return UltraLogLog.create(SKETCH_PRECISION);
    }

    static RunSummary combineSummaries(List<RunSummary> summaries) {
        long edgeCount = 0;
        long sourceCount = 0;
        UltraLogLog edgeSketch = createSketch();
        UltraLogLog sourceSketch = createSketch();
        for (RunSummary summary : summaries) {
            edgeCount += summary.edgeCount;
            sourceCount += summary.sourceCount;
            edgeSketch.add(summary.edgeSketch);
            sourceSketch.add(summary.sourceSketch);
        }
        return new RunSummary(edgeCount, sourceCount, edgeSketch, sourceSketch);
    }

    /** Returns a number that is proportional to the size of the files. */
    double getWeight() {
        return EDGE_WEIGHT * edgeCount + sourceCount;
    }

    /**
     * Estimates the weight after a merge. largestRun is one of the combined runs. Its counts are exact and its sketches
     * have most of the error of the combined ones, so scaling by them removes that part.
     */
    double estimateMergedWeight(RunSummary largestRun) {
        return EDGE_WEIGHT * largestRun.edgeCount * computeGrowth(largestRun.edgeSketch, edgeSketch)
                + largestRun.sourceCount * computeGrowth(largestRun.sourceSketch, sourceSketch);
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(edgeCount).writeVarint(sourceCount);
        writer.writeBytes(edgeSketch.getState()).writeBytes(sourceSketch.getState());
    }

    static RunSummary decode(ByteReader reader) {
        return new RunSummary(
                reader.readVarint(),
                reader.readVarint(),
                UltraLogLog.wrap(reader.readBytes()),
                UltraLogLog.wrap(reader.readBytes()));
    }

    private static double computeGrowth(UltraLogLog subset, UltraLogLog superset) {
        return Math.max(1, superset.getDistinctCountEstimate() / subset.getDistinctCountEstimate());
    }
}
