package io.stitchgraph.storage.edge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.NodeBatch;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.storage.history.DeltaHistory;
import io.stitchgraph.storage.snapshot.SnapshotReader;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.HeapMemory;
import io.stitchgraph.testkit.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Reads the files of shard 1 from the archive cluster-0.5.0 of ReleasedClusterIT: a run manifest with its run files, a delta
 * history and a label snapshot. edges.tsv and nodes.tsv have that release's answers at VERSION, for all three shards.
 */
class ReleasedFilesTest {
    private static final Path RESOURCES = Path.of("src/test/resources/released-0.5.0");
    private static final Partitioner PARTITIONER = new Partitioner(1, 3);
    private static final int SHARD_ID = 1;
    private static final long BINDING = 0x5E44938014E137B7L;
    private static final long VERSION = 454_032_499_280_764L;

    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final Platform platform = cluster.getServer(0).start();

    @Test
    void readsEdgesOfCheckpoint() throws IOException {
        var store = new EdgeStore(platform, platform.dataDirectory().openDirectory("work"), PARTITIONER, 4096, _ -> {});
        List<String> damages = new ArrayList<>();
        store.restoreCheckpoint(copyDirectory("checkpoint"), damages::add);
        cluster.getScheduler().runUntil(() -> !damages.isEmpty(), Duration.ofMinutes(1));
        assertThat(damages).containsOnlyNulls();

        assertThat(StoreFixture.readSnapshot(store.openSnapshot(VERSION), 1))
                .extracting(row -> String.join(
                        "\t",
                        row.edge().source(),
                        row.edge().target(),
                        row.edge().type(),
                        "" + row.version()))
                .containsExactlyInAnyOrderElementsOf(readRowsOfShard("edges.tsv"));
    }

    @Test
    void readsLabelsFromSnapshotAndHistory() throws IOException {
        var index = new LabelIndex(PARTITIONER, SHARD_ID, 100, new HeapMemory());
        SnapshotReader.Restored restored = SnapshotReader.restoreIndex(copyDirectory("history"), BINDING, index);
        try (DeltaHistory history = restored.history()
                .recover(
                        restored.lastBlock().version(),
                        block -> index.applyDeltas(block.version(), new ByteReader(block.deltas())))) {
            assertThat(history.readBlocksAfter(0, Integer.MAX_VALUE).getLast().version())
                    .isEqualTo(history.getLastVersion())
                    .isGreaterThan(VERSION);
        }

        for (String row : readRowsOfShard("nodes.tsv")) {
            String[] fields = row.split("\t", -1);
            byte[] key = fields[0].getBytes(UTF_8);
            var nodes = new NodeBatch();
            nodes.addKey(key, 0, key.length, VERSION);
            index.findNodes(nodes);
            assertThat(fields[1]).startsWith("c" + Long.toString(nodes.getLabel(0), Character.MAX_RADIX) + "-");
            assertThat(nodes.isBanned(0)).isEqualTo(Boolean.parseBoolean(fields[2]));
        }
    }

    private static List<String> readRowsOfShard(String fileName) throws IOException {
        List<String> rows = Files.readAllLines(RESOURCES.resolve(fileName)).stream()
                .filter(row -> PARTITIONER.getShard(row.split("\t", -1)[0].getBytes(UTF_8)) == SHARD_ID)
                .toList();
        assertThat(rows).hasSizeGreaterThan(100);
        return rows;
    }

    private Directory copyDirectory(String name) throws IOException {
        var editor = new DiskEditor(cluster.getServer(0).getDisk());
        try (Stream<Path> files = Files.list(RESOURCES.resolve(name))) {
            for (Path file : files.toList()) {
                editor.writeFile(name + "/" + file.getFileName(), Files.readAllBytes(file));
            }
        }
        return platform.dataDirectory().openDirectory(name);
    }
}
