package io.stitchgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.message.Message;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The buffers of catch-up and the log's files are bounded for a server, whatever the number of its groups. */
class ManyGroupsTest {
    private static final int GROUP_COUNT = 40;
    private static final int SEGMENT_BYTES = 64 << 10;

    private final TestCluster cluster = new TestCluster(1, 3, Collections.nCopies(GROUP_COUNT, List.of(0, 1, 2)));

    @Test
    void boundsArchiveFetches() {
        missEntries();
        assertThat(countUnansweredRequests(Message.FramesRequest.class, Message.FramesResponse.class))
                .isEqualTo(8);
        assertThat(IntStream.range(0, GROUP_COUNT))
                .allMatch(groupId -> cluster.getMachine(2, groupId).peerRestoreCount == 0);
    }

    @Test
    void boundsCheckpointChunks() {
        cluster.disableArchives();
        cluster.getServer(2).getMemory().setMaxHeapBytes(32 * 6 * FileChecksums.CHUNK_BYTES);
        missEntries();
        assertThat(countUnansweredRequests(Message.ChunkRequest.class, Message.Chunk.class))
                .isEqualTo(6);
    }

    @Test
    void boundsLogAndShrinksItWithoutWritesWhenDiskIsShort() {
        cluster.checkpointBytes = SEGMENT_BYTES;
        cluster.startAll();
        long maxLogBytes = 0;
        for (int index = 0; index < 1000; index++) {
            cluster.appendEntry(index % GROUP_COUNT, 8);
            cluster.runForMillis(5);
            maxLogBytes = Math.max(maxLogBytes, countLogBytes());
        }
        assertThat(maxLogBytes).isBetween(10L * SEGMENT_BYTES, 24L * SEGMENT_BYTES);

        cluster.disableArchives();
        cluster.runForMillis(10_000);
        assertThat(countLogBytes()).isLessThanOrEqualTo(4L * SEGMENT_BYTES);
        List.of(0, 1, 2).forEach(serverId -> cluster.getServer(serverId).losePower());
        cluster.startAll();
    }

    @Test
    void rewritesNoEntriesWithinCurrentSegmentWhileSpareWaitsForSpace() {
        cluster.checkpointBytes = SEGMENT_BYTES;
        cluster.startAll();
        cluster.disableArchives();
        var disk = cluster.getServer(0).getDisk();
        Set<String> existingPaths = Set.copyOf(disk.getFileSizes().keySet());
        disk.blockWrites(path -> path.startsWith("raft/log-") && !existingPaths.contains(path));
        for (int index = 0; index < 200; index++) {
            cluster.appendEntry(index % GROUP_COUNT, 8);
            cluster.runForMillis(5);
        }
        cluster.runForMillis(5000);
        long logBytes = countLogBytes();
        assertThat(logBytes).isGreaterThan(4L * SEGMENT_BYTES);

        cluster.runForMillis(30_000);

        assertThat(countLogBytes()).isEqualTo(logBytes);
    }

    /** Leaves server 2 stopped, and behind the checkpoints of all groups. */
    private void missEntries() {
        cluster.checkpointBytes = 128 << 10;
        cluster.startAll().getServer(2).crash();
        cluster.runForMillis(3000);
        for (int round = 0; round < 25; round++) {
            IntStream.range(0, GROUP_COUNT).forEach(groupId -> cluster.appendEntry(groupId, 8000));
            cluster.runForMillis(50);
        }
        cluster.runForMillis(3000);
    }

    /** Starts server 2, and drops the responses to it for 2 s. Returns its distinct requests, once it has caught up. */
    private int countUnansweredRequests(Class<? extends Message> requestType, Class<? extends Message> responseType) {
        Set<Message> requests = new HashSet<>();
        cluster.setMessageFilter((_, _, message) -> {
            if (requestType.isInstance(message)) {
                requests.add(message);
            }
            return !responseType.isInstance(message);
        });
        cluster.startServer(2);
        cluster.runForMillis(2000);
        cluster.setMessageFilter((_, _, _) -> true);
        cluster.awaitConvergence();
        return requests.size();
    }

    private long countLogBytes() {
        return cluster.getServer(0).getDisk().getFileSizes().entrySet().stream()
                .filter(file -> file.getKey().startsWith("raft/log-"))
                .mapToLong(file -> file.getValue())
                .sum();
    }
}
