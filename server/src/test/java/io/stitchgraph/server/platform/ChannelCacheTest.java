package io.stitchgraph.server.platform;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.server.platform.ChannelCache.Access;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChannelCacheTest {
    private final ChannelCache cache = new ChannelCache(2);

    @TempDir
    Path directory;

    @Test
    void keepsAtMostMaxOpenCountChannelsAndReopensTheOthers() throws IOException {
        List<ChannelFile> files = new ArrayList<>();
        List<FileChannel> channels = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            Path path = Files.write(directory.resolve("file-" + index), new byte[] {(byte) index});
            ChannelCache.Handle handle = cache.openHandle(path, Set.of(READ));
            handle.callChannel(Access.READ, channels::add);
            files.add(new ChannelFile(path, handle));
        }
        assertThat(channels).filteredOn(FileChannel::isOpen).containsExactlyElementsOf(channels.subList(8, 10));
        for (int index = 0; index < 10; index++) {
            ByteBuffer content = ByteBuffer.allocate(1);
            files.get(index).read(0, content);
            assertThat(content.get(0)).isEqualTo((byte) index);
        }
        files.forEach(ChannelFile::close);
        assertThatThrownBy(() -> files.getFirst().getSize()).isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void keepsChannelOpenDuringCallAndUntilItsWritesAreSynced() throws IOException {
        Path path = directory.resolve("written");
        ChannelCache.Handle handle = cache.openHandle(path, Set.of(CREATE, READ, WRITE));
        try (var file = new ChannelFile(path, handle)) {
            FileChannel channel = handle.callChannel(Access.READ, used -> {
                fillCache();
                return used;
            });
            file.write(0, ByteBuffer.allocate(1));
            fillCache();
            assertThat(channel.isOpen()).isTrue();
            file.sync();
            fillCache();
            assertThat(channel.isOpen()).isFalse();
        }
    }

    @Test
    void failsToReopenRenamedOrReplacedFileAndCreatesNone() throws IOException {
        Path path = directory.resolve("deltas-1");
        try (var file = ChannelFile.open(path, cache)) {
            Files.move(path, directory.resolve("deltas"));
            fillCache();
            assertThatThrownBy(file::getSize).isInstanceOf(DamagedEntryException.class);
            assertThat(path).doesNotExist();

            Files.createFile(path);
            assertThatThrownBy(() -> file.write(0, ByteBuffer.allocate(1)))
                    .isInstanceOf(DamagedEntryException.class)
                    .hasMessageContaining("another file has replaced");
            assertThat(path).isEmptyFile();
        }
    }

    @Test
    void keepsChannelOpenAfterFailedSync() throws IOException {
        ChannelCache.Handle handle = cache.openHandle(directory.resolve("written"), Set.of(CREATE, READ, WRITE));
        FileChannel channel = handle.callChannel(Access.WRITE, used -> used);
        assertThatThrownBy(() -> handle.callChannel(Access.SYNC, _ -> {
                    throw new IOException("Input/output error");
                }))
                .isInstanceOf(IOException.class);
        fillCache();
        assertThat(channel.isOpen()).isTrue();
        handle.close();
    }

    /** A directory can be opened, and every read of it fails. */
    @Test
    void reportsFailedReadAsDamage() throws IOException {
        try (var file = new ChannelFile(directory, cache.openHandle(directory, Set.of(READ)))) {
            assertThatThrownBy(() -> file.read(0, ByteBuffer.allocate(1)))
                    .isInstanceOf(CorruptDataException.class)
                    .hasMessageContaining("cannot read " + directory);
        }
    }

    private void fillCache() {
        List<ChannelFile> files = List.of("a", "b", "c").stream()
                .map(name -> ChannelFile.open(directory.resolve(name), cache))
                .toList();
        files.forEach(ChannelFile::close);
    }
}
