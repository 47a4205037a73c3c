package io.stitchgraph.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedServer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogRecoveryTest {
    private final TestCluster cluster = TestCluster.createGroup(1, 1);
    private final SimulatedServer server = cluster.getServer(0);

    @Test
    void keepsCommittedEntriesWhenPowerFailsAtAnyOperation() {
        cluster.startAll().startLoad(Duration.ofMillis(1), () -> cluster.appendEntry(0, 5000));
        for (int operationCount = 1; operationCount < 150; operationCount++) {
            server.losePowerAfterOperations(operationCount);
            cluster.waitUntil("the power loss", () -> !server.isRunning());
            cluster.startAll();
        }
        assertThat(cluster.getHistory(0).getEntryCount()).isGreaterThan(200);
    }

    @Test
    void stopsServerWhenSyncFails() {
        cluster.checkpointBytes = 1 << 20;
        cluster.startAll().runForMillis(100);
        server.getDisk().failNextSync();
        cluster.appendEntry(0, 8);
        assertThatThrownBy(() -> cluster.runForMillis(100)).hasStackTraceContaining("UncheckedIOException");
        assertThat(cluster.getHistory(0).getEntryCount()).isZero();
    }

    /** With the marker present, recovery either yields every committed entry or reports the loss. */
    @Test
    void neverServesDamagedLog() {
        int detectedCount = 0;
        for (int seed = 0; seed < 200; seed++) {
            TestCluster single = TestCluster.createGroup(seed, 1).startAll();
            single.commitEntries(1 + seed % 40, 3000);
            single.getServer(0).crash();
            single.getServer(0).getDisk().flipRandomBit(path -> path.contains("log-"));
            single.startServer(0);
            single.runForMillis(500);
            if (single.getReplica(0, 0).isVerified()) {
                assertThat(single.getMachine(0, 0).lastIndex)
                        .as("seed=%d", seed)
                        .isEqualTo(single.getHistory(0).getLastIndex());
            } else {
                detectedCount++;
            }
        }
        assertThat(detectedCount).isBetween(10, 190);
    }

    @Test
    void keepsUnreadableLogOfSingleVoterUnchanged() {
        cluster.checkpointBytes = 1 << 20;
        cluster.startAll().commitEntries(10, 8);
        server.losePower();
        Map<String, Long> sizes = server.getDisk().getFileSizes();
        String path = new DiskEditor(server.getDisk()).listPaths("raft/log-.*").getFirst();
        server.getDisk().markBlockUnreadable(path, 6 * Directory.BLOCK_SIZE);
        assertThatThrownBy(() -> cluster.startServer(0)).hasMessageContaining(path + " has an unreadable block");
        assertThat(server.getDisk().getFileSizes()).isEqualTo(sizes);
        server.crash();
        server.getDisk().clearUnreadableBlocks();
        cluster.startAll();
        assertThat(cluster.getMachine(0, 0).lastIndex)
                .isEqualTo(cluster.getHistory(0).getLastIndex());
    }

    @Test
    void keepsFilesOfDiskThatFailsEveryRead() {
        cluster.startAll().commitEntries(10, 3000);
        server.crash();
        Map<String, Long> sizes = server.getDisk().getFileSizes();
        sizes.forEach((path, size) -> {
            for (long position = 0; position < size; position += Directory.BLOCK_SIZE) {
                server.getDisk().markBlockUnreadable(path, position);
            }
        });
        assertThatThrownBy(() -> cluster.startServer(0)).hasMessageContaining("no block of file raft/log-");
        assertThat(server.getDisk().getFileSizes()).isEqualTo(sizes);
    }

    @Test
    void detectsDamageBeforeLastBatchWithoutMarker() {
        cluster.checkpointBytes = 1 << 20;
        cluster.startAll().commitEntries(10, 8);
        server.losePower();
        Directory directory = server.getDisk().openRoot().openDirectory("raft");
        String name = directory.listNames().stream()
                .filter(entry -> entry.startsWith("log-"))
                .findFirst()
                .orElseThrow();
        try (DiskFile file = directory.openFile(name)) {
            file.write(6 * Directory.BLOCK_SIZE, ByteBuffer.allocate(Directory.BLOCK_SIZE));
            file.sync();
        }
        cluster.startServer(0);
        cluster.runForMillis(1000);
        assertThat(cluster.getWaitReason(0)).contains("damaged");
    }
}
