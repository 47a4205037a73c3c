package io.stitchgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The logs of all servers work, and some finish no checkpoint. */
class SlowCheckpointTest {
    private final TestCluster cluster = TestCluster.createGroup(1, 3).startAll();

    @Test
    void transfersLeadershipWhileOnlyLeaderWaitsForCheckpoint() {
        int slowId = fillBacklogs(1);
        long lastIndex = cluster.getHistory(0).getLastIndex();
        cluster.runForMillis(1000);

        assertThat(cluster.getHistory(0).getLastIndex()).isGreaterThan(lastIndex + 40);
        assertThat(cluster.getReplica(cluster.findLeader(0), 0).hasSlowCheckpoints(slowId))
                .isTrue();
    }

    @Test
    void keepsLeadershipWhileMajorityWaitsForCheckpoints() {
        int leaderId = fillBacklogs(2);

        assertThat(cluster.findLeader(0)).isEqualTo(leaderId);
        assertThat(cluster.getReplica(leaderId, 0).canAppendEntry()).isFalse();
    }

    /** Returns the first leader, which is one of the slowCount servers. */
    private int fillBacklogs(int slowCount) {
        cluster.commitEntries(1, 8);
        int leaderId = cluster.findLeader(0);
        IntStream.range(0, 3).forEach(id -> cluster.getReplica(id, 0).limitBacklog(256 << 10));
        IntStream.range(0, slowCount)
                .forEach(index -> cluster.getServer((leaderId + index) % 3)
                        .getDisk()
                        .blockWrites(path -> path.contains("checkpoint")));
        cluster.startLoad(Duration.ofMillis(20), () -> cluster.appendEntry(0, 2048));
        cluster.runForMillis(6000);
        return leaderId;
    }
}
