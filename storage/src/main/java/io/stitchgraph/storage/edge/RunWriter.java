package io.stitchgraph.storage.edge;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.storage.file.Checksums;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@link RunFile}, in steps that are short enough to share a worker. It syncs as it goes, so that a sync of
 * the write-ahead log on the same disk never queues behind much data. Used by one serial worker.
 */
final class RunWriter {
    private final String name;
    private final DiskFile file;
    private final StoreLimits limits;
    private final Memory memory;
    private final Supplier<@Nullable EdgeView> input;
    private final long maxFileBytes;
    private final BlockWriter block = new BlockWriter();
    private final KeyFilter.Builder edgeFilter = new KeyFilter.Builder(KeyFilter.Kind.SORT_KEYS);
    private final KeyFilter.Builder sourceFilter = new KeyFilter.Builder(KeyFilter.Kind.SOURCE_HASHES);
    private final UltraLogLog edgeSketch = RunSummary.createSketch();
    private final UltraLogLog sourceSketch = RunSummary.createSketch();
    private final ByteWriter output = new ByteWriter();
    private final RunIndex.Writer index = new RunIndex.Writer();
    private final FileChecksums.Builder fileChecksums = new FileChecksums.Builder();
    private @Nullable EdgeView nextEdge;
    private long writtenBytes;
    private long syncedBytes;
    private long edgeCount;
    private long sourceCount;
    private long lastKey;

    /**
     * The caller closes file unless {@link #writeStep} has returned it.
     *
     * @param firstEdge the edge that input has returned last
     * @param maxFileBytes the file ends at about this size, unless input ends first
     */
    RunWriter(
            Supplier<@Nullable EdgeView> input,
            EdgeView firstEdge,
            String name,
            DiskFile file,
            long maxFileBytes,
            StoreLimits limits,
            Memory memory) {
        this.input = input;
        this.name = name;
        this.file = file;
        this.maxFileBytes = maxFileBytes;
        this.limits = limits;
        this.memory = memory;
        nextEdge = firstEdge;
    }

    /** Returns the first edge that has not been written, or null at the end of the input. */
    @Nullable
    EdgeView getNextEdge() {
        return nextEdge;
    }

    /** Writes about stepBytes, and syncs them if shouldSync. Returns the synced file after the last step, and null before. */
    @Nullable
    RunFile writeStep(boolean shouldSync) {
        while (output.getLength() < limits.stepBytes()) {
            if (nextEdge == null || writtenBytes + output.getLength() + edgeFilter.getByteCount() >= maxFileBytes) {
                return finishFile();
            }
            nextEdge = encodeBlock(nextEdge);
        }
        writeOutput();
        if (shouldSync) {
            syncFile();
        }
        return null;
    }

    /** Returns the edge after the block. */
    private @Nullable EdgeView encodeBlock(EdgeView firstEdge) {
        long firstKey = firstEdge.sortKey;
        long minVersion = Long.MAX_VALUE;
        long maxVersion = 0;
        EdgeView edge = firstEdge;
        while (edge != null && block.getByteCount() < limits.blockBytes()) {
            addSortKey(edge.sortKey);
            minVersion = Math.min(minVersion, edge.version);
            maxVersion = Math.max(maxVersion, edge.getVersion(edge.laterCount));
            block.addEdge(edge);
            edge = input.get();
        }
        int start = output.getLength();
        block.finishBlock(output);
        appendChecksum(start);
        index.addBlock(firstKey, output.getLength() - start, minVersion, maxVersion);
        return edge;
    }

    private void addSortKey(long sortKey) {
        int sourceHash = EdgeView.getSourceHash(sortKey);
        if (edgeCount == 0 || sourceHash != EdgeView.getSourceHash(lastKey)) {
            sourceSketch.add(sourceFilter.addKey(sourceHash));
            sourceCount++;
        }
        if (edgeCount == 0 || sortKey != lastKey) {
            // A sketch needs uniform bits, and the sort keys of a file or a hub have equal high bits.
            edgeSketch.add(edgeFilter.addKey(sortKey));
        }
        lastKey = sortKey;
        edgeCount++;
    }

    private RunFile finishFile() {
        int start = output.getLength();
        edgeFilter.writeFilter(output);
        sourceFilter.writeFilter(output);
        appendChecksum(start);
        writeOutput();
        long indexPosition = writtenBytes;
        index.writeIndex(
                output,
                new RunSummary(edgeCount, sourceCount, edgeSketch, sourceSketch),
                block.createDictionary(),
                lastKey);
        RunIndex writtenIndex = RunIndex.decode(
                new ByteReader(output.getArray(), 0, output.getLength()), RunFile.FORMAT_VERSION, memory);
        appendChecksum(0);
        writeOutput();
        file.sync();
        var descriptor = new RunFile.Descriptor(RunFile.FORMAT_VERSION, name, indexPosition, writtenBytes);
        return new RunFile(descriptor, file, writtenIndex, fileChecksums.build());
    }

    private void appendChecksum(int start) {
        Checksums.appendChecksum(output, start, RunFile.getChecksumAddress(name, writtenBytes + start));
    }

    private void writeOutput() {
        int syncBytes = limits.syncBytes();
        fileChecksums.addBytes(output.getArray(), 0, output.getLength());
        for (int offset = 0; offset < output.getLength(); ) {
            int length = Math.min(output.getLength() - offset, syncBytes);
            file.write(writtenBytes, ByteBuffer.wrap(output.getArray(), offset, length));
            offset += length;
            writtenBytes += length;
            if (writtenBytes - syncedBytes >= syncBytes) {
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
