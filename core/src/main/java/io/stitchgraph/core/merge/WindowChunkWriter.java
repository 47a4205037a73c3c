package io.stitchgraph.core.merge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Writes the window's entries to the chunk files of one checkpoint, and lists each file in the manifest as true and its
 * checksum. A generation only grows, so most chunks equal those of the previous checkpoint. Each chunk therefore stays
 * in a scratch directory until the next checkpoint, which links it if its content is the same. Calls block.
 */
final class WindowChunkWriter {
    /** Each new chunk is synced, and a sync of the log may have to wait for one. */
    private static final int CHUNK_BYTES = 1 << 20;

    private static final String SCRATCH_PREFIX = "stitcher-generation-";

    private final Directory checkpoint;
    private final Directory scratchDirectory;
    private final ByteWriter manifest;
    private final ByteWriter chunk = new ByteWriter();
    private final Set<String> unusedNames = new TreeSet<>();
    private String seriesName = "";
    private int firstChunkIndex;
    private int chunkIndex;

    WindowChunkWriter(Directory checkpoint, Directory scratchDirectory, ByteWriter manifest) {
        this.checkpoint = checkpoint;
        this.scratchDirectory = scratchDirectory;
        this.manifest = manifest;
        scratchDirectory.listNames().stream()
                .filter(name -> name.startsWith(SCRATCH_PREFIX))
                .forEach(unusedNames::add);
    }

    /** The chunks' names are durable once the checkpoint's directory has been synced. */
    void writeGeneration(WindowGeneration.Snapshot generation) {
        manifest.writeVarint(generation.baseVersion);
        // The pairs do not grow at their end, so they must not shift the entries within their chunks.
        writeSeries(generation.baseVersion + "-pairs-", generation::visitNewPairs);
        writeSeries(generation.baseVersion + "-entries-", generation::drainEntries);
        manifest.writeBoolean(false);
    }

    /** Deletes the scratch files that this checkpoint did not use. */
    void deleteUnusedChunks() {
        unusedNames.forEach(scratchDirectory::deleteEntry);
    }

    private void writeSeries(String name, Consumer<WindowGeneration.EntryVisitor> entries) {
        seriesName = name;
        firstChunkIndex = chunkIndex;
        entries.accept(this::addEntry);
        flushChunk();
    }

    private void addEntry(boolean isKey, long label, byte[] body, int bodyLength) {
        chunk.writeVarint(label << 1 | (isKey ? 1 : 0)).writeBytes(body, 0, bodyLength);
        if (chunk.getLength() >= CHUNK_BYTES) {
            flushChunk();
        }
    }

    private void flushChunk() {
        if (chunk.getLength() == 0) {
            return;
        }
        String name = SCRATCH_PREFIX + seriesName + (chunkIndex - firstChunkIndex);
        if (!unusedNames.remove(name) || !hasChunkContent(name)) {
            CheckedFiles.writeFile(scratchDirectory, name, StitcherCheckpoint.FORMAT_VERSION, chunk.toByteArray());
        }
        scratchDirectory.linkFile(name, checkpoint);
        checkpoint.renameEntry(name, StitcherCheckpoint.getChunkName(chunkIndex++));
        manifest.writeBoolean(true).writeInt(CheckedFiles.computeChecksum(chunk.getArray(), 0, chunk.getLength()));
        chunk.truncate(0);
    }

    private boolean hasChunkContent(String name) {
        try {
            int formatVersion = StitcherCheckpoint.FORMAT_VERSION;
            ByteReader stored = CheckedFiles.readKnownFile(scratchDirectory, name, formatVersion, formatVersion)
                    .reader();
            int start = stored.getPosition();
            return Arrays.equals(
                    stored.getArray(), start, start + stored.getRemaining(), chunk.getArray(), 0, chunk.getLength());
        } catch (CorruptDataException _) {
            return false;
        }
    }
}
