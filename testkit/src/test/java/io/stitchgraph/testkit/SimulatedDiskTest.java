package io.stitchgraph.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.EventLoop.WorkerKind;
import io.stitchgraph.platform.Platform;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private static final int SEED_COUNT = 300;
    private final SimulatedServer server = new SimulatedCluster(1).getServer(1);

    @Test
    void rejectsUseAfterTheOpenedNameIsGone() {
        Directory directory = server.start().dataDirectory();
        DiskFile deleted = directory.openFile("data");
        DiskFile renamed = directory.openFile("copy");
        directory.linkFile("data", directory.openDirectory("checkpoint"));
        directory.renameEntry("copy", "data");
        assertThatThrownBy(deleted::getSize).hasMessageContaining("used after it was renamed or deleted");
        assertThatThrownBy(renamed::sync).hasMessageContaining("used after it was renamed or deleted");
    }

    @Test
    void matchesByteArrayUnderRandomOperations() {
        var random = new Random(1);
        Directory directory = server.start().dataDirectory();
        DiskFile file = directory.openFile("data");
        directory.sync();
        byte[] expected = new byte[0];
        for (int step = 0; step < 5_000; step++) {
            int position = random.nextInt(20_000);
            switch (random.nextInt(5)) {
                case 0 -> {
                    file.truncate(position);
                    expected = Arrays.copyOf(expected, Math.min(position, expected.length));
                }
                case 1 -> {
                    file.sync();
                    server.losePower();
                    file = server.start().dataDirectory().openFile("data");
                }
                default -> {
                    ByteBuffer source = createBytes(1 + random.nextInt(6_000), random.nextInt(3));
                    expected = Arrays.copyOf(expected, Math.max(expected.length, position + source.limit()));
                    source.get(0, expected, position, source.limit());
                    file.write(position, source);
                }
            }
            assertThat(readBytes(file)).isEqualTo(expected);
        }
    }

    @Test
    void crashKeepsUnsyncedWritesAndMarker() {
        Platform platform = server.start();
        platform.dataDirectory().openFile("data").write(0, createBytes(2, 7));
        platform.marker().setSlot(3, 42);
        server.crash();
        assertThatThrownBy(() -> platform.dataDirectory().sync()).isInstanceOf(ProcessStoppedError.class);

        Platform restarted = server.start();
        assertThat(readBytes(restarted.dataDirectory().openFile("data"))).containsExactly(7, 7);
        assertThat(restarted.marker().getSlot(3)).isEqualTo(42);
        server.losePower();
        assertThat(server.start().marker().getSlot(3)).isZero();
    }

    @Test
    void powerLossKeepsAnySubsetOfUnsyncedSectors() {
        Set<String> outcomes = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedServer seededServer = new SimulatedCluster(seed).getServer(1);
            Directory directory = seededServer.start().dataDirectory();
            DiskFile file = directory.openFile("data");
            file.write(0, createBytes(1024, 1));
            file.sync();
            directory.sync();
            file.write(0, createBytes(1024, 2));
            seededServer.losePower();
            byte[] bytes = readBytes(seededServer.start().dataDirectory().openFile("data"));
            outcomes.add("" + bytes[0] + bytes[511] + bytes[512] + bytes[1023]);
        }
        assertThat(outcomes).containsExactlyInAnyOrder("1111", "1122", "2211", "2222");
    }

    @Test
    void powerLossKeepsAnySubsetOfUnsyncedEntries() {
        Set<List<String>> outcomes = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedServer seededServer = new SimulatedCluster(seed).getServer(1);
            Directory directory = seededServer.start().dataDirectory();
            directory.openFile("a").sync();
            directory.openFile("b").sync();
            seededServer.losePower();
            outcomes.add(seededServer.start().dataDirectory().listNames());
        }
        assertThat(outcomes).containsExactlyInAnyOrder(List.of(), List.of("a"), List.of("b"), List.of("a", "b"));
    }

    @Test
    void checkedFileIsOldOrNewAfterPowerLossInsideTask() {
        Set<Integer> outcomes = new HashSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var cluster = new SimulatedCluster(seed);
            SimulatedServer seededServer = cluster.getServer(1);
            Platform platform = seededServer.start();
            CheckedFiles.writeFile(platform.dataDirectory(), "state", 1, new byte[] {1});
            seededServer.losePowerAfterOperations(seed % 5);
            platform.loop()
                    .createWorker(WorkerKind.BACKGROUND)
                    .execute(() -> CheckedFiles.writeFile(platform.dataDirectory(), "state", 1, new byte[] {2}));
            cluster.getScheduler().runFor(Duration.ofSeconds(1));
            assertThat(seededServer.isRunning()).isFalse();
            outcomes.add(CheckedFiles.readFile(seededServer.start().dataDirectory(), "state", 1)
                    .readByte());
        }
        assertThat(outcomes).containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void snapshotRestoresContentAndHardLinks() {
        Directory directory = server.start().dataDirectory();
        DiskFile file = directory.openFile("data");
        file.write(0, createBytes(1, 1));
        directory.linkFile("data", directory.openDirectory("links"));
        SimulatedDisk.Snapshot snapshot = server.getDisk().takeSnapshot();
        file.write(0, createBytes(1, 2));
        server.getDisk().wipe();
        assertThat(server.getDisk().getFileSizes()).isEmpty();

        server.getDisk().restoreSnapshot(snapshot);
        Directory restored = server.getDisk().openRoot();
        restored.openFile("data").write(1, createBytes(1, 3));
        assertThat(readBytes(restored.openDirectory("links").openFile("data"))).containsExactly(1, 3);
    }

    @Test
    void flippedBitFailsChecksum() {
        Directory directory = server.start().dataDirectory();
        CheckedFiles.writeFile(directory, "state", 1, createBytes(100, 5).array());
        assertThat(server.getDisk().flipRandomBit(path -> true)).contains("state");
        assertThatThrownBy(() -> CheckedFiles.readFile(directory, "state", 1)).isInstanceOf(CorruptDataException.class);
    }

    @Test
    void reportsFullDiskFailedSyncAndMisalignedWrite() {
        DiskFile file = server.start().dataDirectory().openLogFile("log");
        file.write(0, createBytes(4096, 1));
        server.getDisk().setFull(true);
        file.write(0, createBytes(4096, 2));
        assertThatThrownBy(() -> file.write(4096, createBytes(4096, 2))).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(() -> file.write(0, createBytes(100, 2))).isInstanceOf(IllegalArgumentException.class);
        server.getDisk().failNextSync();
        assertThatThrownBy(file::sync).isInstanceOf(UncheckedIOException.class);
    }

    private static ByteBuffer createBytes(int length, int value) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        return ByteBuffer.wrap(bytes);
    }

    private static byte[] readBytes(DiskFile file) {
        byte[] bytes = new byte[(int) file.getSize()];
        file.read(0, ByteBuffer.wrap(bytes));
        return bytes;
    }
}
