package io.stitchgraph.replication.checkpoint;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.message.Message.FileInfo;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a checkpoint, and the checksums of its files. The file {@code manifest} holds them, with a binding
 * to the cluster and to the directory's name, which has the group and the index and which the Raft log refers to. So no
 * file of another checkpoint can pass for one of this. Immutable. Calls block, and report damage by throwing {@link
 * CorruptDataException} with the path of the file.
 */
record CheckpointFiles(String name, long binding, Directory directory, List<FileInfo> files) {
    static final String MANIFEST_NAME = "manifest";
    private static final int FORMAT_VERSION = 1;

    /** Writes the manifest of the files in directory, and reads only those that knownChecksums lacks. */
    static CheckpointFiles sealDirectory(
            String name, long binding, Directory directory, Map<String, FileChecksums> knownChecksums) {
        List<FileInfo> files = new ArrayList<>();
        for (String fileName : directory.listNames()) {
            FileChecksums checksums = knownChecksums.get(fileName);
            if (checksums == null) {
                try (DiskFile file = directory.openFile(fileName)) {
                    checksums = FileChecksums.computeChecksums(file);
                } catch (CorruptDataException failure) {
                    throw describeDamage(name, fileName, failure);
                }
            }
            files.add(new FileInfo(fileName, checksums));
        }
        var sealed = new CheckpointFiles(name, binding, directory, files);
        sealed.writeManifest();
        return sealed;
    }

    static CheckpointFiles readManifest(String name, long binding, Directory directory) {
        try {
            ByteReader reader = CheckedFiles.readFile(directory, MANIFEST_NAME, FORMAT_VERSION);
            if (reader.readLong() != binding) {
                throw new CorruptDataException("it belongs to another cluster, group or checkpoint");
            }
            return new CheckpointFiles(name, binding, directory, reader.readList(FileInfo::decode));
        } catch (CorruptDataException | DamagedEntryException failure) {
            throw describeDamage(name, MANIFEST_NAME, failure);
        }
    }

    void writeManifest() {
        byte[] content = new ByteWriter()
                .writeLong(binding)
                .writeList(files, FileInfo::encode)
                .toByteArray();
        CheckedFiles.writeFile(directory, MANIFEST_NAME, FORMAT_VERSION, content);
    }

    long countBytes() {
        return files.stream().mapToLong(FileInfo::size).sum();
    }

    @Nullable
    FileInfo findFile(String fileName) {
        return files.stream()
                .filter(file -> file.name().equals(fileName))
                .findFirst()
                .orElse(null);
    }

    /**
     * Verifies that each file is the one that the manifest lists. Shared files can be too large to read at each start,
     * so their size and first chunk stand for them; the state machine checks whatever else it reads of them.
     */
    void verifyIdentity() {
        files.forEach(this::verifyFileIdentity);
    }

    /** Verifies the files that name the shared ones. */
    void verifyUnsharedFiles() {
        files.stream().filter(file -> !file.isShared()).forEach(this::verifyFileIdentity);
    }

    /**
     * Links the files into target, except that each damaged unshared file becomes a copy whose inverted bits are corrected.
     *
     * @return whether a file was corrected
     */
    boolean copyCorrectedFiles(Directory target) {
        Set<String> presentNames = Set.copyOf(directory.listNames());
        boolean hasCorrectedFile = false;
        for (FileInfo file : files) {
            try {
                if (!file.isShared()) {
                    verifyFileIdentity(file);
                }
            } catch (CorruptDataException damage) {
                try (DiskFile source = directory.openFile(file.name());
                        DiskFile copy = target.openFile(file.name())) {
                    if (!file.checksums().copyCorrectedChunks(source, copy)) {
                        throw damage;
                    }
                }
                hasCorrectedFile = true;
                continue;
            }
            if (presentNames.contains(file.name())) {
                directory.linkFile(file.name(), target);
            }
        }
        return hasCorrectedFile;
    }

    private void verifyFileIdentity(FileInfo file) {
        long endOffset = file.isShared() ? 1 : Math.max(1, file.size());
        for (long offset = 0; offset < endOffset; offset += FileChecksums.CHUNK_BYTES) {
            readChunk(file, offset);
        }
    }

    /** Returns the verified chunk at offset. */
    byte[] readChunk(FileInfo info, long offset) {
        return readChunk(info, offset, directory::openFile);
    }

    /** Verifies the chunk at offset as the device has it, and does not load it into the page cache. */
    void verifyStoredChunk(FileInfo info, long offset) {
        readChunk(info, offset, directory::openLogFile);
    }

    private byte[] readChunk(FileInfo info, long offset, Function<String, DiskFile> openFile) {
        try (DiskFile file = openFile.apply(info.name())) {
            if (file.getSize() != info.size()) {
                throw new CorruptDataException("it has size=%d, expected %d".formatted(file.getSize(), info.size()));
            }
            byte[] bytes = new byte[info.checksums().getChunkLength(offset)];
            file.read(offset, ByteBuffer.wrap(bytes));
            if (!info.checksums().matchesChunk(offset, bytes)) {
                throw new CorruptDataException("the chunk at offset=" + offset + " does not match the manifest");
            }
            return bytes;
        } catch (CorruptDataException | DamagedEntryException failure) {
            throw describeDamage(name, info.name(), failure);
        }
    }

    private static CorruptDataException describeDamage(String name, String fileName, RuntimeException cause) {
        return new CorruptDataException("file %s/%s is damaged, missing or misplaced: %s"
                .formatted(CheckpointStore.getPath(name), fileName, cause.getMessage()));
    }
}
