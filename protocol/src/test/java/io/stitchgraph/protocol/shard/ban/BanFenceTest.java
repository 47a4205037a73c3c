package io.stitchgraph.protocol.shard.ban;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanNote;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.message.BanGroupRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class BanFenceTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final Platform platform = cluster.getServer(0).start();
    private final BanFence fence = new BanFence(0);

    @Test
    void admitsRetryOnlyAfterExpiry() {
        fence.addPending(1);
        assertThat(submitWrite(1, 4)).containsExactly("IN_PROGRESS 0");
        assertThat(submitWrite(2, 4)).isEmpty();

        fence.removePending(1);
        assertThat(submitWrite(1, 4)).isEmpty();
        fence.addVersioned(1, 5);
        assertThat(submitWrite(1, 4)).containsExactly("OK 5");
    }

    @Test
    void neverAdmitsRetryOfEvictedWrite() {
        fence.addVersioned(1, 5);
        for (int writeId = 2; writeId <= BanFence.MAX_REMEMBERED_WRITES; writeId++) {
            fence.addVersioned(writeId, 6);
        }
        assertThat(submitWrite(1, 4)).containsExactly("OK 5");

        fence.addVersioned(-1, 7);
        assertThat(submitWrite(1, 4)).containsExactly("OUTCOME_UNKNOWN 0");
        assertThat(submitWrite(-2, 5)).isEmpty();
    }

    /** Returns the status and value of each response, and checks that there is none exactly if write is admitted. */
    private List<String> submitWrite(long writeId, long firstResolvedVersion) {
        var write = new BanGroupRequest(
                writeId,
                BanGroupRequest.NO_REQUEST_HASH,
                firstResolvedVersion,
                7,
                0,
                true,
                OptionalLong.empty(),
                BanNote.NONE,
                /* clearsNote= */ false,
                BanGroupRequest.NO_TICKET,
                List.of());
        List<String> responses = new ArrayList<>();
        var messenger = new Messenger(0, platform.loop(), platform.network(), (_, message) -> {
            var response = (CallResponse) message;
            responses.add(response.status() + " " + response.value());
        });
        List<Boolean> admissions = new ArrayList<>();
        platform.loop().execute(() -> admissions.add(fence.admitWrite(write, new Caller(messenger, 0, 0))));
        cluster.getScheduler().runFor(Duration.ofMillis(1));
        assertThat(admissions).containsExactly(responses.isEmpty());
        return responses;
    }
}
