package io.stitchgraph.storage;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges runs into a new run file, in steps that are short enough to share a worker. It syncs as it goes, so that a
 * sync of the write-ahead log on the same disk never queues behind much data. Used by one serial worker.
 */
final class RunWriter {
    private static final int INPUT_BUFFER_BYTES = 128 << 10;

    private final String name;
    private final DiskFile file;
    private final Partitioner partitioner;
    private final StoreLimits limits;
    private final RunSummary inputSummary;
    private final MergeIterator input;
    private final BlockWriter block;
    private final SourceFilter filter;
    private final EdgeFilter edgeFilter;
    private final ByteWriter output = new ByteWriter();
    private final LongArrayList firstKeys = new LongArrayList();
    private final LongArrayList positions = LongArrayList.of(0);
    private final FileChecksums.Builder fileChecksums = new FileChecksums.Builder();
    private long writtenBytes;
    private long syncedBytes;
    private long edgeCount;
    private long sourceCount;
    private int lastSourceHash;

    /** The caller closes file unless {@link #writeStep} has returned a run. */
    RunWriter(List<? extends Run> inputs, String name, DiskFile file, StoreContext context) {
        this.name = name;
        this.file = file;
        partitioner = context.partitioner;
        limits = context.limits;
        List<RunCursor> cursors = new ArrayList<>();
        for (Run run : inputs) {
            RunCursor cursor = run.openCursor(INPUT_BUFFER_BYTES);
            if (cursor.advanceEdge()) {
                cursors.add(cursor);
            }
        }
        input = new MergeIterator(cursors);
        inputSummary = RunSummary.combineRuns(inputs);
        block = new BlockWriter(inputSummary.baseVersion());
        filter = new SourceFilter(inputSummary.sourceCount());
        edgeFilter = new EdgeFilter(inputSummary.edgeCount(), context.memory);
    }

    /** Writes about stepBytes, and syncs them if shouldSync. Returns the synced run after the last step, and null before. */
    @Nullable
    FileRun writeStep(boolean shouldSync) {
        while (output.getLength() < limits.stepBytes()) {
            if (!encodeBlock()) {
                return finishFile();
            }
        }
        writeOutput();
        if (shouldSync) {
            syncFile();
        }
        return null;
    }

    /** Returns false if the input has ended. */
    private boolean encodeBlock() {
        EdgeView edge = input.readNextEdge();
        if (edge == null) {
            return false;
        }
        firstKeys.add(edge.sortKey);
        do {
            int sourceHash = EdgeView.getSourceHash(edge.sortKey);
            if (sourceHash != lastSourceHash || edgeCount == 0) {
                filter.addSource(sourceHash);
                lastSourceHash = sourceHash;
                sourceCount++;
            }
            block.addEdge(edge);
            edgeFilter.addEdge(edge.sortKey);
            edgeCount++;
        } while (block.getByteCount() < limits.blockBytes() && (edge = input.readNextEdge()) != null);
        int start = output.getLength();
        block.finishBlock(output);
        appendChecksum(start);
        positions.add(writtenBytes + output.getLength());
        return true;
    }

    private FileRun finishFile() {
        var summary = new RunSummary(edgeCount, sourceCount, inputSummary.baseVersion(), inputSummary.sketch());
        var index = new RunIndex(
                summary, filter.shrinkFilter(sourceCount), firstKeys.toLongArray(), positions.toLongArray());
        int start = output.getLength();
        index.encode(output);
        appendChecksum(start);
        writeOutput();
        file.sync();
        var run = new FileRun(
                new FileRun.Descriptor(name, positions.topLong(), writtenBytes),
                file,
                index,
                partitioner,
                fileChecksums.build());
        run.setEdgeFilter(edgeFilter);
        return run;
    }

    private void appendChecksum(int start) {
        Checksums.appendChecksum(output, start, FileRun.getChecksumAddress(name, writtenBytes + start));
    }

    private void writeOutput() {
        fileChecksums.addBytes(output.getArray(), 0, output.getLength());
        for (int offset = 0; offset < output.getLength(); ) {
            int length = Math.min(output.getLength() - offset, limits.syncBytes());
            file.write(writtenBytes, ByteBuffer.wrap(output.getArray(), offset, length));
            offset += length;
            writtenBytes += length;
            if (writtenBytes - syncedBytes >= limits.syncBytes()) {
                syncFile();
            }
        }
        output.truncate(0);
    }

    private void syncFile() {
        file.sync();
        syncedBytes = writtenBytes;
    }
}
