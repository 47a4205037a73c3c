package io.stitchgraph.protocol.shard.label;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RecordingServer.Sent;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MonitorMessage.Probe;
import io.stitchgraph.protocol.message.ReplicaMessage.FetchDeltas;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.shard.stage.ChunkStore;
import io.stitchgraph.replication.Scrubber;
import io.stitchgraph.storage.history.DeltaBlock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

public class DeltaFollowerTest {
    private final RecordingServer server = new RecordingServer(0, 6, 100, 100);
    private final DeltaFollower follower = createFollower(server);
    private final int rootLeaderId = server.context.view().getLeader(Placement.ROOT);

    /** Returns the follower of shard 0 after it has loaded its empty history, with no fetch in flight. */
    public static DeltaFollower createFollower(RecordingServer server) {
        Platform platform = server.context.platform();
        var follower = new DeltaFollower(
                server.context,
                server.labelResources,
                0,
                () -> platform.dataDirectory().openDirectory("history"),
                platform.loop().createWorker(EventLoop.WorkerKind.BACKGROUND),
                new Scrubber(platform.loop(), 1 << 20),
                new ChunkStore(
                        server.context, 0, platform.dataDirectory().openDirectory("chunks"), Runnable::run, _ -> {}),
                () -> {},
                () -> {});
        while (!follower.getLabels().isLoaded()) {
            server.runForMillis(1);
        }
        server.runTask(() -> follower.handleFetchedUpdate(server.context.view().getLeader(Placement.ROOT), null));
        server.runForMillis(20);
        server.takeMessages(FetchDeltas.class);
        return follower;
    }

    @Test
    void holdsAnUpdateBehindAGapUntilAFetchFillsIt() {
        pushUpdate(0, 2);
        pushUpdate(4, 6);
        assertThat(follower.getLabels().getVersion()).isEqualTo(2);
        assertThat(follower.isBehind()).isTrue();
        assertThat(server.takeMessages(FetchDeltas.class))
                .containsExactly(new Sent<>(rootLeaderId, new FetchDeltas(0, true, 2)));

        server.runTask(() -> follower.handleFetchedUpdate(rootLeaderId, createUpdate(2, 4, ShardUpdate.UNKNOWN_CUT)));
        assertThat(follower.getLabels().getVersion()).isEqualTo(6);
        assertThat(follower.isBehind()).isFalse();
    }

    @Test
    void asksAPeerAfterTheRootHasNotAnswered() {
        pushUpdate(4, 6);
        server.takeMessages(FetchDeltas.class);
        server.runForMillis(90);
        assertThat(server.takeMessages(FetchDeltas.class)).isEmpty();
        server.runForMillis(60);
        List<Sent<FetchDeltas>> fetches = server.takeMessages(FetchDeltas.class);
        assertThat(fetches).extracting(Sent::message).containsExactly(new FetchDeltas(0, false, 0));
        assertThat(fetches.getFirst().receiverId())
                .isIn(server.context.view().getHosts(0))
                .isNotZero();
    }

    @Test
    void keepsWaitingAfterDuplicateResponseToEarlierFetch() {
        pushUpdate(4, 6);
        ShardUpdate response = createUpdate(0, 2, ShardUpdate.UNKNOWN_CUT);
        server.runTask(() -> follower.handleFetchedUpdate(rootLeaderId, response));
        assertThat(server.takeMessages(FetchDeltas.class)).hasSize(2);
        server.runTask(() -> follower.handleFetchedUpdate(rootLeaderId, response));
        server.runForMillis(90);
        assertThat(server.takeMessages(FetchDeltas.class)).isEmpty();
    }

    @Test
    void extendsFetchTimeoutOnlyWhileLargeResponsesAreSlow() {
        long requestNanos = server.context.getNanoTime();
        server.runForMillis(400);
        server.labelResources.deltaBudget().recordLargeResponse(requestNanos, server.context.getNanoTime());
        pushUpdate(4, 6);
        assertThat(countFetchesWhileAnsweringProbes(1000)).isOne();
        countFetchesWhileAnsweringProbes(2100);
        assertThat(countFetchesWhileAnsweringProbes(500)).isGreaterThanOrEqualTo(4);
    }

