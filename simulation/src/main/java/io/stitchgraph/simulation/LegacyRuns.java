package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.storage.edge.EdgeCursor;
import io.stitchgraph.storage.edge.EdgeSnapshot;
import io.stitchgraph.storage.edge.EdgeStore;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.LegacyCheckpointWriter;
import io.stitchgraph.testkit.LegacyCheckpointWriter.StoredEdge;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedDisk;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the edges in the checkpoints of a stopped server as runs of release 0.3.0, so that its next start seals those
 * checkpoints and migrates them as after an upgrade.
 */
final class LegacyRuns {
    private static final Logger LOGGER = LoggerFactory.getLogger(LegacyRuns.class);

    /** The id of a real store has 24 hexadecimal digits, so no other file starts like this. */
    private static final String NAME_PREFIX = "shared-030-";

    private static final int MAX_RUN_COUNT = 4;

    private final ClusterSettings settings;
    private final Partitioner partitioner;
    private final SplittableRandom random;

    LegacyRuns(ClusterSettings settings, SplittableRandom random) {
        this.settings = settings;
        this.random = random;
        partitioner = new Partitioner(settings.hashSeed(), settings.shardCount());
    }

    static List<String> listLegacyPaths(SimulatedDisk disk) {
        return disk.getFileSizes().keySet().stream()
                .filter(path -> path.contains(NAME_PREFIX))
                .toList();
    }

    /** Cancels the disk's faults. Skips each checkpoint that is incomplete or has a stage, which 0.3.0 lacks. */
    void convertCheckpoints(SimulatedDisk disk) {
        disk.clearFaults();
        var editor = new DiskEditor(disk);
        for (String manifestPath : editor.listPaths("raft/checkpoints/[^/]+/manifest")) {
            String name = manifestPath.substring("raft/checkpoints/".length(), manifestPath.lastIndexOf('/'));
            if (openCheckpoint(disk.openRoot(), name).listNames().contains(LegacyCheckpointWriter.MANIFEST_NAME)) {
                convertCheckpoint(disk, name);
            }
        }
    }

    /** Reads the checkpoint with an edge store on another machine, which has a copy of disk. */
    private void convertCheckpoint(SimulatedDisk disk, String name) {
        var machines = new SimulatedCluster(random.nextLong());
        SimulatedServer machine = machines.getServer(0);
        machine.getDisk().restoreSnapshot(disk.takeSnapshot());
        Platform platform = machine.start();
        Directory workDirectory = platform.dataDirectory().openDirectory("conversion");
        var store = new EdgeStore(platform, workDirectory, partitioner, settings.checkpointBytes(), _ -> {});
        boolean[] isDone = {false};
        store.restoreCheckpoint(openCheckpoint(platform.dataDirectory(), name), damage -> {
            isDone[0] = true;
            if (damage == null && store.listStages().isEmpty()) {
                replaceRuns(disk, name, workDirectory.listNames(), readEdges(store));
            }
        });
        machines.getScheduler().runUntil(() -> isDone[0], Duration.ofMinutes(1));
    }

    private void replaceRuns(SimulatedDisk disk, String name, List<String> runNames, List<StoredEdge> edges) {
        LOGGER.info("writing edgeCount={} edges of checkpoint {} as runs of 0.3.0", edges.size(), name);
        Directory checkpoint = openCheckpoint(disk.openRoot(), name);
        runNames.forEach(checkpoint::deleteEntry);
        checkpoint.deleteEntry("manifest");
        new LegacyCheckpointWriter(partitioner::hashKey)
                .writeCheckpoint(
                        checkpoint, NAME_PREFIX + HexFormat.of().toHexDigits(random.nextLong()) + "-", drawRuns(edges));
        checkpoint.sync();
        new DiskEditor(disk).deleteFile("bound");
    }

    /** Some edges are also in a second run, with a later version. */
    private List<List<StoredEdge>> drawRuns(List<StoredEdge> edges) {
        List<List<StoredEdge>> runs = Stream.<List<StoredEdge>>generate(ArrayList::new)
                .limit(1 + random.nextInt(MAX_RUN_COUNT))
                .toList();
        for (StoredEdge edge : edges) {
            List<StoredEdge> otherRun = drawElement(random, runs);
            drawElement(random, runs).add(edge);
            if (drawChance(random, 0.2)
                    && (otherRun.isEmpty() || !otherRun.getLast().equals(edge))) {
                otherRun.add(new StoredEdge(edge.source(), edge.target(), edge.type(), edge.version() + 1));
            }
        }
        return runs.stream().filter(run -> !run.isEmpty()).toList();
    }

    private static List<StoredEdge> readEdges(EdgeStore store) {
        List<StoredEdge> edges = new ArrayList<>();
        try (EdgeSnapshot snapshot = requireNonNull(store.openSnapshot(Long.MAX_VALUE))) {
            EdgeCursor cursor = snapshot.openCursor(0, 1);
            while (cursor.advanceEdge()) {
                byte[] array = cursor.getArray();
                edges.add(new StoredEdge(
                        new String(array, cursor.getSourceOffset(), cursor.getSourceLength(), UTF_8),
                        new String(array, cursor.getTargetOffset(), cursor.getTargetLength(), UTF_8),
                        new String(array, cursor.getTypeOffset(), cursor.getTypeLength(), UTF_8),
                        cursor.getVersion()));
            }
        }
        return edges;
    }

    private static Directory openCheckpoint(Directory root, String name) {
        return root.openDirectory("raft").openDirectory("checkpoints").openDirectory(name);
    }
}
