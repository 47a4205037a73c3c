package io.stitchgraph.server.platform;

import static io.stitchgraph.platform.Directory.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDirectoryTest {
    @TempDir
    Path path;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsAnyRangeOfWhatWasWritten(boolean isLogFile) {
        var random = new Random(1);
        byte[] expected = new byte[700 * BLOCK_SIZE];
        random.nextBytes(expected);
        Directory directory = FileDirectory.open(path.resolve("absent/parent"));
        try (DiskFile file = isLogFile ? directory.openLogFile("file") : directory.openFile("file")) {
            file.write(BLOCK_SIZE, ByteBuffer.wrap(expected, BLOCK_SIZE, expected.length - BLOCK_SIZE));
            ByteBuffer misaligned = ByteBuffer.allocateDirect(BLOCK_SIZE + 1).put(1, expected, 0, BLOCK_SIZE);
            file.write(0, misaligned.position(1));
            assertThat(misaligned.hasRemaining()).isFalse();
            file.sync();
            for (int attempt = 0; attempt < 50; attempt++) {
                int start = random.nextInt(expected.length);
                int end = attempt % 2 == 0 ? expected.length : random.nextInt(start, expected.length);
                ByteBuffer target = ByteBuffer.allocate(end - start);
                file.read(start, target);
                assertThat(Arrays.equals(target.array(), 0, end - start, expected, start, end))
                        .as("range %d to %d", start, end)
                        .isTrue();
            }
            file.truncate(BLOCK_SIZE + 5);
            assertThat(file.getSize()).isEqualTo(BLOCK_SIZE + 5);
            file.read(BLOCK_SIZE, ByteBuffer.allocate(5));
            assertThatThrownBy(() -> file.read(BLOCK_SIZE, ByteBuffer.allocate(6)))
                    .isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void countsLinkedFilesOnceAndScratchFilesAsUnlinked() {
        Directory directory = FileDirectory.open(path);
        Directory store = directory.openDirectory("store");
        try (DiskFile file = store.openFile("run")) {
            file.write(0, ByteBuffer.allocate(5000));
        }
        store.linkFile("run", directory.openDirectory("checkpoint"));
        assertThat(directory.measureUsage().linkedBytes()).isEqualTo(5000);
        store.deleteEntry("run");
        MemorySegment scratch = new NativeMemory(path).allocatePageable(8 << 20);
        assertThat(directory.measureUsage().linkedBytes()).isEqualTo(5000);
        try {
            assertThat(directory.measureUsage().unlinkedBytes()).isGreaterThanOrEqualTo(scratch.byteSize());
        } finally {
            Reference.reachabilityFence(scratch);
        }
    }

    /** JDK 25 leaks its own copy of each such write. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void keepsNativeMemoryBoundedAcrossLargeLogWrites() throws IOException {
        int writeCount = 200;
        ByteBuffer batch = ByteBuffer.allocate(ChannelFile.MAX_TRANSFER_BYTES);
        try (DiskFile file = FileDirectory.open(path).openLogFile("log")) {
            long startBytes = readResidentBytes();
            for (int writeIndex = 0; writeIndex < writeCount; writeIndex++) {
                file.write(0, batch.clear());
            }
            assertThat(readResidentBytes() - startBytes).isLessThan((long) writeCount * batch.capacity() / 2);
        }
    }

    @Test
    void linksRenamesAndDeletesEntries() {
        Directory directory = FileDirectory.open(path);
        CheckedFiles.writeFile(directory, "file", 1, new byte[] {7});
        directory.linkFile("file", directory.openDirectory("first"));
        directory.renameEntry("first", "second");
        assertThat(directory.listNames()).containsExactly("file", "second");
        directory.deleteEntry("file");
        directory.deleteEntry("absent");
        assertThat(CheckedFiles.readFile(directory.openDirectory("second"), "file", 1)
                        .readByte())
                .isEqualTo(7);
        directory.deleteEntry("second");
        assertThat(directory.listNames()).isEmpty();
    }

    @Test
    @Timeout(60)
    void truncatesLargeFileOnlyAfterItsLastNameIsDeleted() throws InterruptedException {
        Directory directory = FileDirectory.open(path);
        byte[] content = new byte[3 * SpaceReclaimer.STEP_BYTES];
        CheckedFiles.writeFile(directory, "linked", 1, content);
        CheckedFiles.writeFile(directory, "single", 1, content);
        directory.linkFile("linked", directory.openDirectory("checkpoint"));
        try (DiskFile single = directory.openFile("single")) {
            directory.deleteEntry("linked");
            directory.deleteEntry("single");
            assertThat(directory.listNames()).containsExactly("checkpoint");
            // Files are truncated in the order of their deletion.
            while (single.getSize() > 0) {
                Thread.sleep(1);
            }
        }
        assertThat(CheckedFiles.readFile(directory.openDirectory("checkpoint"), "linked", 1)
                        .getRemaining())
                .isEqualTo(content.length);
    }

    @Test
    @Timeout(60)
    void releasesBlocksOfReplacedFileGradually() throws InterruptedException {
        Directory directory = FileDirectory.open(path);
        CheckedFiles.writeFile(directory, "new", 1, new byte[3 * SpaceReclaimer.STEP_BYTES]);
        directory.replaceFile("new", "snapshot");
        CheckedFiles.writeFile(directory, "new", 1, new byte[7]);
        try (DiskFile replaced = directory.openFile("snapshot")) {
            directory.replaceFile("new", "snapshot");
            while (replaced.getSize() > 0) {
                Thread.sleep(1);
            }
        }
        assertThat(directory.listNames()).containsExactly("snapshot");
        assertThat(CheckedFiles.readFile(directory, "snapshot", 1).getRemaining())
                .isEqualTo(7);
    }

    @Test
    void keepsFileWhoseReplacementFails() {
        Directory directory = FileDirectory.open(path);
        byte[] content = new byte[3 * SpaceReclaimer.STEP_BYTES];
        CheckedFiles.writeFile(directory, "snapshot", 1, content);
        assertThatThrownBy(() -> directory.replaceFile("absent", "snapshot")).isInstanceOf(UncheckedIOException.class);
        assertThat(CheckedFiles.readFile(directory, "snapshot", 1).getRemaining())
                .isEqualTo(content.length);
    }

    @Test
    void namesOperationAndPathInFailure() {
        assertThatThrownBy(() -> FileDirectory.open(path).renameEntry("absent", "other"))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageStartingWith("cannot rename " + path.resolve("absent"));
    }

    private static long readResidentBytes() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(text -> text.startsWith("VmRSS:"))
                .findFirst()
                .orElseThrow();
        return Long.parseLong(line.replaceAll("\\D", "")) << 10;
    }
}
