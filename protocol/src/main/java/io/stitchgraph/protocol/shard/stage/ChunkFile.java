package io.stitchgraph.protocol.shard.stage;

import io.stitchgraph.core.delta.StageDelta;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.label.LabelStage;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.storage.history.DeltaBlock;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable file with the chunks of a stage from firstIndex to before endIndex. Replicas may split a stage
 * differently, and the name still identifies the content within a shard. binding names the cluster and the shard. The static methods and those with a directory block.
 */
public record ChunkFile(long stageId, int firstIndex, int endIndex) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChunkFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final String NAME_PREFIX = StateMachine.SHARED_FILE_PREFIX + "labels-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "([0-9]{1,19})-.*");

    static ChunkFile decode(ByteReader reader) {
        return new ChunkFile(reader.readVarint(), reader.readVarint32(), reader.readVarint32());
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(stageId).writeVarint(firstIndex).writeVarint(endIndex);
    }

    static String getNamePrefix(long stageId) {
        return NAME_PREFIX + stageId + "-";
    }

    public String getName() {
        return getNamePrefix(stageId) + firstIndex + "-" + endIndex;
    }

    public FileChecksums writeChunks(Directory directory, long binding, List<byte[]> chunks) {
        return CheckedFiles.writeParts(directory, getName(), FORMAT_VERSION, chunks.size(), (writer, index) -> {
            if (index == 0) {
                encode(writer.writeLong(binding));
            }
            writer.writeBytes(chunks.get(index));
        });
    }

    /** @throws CorruptDataException if the file is missing or damaged */
    List<byte[]> readChunks(Directory directory, long binding) {
        return readChunks(directory, binding, getName(), stageId, firstIndex);
    }

    /**
     * Applies a block of a delta history to index. An activation first takes its chunks from the history's directory.
     * Returns false, without applying the block, if they are missing or damaged.
     */
    public static boolean replayBlock(LabelIndex index, DeltaBlock block, Directory directory, long binding) {
        if (StageDelta.decodeIfPresent(new ByteReader(block.deltas())) instanceof StageDelta.Activate activate) {
            try {
                replayChunks(index.getStage(), activate, directory, binding);
            } catch (CorruptDataException exception) {
                LOGGER.warn(
                        "version={} waits for its labels from the shard's log: {}",
                        block.version(),
                        exception.getMessage());
                return false;
            }
        }
        index.applyDeltas(block.version(), new ByteReader(block.deltas()));
        return true;
    }

    private static void replayChunks(
            LabelStage stage, StageDelta.Activate activate, Directory directory, long binding) {
        while (stage.getChunkCount() < activate.chunkCount()) {
            readNextFile(directory, binding, activate.stageId(), stage.getChunkCount())
                    .forEach(stage::applyChunk);
        }
    }

    /** Returns the stage of the file called name, or {@link LabelStage#NO_STAGE} if it has no chunks. */
    public static long parseStageId(String name) {
        Matcher matcher = NAME_PATTERN.matcher(name);
        return matcher.matches() ? Long.parseLong(matcher.group(1)) : LabelStage.NO_STAGE;
    }

    /**
     * Returns the chunks of the file that continues a stage at firstIndex.
     *
     * @throws CorruptDataException if it is missing or damaged
     */
    public static List<byte[]> readNextFile(Directory directory, long binding, long stageId, int firstIndex) {
        String prefix = getNamePrefix(stageId) + firstIndex + "-";
        String name = directory.listNames().stream()
                .filter(candidate -> candidate.startsWith(prefix))
                .findFirst()
                .orElseThrow(() -> new CorruptDataException("file " + prefix + "* is missing"));
        return readChunks(directory, binding, name, stageId, firstIndex);
    }

    private static List<byte[]> readChunks(
            Directory directory, long binding, String name, long stageId, int firstIndex) {
        ByteReader reader = CheckedFiles.readKnownFile(directory, name, FORMAT_VERSION, FORMAT_VERSION)
                .reader();
        if (reader.readLong() != binding) {
            throw new CorruptDataException("file " + name + " belongs to another cluster or shard");
        }
        ChunkFile file = decode(reader);
        if (file.stageId() != stageId || file.firstIndex() != firstIndex || !name.startsWith(file.getName())) {
            throw new CorruptDataException("file " + name + " has the content of " + file.getName());
        }
        return Stream.generate(reader::readBytes)
                .limit(file.endIndex() - firstIndex)
                .toList();
    }
}
