package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Platform;
import io.stitchgraph.replication.checkpoint.CheckpointStore;
import io.stitchgraph.testkit.DiskEditor;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One server has a checkpoint with the content of another, and the valid manifest that an upgrade from 0.3.0 gives it. */
class MisplacedCheckpointTest {
    private final ScriptedCluster script = new ScriptedCluster(1, 3, 2);
    private int edgeCount;

    static Stream<Arguments> streamCases() {
        return Stream.of(ROOT, 0)
                .flatMap(groupId -> Stream.of(0, 1, 2)
                        .flatMap(serverId ->
                                Stream.of(false, true).map(hasTail -> Arguments.of(groupId, serverId, hasTail))));
    }

    /** Without a tail, no entry of the log follows the checkpoint, so only the audit and later entries can reveal it. */
    @ParameterizedTest
    @MethodSource("streamCases")
    void repairsEarlierCheckpoint(int groupId, int serverId, boolean hasTail) {
        writeEdges(200);
        Map<String, byte[]> files = readCheckpoint(serverId, groupId);
        writeEdges(200);
        // The repair of a manifest writes a checkpoint at the end of the log.
        editDisk(serverId).flipBit(findCheckpoint(serverId, groupId) + "manifest", 0.5);
        script.cluster.waitUntil(
                "a new checkpoint", Duration.ofSeconds(30), () -> script.getCounter("repaired_files") == 1);
        writeEdges(hasTail ? 2 : 0);
        checkRepair(serverId, groupId, files);
    }

    private void checkRepair(int serverId, int groupId, Map<String, byte[]> files) {
        long repairCount = script.getCounter("repaired_files");
        // A crash keeps the last checkpoint's deletion, which a power loss may undo.
        script.cluster.getServerIds().forEach(id -> script.getServer(id).crash());
        script.getServer(serverId)
                .getDisk()
                .openRoot()
                .openDirectory("raft")
                .openDirectory("checkpoints")
                .sync();
        script.cluster.getServerIds().forEach(id -> script.getServer(id).losePower());
        replaceCheckpoint(serverId, groupId, files);
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
        writeEdges(2);

        assertThat(script.getCounter("repaired_files")).isEqualTo(repairCount + 1);
        assertThat(script.getCounter("damaged_files")).isEqualTo(repairCount + 1);
        script.recoverAndAudit();
    }

    private void replaceCheckpoint(int serverId, int groupId, Map<String, byte[]> files) {
        String directory = findCheckpoint(serverId, groupId);
        DiskEditor editor = editDisk(serverId);
        editor.listPaths(directory + ".*").forEach(editor::deleteFile);
        files.forEach((name, content) -> editor.writeFile(directory + name, content));
        editor.deleteFile(directory + "manifest");
        Platform platform = script.getServer(serverId).start();
        CheckpointStore.sealCheckpoints(
                platform, platform.dataDirectory().openDirectory("raft").openDirectory(CheckpointStore.DIRECTORY_NAME));
        script.getServer(serverId).losePower();
    }

    private Map<String, byte[]> readCheckpoint(int serverId, int groupId) {
        String directory = findCheckpoint(serverId, groupId);
        Map<String, byte[]> files = new TreeMap<>();
        for (String path : editDisk(serverId).listPaths(directory + ".*")) {
            files.put(path.substring(directory.length()), editDisk(serverId).readFile(path));
        }
        return files;
    }

    private String findCheckpoint(int serverId, int groupId) {
        var paths = editDisk(serverId).listPaths("raft/checkpoints/group-" + groupId + "-.*/manifest");
        assertThat(paths).hasSize(1);
        return paths.getFirst().replace("manifest", "");
    }

    /** Writes count edges to each shard. */
    private void writeEdges(int count) {
        for (int index = 0; index < 2 * count; index++, edgeCount++) {
            script.writeEdge(index % 3, script.findKey("account" + edgeCount, index % 2), "card:" + edgeCount / 3);
        }
        script.runFor(Duration.ofSeconds(3));
    }

    private DiskEditor editDisk(int serverId) {
        return new DiskEditor(script.getServer(serverId).getDisk());
    }
}
