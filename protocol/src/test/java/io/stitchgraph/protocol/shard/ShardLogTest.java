package io.stitchgraph.protocol.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.Outcome;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardLogTest {
    private static final long TERM = 1;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final SimulatedCluster cluster = new SimulatedCluster(1);

    /** A scan at or below the complete version does not wait, so it must already find every edge of its version. */
    @Test
    void reportsVersionAsCompleteOnlyAfterItsLastOutcome() {
        ShardLog log = openLog();
        long[] versions = {5, 5, Outcome.EXPIRED, 5, 6, 9, 9};
        for (int index = 1; index <= versions.length; index++) {
            applyEntry(log, index, List.of(), List.of(createWrite(index)));
        }
        for (int index = 1; index <= versions.length; index++) {
            var outcome = new Outcome(index - 1, index, TERM, versions[index - 1]);
            applyEntry(log, versions.length + index, List.of(outcome), List.of());
            long completeVersion = log.getCompleteVersion();
            assertThat(countEdges(log, completeVersion))
                    .as("edges at completeVersion=%d after %s", completeVersion, outcome)
                    .isEqualTo(Arrays.stream(versions)
                            .filter(version -> version != Outcome.EXPIRED && version <= completeVersion)
                            .count());
        }
        assertThat(log.getCompleteVersion()).isEqualTo(8);
    }

    @Test
    void marksBanWriteOfFormat1AsUnrecorded() {
        ShardLog log = openLog();
        // No outcomes, and one batch without changes or edges.
        var entry = new ByteWriter().writeByte(1).writeVarint(0).writeVarint(1);
        entry.writeVarint(4).writeVarint(0).writeVarint(0).writeBoolean(true);
        entry.writeLong(-5).writeVarint(3).writeVarint(1).writeBytes(new byte[] {'a'});
        log.applyEntry(ShardEntry.decodeBytes(1, TERM, entry.toByteArray()));
        assertThat(log.getBanFence().hasPendingWrites()).isTrue();

        applyEntry(log, 2, List.of(new Outcome(0, 1, TERM, 6)), List.of());
        assertThat(log.getBanFence().hasPendingWrites()).isFalse();
        assertThat(log.getLastUnrecordedBanVersion()).isEqualTo(6);
    }

    private ShardLog openLog() {
        Platform platform = cluster.getServer(0).start();
        var partitioner = new Partitioner(1, 1);
        var log = new ShardLog(
                new ServerContext(
                        0,
                        platform,
                        ClusterSettings.createDefault(1, 1, List.of()),
                        partitioner,
                        null,
                        null,
                        new long[0]),
                0,
                platform.dataDirectory().openDirectory("scratch"),
                _ -> {});
        log.restoreCheckpoint(null, _ -> {});
        assertThat(cluster.getScheduler().runUntil(log::isRestored, TIMEOUT)).isTrue();
        return log;
    }

    private static WriteBatch createWrite(int index) {
        var edges = new ByteWriter();
        new Edge(new byte[] {(byte) ('a' + index)}, new byte[] {'a'}, new byte[] {'t'}).encode(edges);
        return new WriteBatch(WriteBatch.NO_FACTS, Bytes.EMPTY, Bytes.wrap(edges), null);
    }

    private static void applyEntry(ShardLog log, long index, List<Outcome> outcomes, List<WriteBatch> batches) {
        log.applyEntry(ShardEntry.decodeBytes(index, TERM, ShardEntry.encodeBytes(outcomes, batches)));
    }

    private long countEdges(ShardLog log, long version) {
        List<Integer> counts = new ArrayList<>();
        log.getEdgeStore()
                .scanEdges(
                        version,
                        new byte[0],
                        100,
                        slice -> counts.add(slice.items().size()));
        assertThat(cluster.getScheduler().runUntil(() -> !counts.isEmpty(), TIMEOUT))
                .isTrue();
        return counts.getFirst();
    }
}
