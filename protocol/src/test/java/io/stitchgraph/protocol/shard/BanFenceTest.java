package io.stitchgraph.protocol.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.WriteBatch.BanWrite;
import io.stitchgraph.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BanFenceTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final Platform platform = cluster.getServer(0).start();
    private final BanFence fence = new BanFence(0);

    @Test
    void serializesWritesToOneKey() {
        BanWrite first = createWrite(1, 4, 0, 1);
        BanWrite second = createWrite(2, 4, 0, 1);

        fence.addPending(first);
        assertThat(submitWrite(first, 4)).containsExactly("IN_PROGRESS 0");
        assertThat(submitWrite(second, 4)).containsExactly("RESOLVE_AGAIN 0");
        assertThat(submitWrite(createWrite(3, 4, 1, 1), 4)).isEmpty();

        fence.removePending(first);
        fence.addVersioned(first, 5);
        assertThat(submitWrite(first, 4)).containsExactly("OK 5");
        assertThat(submitWrite(second, 4)).containsExactly("RESOLVE_AGAIN 5");
        assertThat(submitWrite(second, 5)).isEmpty();
    }

    @Test
    void neverAdmitsRetryOfEvictedWrite() {
        BanWrite evicted = createWrite(1, 4, 0, 1);
        fence.addVersioned(evicted, 5);
        fence.addVersioned(createWrite(2, 5, 1, 65_535), 6);
        assertThat(submitWrite(evicted, 6)).containsExactly("OK 5");

        fence.addVersioned(createWrite(3, 6, 70_000, 1), 7);

        assertThat(submitWrite(evicted, 7)).containsExactly("OUTCOME_UNKNOWN 0");
        assertThat(submitWrite(createWrite(4, 5, 0, 1), 5)).isEmpty();
    }

    @Test
    void keepsNewerVersionOfKeyWhenOlderWriteIsEvicted() {
        fence.addVersioned(createWrite(1, 4, 0, 1), 5);
        fence.addVersioned(createWrite(2, 5, 0, 65_536), 6);

        assertThat(submitWrite(createWrite(3, 5, 0, 1), 5)).containsExactly("RESOLVE_AGAIN 6");
    }

    private static BanWrite createWrite(long writeId, long firstResolvedVersion, int firstKeyIndex, int keyCount) {
        List<byte[]> keys = IntStream.range(firstKeyIndex, firstKeyIndex + keyCount)
                .mapToObj(index -> ("key:" + index).getBytes(UTF_8))
                .toList();
        return new BanWrite(writeId, firstResolvedVersion, keys);
    }

    /** Returns the status and value of each response, and checks that there is none exactly if write is admitted. */
    private List<String> submitWrite(BanWrite write, long resolvedVersion) {
        List<String> responses = new ArrayList<>();
        var messenger = new Messenger(0, platform.loop(), platform.network(), (_, message) -> {
            var response = (CallResponse) message;
            responses.add(response.status() + " " + response.value());
        });
        List<Boolean> admissions = new ArrayList<>();
        platform.loop()
                .execute(() -> admissions.add(fence.admitWrite(write, resolvedVersion, new Caller(messenger, 0, 0))));
        cluster.getScheduler().runFor(Duration.ofMillis(1));
        assertThat(admissions).containsExactly(responses.isEmpty());
        return responses;
    }
}
