package io.stitchgraph.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.replication.TestCluster;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogStoreTest {
    private static final int IDLE_GROUP_COUNT = 7;

    /** The idle groups hold back old segments, and their entries together exceed the next one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesOnlyEntriesForWhichTheDiskHasRoom(boolean isFull) {
        var cluster = new TestCluster(1, 1, Collections.nCopies(1 + IDLE_GROUP_COUNT, List.of(0)));
        cluster.checkpointBytes = 1 << 20;
        cluster.startAll();
        IntStream.rangeClosed(1, IDLE_GROUP_COUNT).forEach(groupId -> cluster.appendEntry(groupId, 240 << 10));
        cluster.runForMillis(100);
        if (isFull) {
            cluster.getServer(0).getDisk().setFreeBytes(0);
        }

        cluster.commitEntries(400, 64 << 10);
        cluster.runForMillis(5000);

        boolean hasCheckpoint = IntStream.rangeClosed(1, IDLE_GROUP_COUNT)
                .anyMatch(groupId -> !cluster.getHost(0)
                        .getStoredLog(groupId)
                        .getCheckpoint()
                        .isInitial());
        assertThat(hasCheckpoint).isEqualTo(isFull);
    }
}
