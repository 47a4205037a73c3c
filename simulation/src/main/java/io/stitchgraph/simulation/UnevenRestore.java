package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the disks of a healthy cluster one after the other while it is written to, and restores all of the copies as
 * after a power loss. Writes from after the first copy may be lost. The cluster must then be exact or say why it refuses,
 * and either way no version may get a second meaning.
 */
final class UnevenRestore {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnevenRestore.class);
    private static final Duration RECOVERY_DURATION = Duration.ofSeconds(20);
    private static final long TIMEOUT_MILLIS = 5_000;

    /** An acknowledged edge between two keys that no other edge has. */
    private record Write(List<String> keys, long version) {}

    private final GraphCluster cluster;
    private final SplittableRandom random;
    private final RecordingClient writer;
    private final List<Write> writes = new ArrayList<>();

    UnevenRestore(GraphCluster cluster, RecordingClient earlierClient, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
        writer = earlierClient.createSuccessor();
    }

    /** Returns true if the restored cluster serves, and false if it refuses. */
    boolean runRestore() {
        List<Integer> serverIds = new ArrayList<>(cluster.getServerIds());
        Collections.shuffle(serverIds, random);
        writeEdges(3);
        int copiedWriteCount = writes.size();
        double writeProbability = random.nextDouble();
        Map<Integer, SimulatedDisk.Snapshot> snapshots = new TreeMap<>();
        for (int serverId : serverIds) {
            snapshots.put(serverId, cluster.getServer(serverId).getDisk().takeSnapshot());
            if (Draws.drawChance(random, writeProbability)) {
                writeEdges(random.nextInt(1, 4));
                cluster.getScheduler().runFor(Draws.drawMillis(random, 1, 2_000));
            }
        }
        writeEdges(2);
        LOGGER.info("restoring the disks, which were copied in the order {}", serverIds);
        snapshots.forEach((serverId, snapshot) -> {
            cluster.getServer(serverId).losePower();
            cluster.getServer(serverId).getDisk().restoreSnapshot(snapshot);
        });
        serverIds.forEach(cluster::startServer);
        cluster.getScheduler().runFor(RECOVERY_DURATION);

        RecordingClient client = writer.createSuccessor();
        boolean isServing = cluster.isReady();
        if (isServing) {
            new FinalAudit(cluster, client).checkAnswers();
        } else {
            String description = cluster.describeServers();
            checkThat(
                    description.contains("older copies") || description.contains("diverged"),
                    "no reason: %s",
                    description);
        }
        for (Write write : writes) {
            checkWrite(client, write, new ReadMode.Pinned(write.version()));
        }
        writes.subList(0, copiedWriteCount).forEach(write -> checkWrite(client, write, ReadMode.FRESH));
        return isServing;
    }

    private void writeEdges(int count) {
        for (int index = 0; index < count; index++) {
            var edge = new TextEdge("copied:" + writes.size(), "copiedTarget:" + writes.size(), "link");
            int serverId = Draws.drawElement(random, cluster.getServerIds());
            Components result =
                    writer.retryCall(() -> writer.writeEdges(serverId, List.of(edge), List.of(), TIMEOUT_MILLIS));
            writes.add(new Write(
                    List.of(edge.source(), edge.target()), result.stamp().version()));
        }
    }

    /** The read must show the write, or be refused with a reason. */
    private void checkWrite(RecordingClient client, Write write, ReadMode mode) {
        int serverId = Draws.drawElement(random, cluster.getServerIds());
        Call<Components> read = client.waitForCall(client.sendRead(
                "readComponents " + write.keys(),
                serverId,
                mode,
                TIMEOUT_MILLIS,
                (service, callback) -> service.readComponents(
                        write.keys().stream().map(Keys::encodeKey).toList(), mode, TIMEOUT_MILLIS, callback)));
        if (read.isSuccessful()) {
            checkThat(
                    read.getResult().nodes().stream().allMatch(node -> node.size() == 2),
                    "%s lacks an acknowledged edge: %s",
                    read,
                    read.getResult());
        } else {
            checkThat(
                    read.getErrorCode() != ErrorCode.DEADLINE_EXCEEDED
                            && !read.describeFailure().contains("no reachable majority"),
                    "%s gives no reason: %s%n%s",
                    read,
                    read.describeFailure(),
                    cluster.describeServers());
        }
    }
}
