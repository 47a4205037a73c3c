package io.stitchgraph.core.merge;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.merge.StitcherState.HeavyComponent;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * An immutable capture of a {@link StitcherState}, and its files. The window is written in chunks of bounded size. The
 * manifest is written last, with the rest of the state and a checksum of each chunk, so that chunks of different
 * checkpoints cannot be mixed.
 */
final class StitcherCheckpoint {
    static final int FORMAT_VERSION = 1;
    /** Version 1, of release 0.3.0, has no rotated components, and version 2, of 0.4.0, no maxOmittedSize. */
    private static final int MANIFEST_FORMAT_VERSION = 3;

    private static final String MANIFEST_NAME = "stitcher";

    private final byte[] counters;
    private final List<HeavyUpdate> ranking;
    private final long maxOmittedSize;
    private final HeavyComponent[] heavyComponents;
    private final List<WindowGeneration.Snapshot> generations;

    /** Captures state between versions, on its owner thread. It copies no window entry. */
    StitcherCheckpoint(StitcherState state) {
        var writer = new ByteWriter().writeBytes(encodeSettings(state));
        writer.writeVarint(state.version).writeVarint(state.nodeCount).writeVarint(state.componentCount);
        for (int sequence : state.labelSequences) {
            writer.writeVarint(sequence);
        }
        this.counters = writer.toByteArray();
        this.ranking = state.largestComponents.replicated.getRanking();
        this.maxOmittedSize = state.largestComponents.replicated.getMaxOmittedSize();
        this.heavyComponents = state.heavyComponents.values().toArray(new HeavyComponent[0]);
        this.generations = state.window.captureGenerations();
    }

    /** Writes and syncs the files. Blocks, and may run once, on any thread. */
    void writeFiles(Directory directory, Directory scratchDirectory) {
        var manifest = new ByteWriter().writeRaw(counters, 0, counters.length).writeVarint(maxOmittedSize);
        manifest.writeList(
                ranking,
                (component, writer) -> writer.writeVarint(component.label())
                        .writeVarint(component.size())
                        .writeVarint(component.bannedCount()));
        manifest.writeList(
                Arrays.stream(heavyComponents)
                        .sorted(Comparator.comparingLong(HeavyComponent::label))
                        .toList(),
                (component, writer) -> writer.writeVarint(component.label())
                        .writeBytes(component.summary())
                        .writeVarint(component.changeVersion())
                        .writeVarint(component.recordVersion()));
        var chunks = new WindowChunkWriter(directory, scratchDirectory, manifest);
        manifest.writeVarint(generations.size());
        generations.forEach(chunks::writeGeneration);
        chunks.deleteUnusedChunks();
        CheckedFiles.writeFile(directory, MANIFEST_NAME, MANIFEST_FORMAT_VERSION, manifest.toByteArray());
    }

    /** Loads the files into a new state. Blocks. */
    static void readFiles(Directory directory, StitcherState state) {
        CheckedFiles.Content content = CheckedFiles.readFile(directory, MANIFEST_NAME, 1, MANIFEST_FORMAT_VERSION);
        ByteReader manifest = content.reader();
        if (!Arrays.equals(manifest.readBytes(), encodeSettings(state))) {
            throw new CorruptDataException(
                    "the checkpoint does not match the hash seed, shardCount=%d, windowEntryCount=%d or heavyThreshold=%d"
                            .formatted(
                                    state.partitioner.getShardCount(), state.windowEntryCount, state.heavyThreshold));
        }
        state.version = manifest.readVarint();
        state.nodeCount = manifest.readVarint();
        state.componentCount = manifest.readVarint();
        Arrays.setAll(state.labelSequences, shardId -> manifest.readVarint32());
        state.largestComponents.replicated.recordOmission(
                content.formatVersion() > 2 ? manifest.readVarint() : Long.MAX_VALUE);
        for (int count = manifest.readLength(); count > 0; count--) {
            state.largestComponents.addComponent(manifest.readVarint(), manifest.readVarint(), manifest.readVarint());
        }
        for (int count = manifest.readLength(); count > 0; count--) {
            var component = content.formatVersion() == 1
                    ? new HeavyComponent(manifest.readVarint(), manifest.readBytes())
                    : new HeavyComponent(
                            manifest.readVarint(), manifest.readBytes(), manifest.readVarint(), manifest.readVarint());
            state.heavyComponents.put(component.label(), component);
        }
        int chunkIndex = 0;
        for (int count = manifest.readLength(); count > 0; count--) {
            state.window.startGeneration(manifest.readVarint());
            while (manifest.readBoolean()) {
                readChunk(directory, getChunkName(chunkIndex++), manifest.readInt(), state);
            }
        }
    }

    private static void readChunk(Directory directory, String name, int expectedChecksum, StitcherState state) {
        ByteReader chunk = CheckedFiles.readFile(directory, name, FORMAT_VERSION);
        byte[] array = chunk.getArray();
        if (CheckedFiles.computeChecksum(array, chunk.getPosition(), chunk.getRemaining()) != expectedChecksum) {
            throw new CorruptDataException("file " + name + " belongs to another checkpoint");
        }
        while (chunk.hasRemaining()) {
            long header = chunk.readVarint();
            long label = Labels.checkLabel(header >>> 1, state.partitioner.getShardCount());
            int length = chunk.readVarintBelow(Window.MAX_BODY_BYTES + 1);
            int offset = chunk.skipBytes(length);
            if ((header & 1) != 0) {
                state.window.addKey(array, offset, length, state.partitioner.hashKey(array, offset, length), label);
            } else {
                state.window.removeLabel(label);
                state.window.addLabel(label, array, offset, length);
            }
        }
    }

    /** The hash of the empty key stands for the seed. */
    private static byte[] encodeSettings(StitcherState state) {
        return new ByteWriter()
                .writeLong(state.partitioner.hashKey(new byte[0], 0, 0))
                .writeVarint(state.partitioner.getShardCount())
                .writeVarint(state.windowEntryCount)
                .writeVarint(state.heavyThreshold)
                .toByteArray();
    }

    static String getChunkName(int chunkIndex) {
        return MANIFEST_NAME + "-window-" + chunkIndex;
    }
}
