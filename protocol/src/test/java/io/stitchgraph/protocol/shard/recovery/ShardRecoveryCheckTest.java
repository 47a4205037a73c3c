package io.stitchgraph.protocol.shard.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.cluster.RecordingReplica;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.shard.label.DeltaFollowerTest;
import io.stitchgraph.protocol.shard.log.ShardLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardRecoveryCheckTest {
    private final RecordingServer server = new RecordingServer(0, 6, 100, 100);
    private final ShardLog log = new ShardLog(
            server.context, 0, server.context.platform().dataDirectory().openDirectory("scratch"), _ -> {}, _ -> {});
    private boolean hasPassed;

    /** A leader that returns to the check may still receive a copy of the answer that let it pass before. */
    @Test
    void ignoresAnswerFromBeforeMinRootVersion() {
        var check = new ShardRecoveryCheck(
                server.context,
                0,
                new RecordingReplica().replica,
                log,
                DeltaFollowerTest.createFollower(server),
                20,
                () -> hasPassed = true,
                () -> {});

        check.handleAssignments(new ShardUpdate(0, 19, 19, 0, List.of(), List.of()), 0);
        assertThat(hasPassed).isFalse();

        check.handleAssignments(new ShardUpdate(0, 20, 20, 0, List.of(), List.of()), 0);
        assertThat(hasPassed).isTrue();
    }
}