    @Test
    void asksSourceAgainOnlyAfterReplyToProbeThatFollowedTimeout() {
        var earlierReply = new Probe(true, server.context.getNanoTime());
        pushUpdate(4, 6);
        server.runForMillis(5000);
        assertThat(server.takeReceiverIds(FetchDeltas.class))
                .contains(rootLeaderId)
                .doesNotHaveDuplicates();

        server.labelResources.fetchLimiter().handleProbe(rootLeaderId, earlierReply);
        server.runForMillis(1000);
        assertThat(server.takeMessages(FetchDeltas.class)).isEmpty();

        assertThat(countFetchesWhileAnsweringProbes(150)).isPositive();
    }

    @Test
    void extendsFetchTimeoutAfterLargeDuplicateResponse() {
        pushUpdate(0, 2);
        pushUpdate(4, 6);
        server.runForMillis(90);
        List<DeltaBlock> blocks = List.of(new DeltaBlock(2, new byte[ShardUpdate.FETCH_BYTES]));
        server.runTask(() -> follower.handleFetchedUpdate(
                rootLeaderId, new ShardUpdate(0, 0, 2, ShardUpdate.UNKNOWN_CUT, blocks, List.of())));
        server.runForMillis(150);
        assertThat(server.takeMessages(FetchDeltas.class)).hasSize(1);
    }

    @Test
    void keepsFetchTimeoutAfterLargeResponseWithoutFetch() {
        pushUpdate(0, 2);
        server.runForMillis(5000);
        List<DeltaBlock> blocks = List.of(new DeltaBlock(2, new byte[ShardUpdate.FETCH_BYTES]));
        server.runTask(() -> follower.handleFetchedUpdate(
                rootLeaderId, new ShardUpdate(0, 0, 2, ShardUpdate.UNKNOWN_CUT, blocks, List.of())));
        pushUpdate(4, 6);
        server.runForMillis(300);
        assertThat(server.takeMessages(FetchDeltas.class)).hasSizeGreaterThan(1);
    }

    @Test
    void repeatsNoFetchWhileRepliesToProbesAreDelayed() {
        pushUpdate(4, 6);
        server.runForMillis(900);
        server.runTask(() -> follower.handleFetchedUpdate(
                rootLeaderId, new ShardUpdate(0, 0, 2, ShardUpdate.UNKNOWN_CUT, List.of(), List.of())));
        server.takeMessages(FetchDeltas.class);
        server.runForMillis(800);
        assertThat(server.takeMessages(FetchDeltas.class)).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void runsAWaiterOnceAtItsVersion() {
        List<Long> versions = new ArrayList<>();
        server.runTask(() -> follower.waitForVersion(
                4, () -> versions.add(follower.getLabels().getVersion())));
        pushUpdate(0, 3);
        pushUpdate(3, 4);
        pushUpdate(4, 5);
        assertThat(versions).containsExactly(4L);
    }

    @Test
    void fetchesOnlyAfterThePushForAWaiterIsLate() {
        server.runTask(() -> follower.waitForVersion(4, () -> {}));
        server.runForMillis(8);
        assertThat(server.takeMessages(FetchDeltas.class)).isEmpty();
        server.runForMillis(20);
        assertThat(server.takeReceiverIds(FetchDeltas.class)).containsExactly(rootLeaderId);
    }

    /** Models sources that are reachable and lose every fetch. */
    private int countFetchesWhileAnsweringProbes(int durationMillis) {
        int fetchCount = 0;
        for (int millis = 0; millis < durationMillis; millis++) {
            server.runForMillis(1);
            for (Sent<Message> sent : server.takeMessages(Message.class)) {
                if (sent.message() instanceof Probe probe) {
                    server.labelResources
                            .fetchLimiter()
                            .handleProbe(sent.receiverId(), new Probe(true, probe.sentNanos()));
                } else if (sent.message() instanceof FetchDeltas) {
                    fetchCount++;
                }
            }
        }
        return fetchCount;
    }

    private void pushUpdate(long baseVersion, long version) {
        server.runTask(() -> follower.handlePushedUpdate(createUpdate(baseVersion, version, 10 * version)));
    }

    private static ShardUpdate createUpdate(long baseVersion, long version, long cutIndex) {
        return new ShardUpdate(0, baseVersion, version, cutIndex, List.of(), List.of());
    }
}
