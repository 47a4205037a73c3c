package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.TIMEOUT;
import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanNote;
import io.stitchgraph.protocol.api.BanEvent;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.SearchLimits;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what removals and retentions do to the decisions and notes of bans. */
class BanRetentionTest {
    private static final String KEY = "account:4711081542";

    private final ScriptedRemovals removals =
            new ScriptedRemovals(1, 3, 1, ScriptedRemovals.Planner.LOCAL.windowEntryCount);
    private final ScriptedCluster script = removals.script;
    private final RecordingClient client = removals.client;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesLateBanAfterRemovalOfUnbannedNode(boolean isListed) {
        long version = removals.writeEdges(List.of(createEdge(KEY, "card:1")));
        if (isListed) {
            removeNode();
        } else {
            removeIsolatedNode();
        }

        assertThat(writeLateBan(version).skippedKeys()).isEmpty();
        assertThat(script.readNode(0, KEY).banned()).isTrue();
        script.recoverAndAudit();
    }

    @Test
    void skipsLateBanAfterRemovalOfBannedNodeThatLaterRemovalFollows() {
        removals.writeBan(KEY, true);
        long version = removals.writeEdges(List.of(createEdge(KEY, "card:1")));
        removeNode();
        removals.writeEdges(List.of(createEdge(KEY, "card:1")));
        long lastRemovalVersion = removeIsolatedNode();

        assertThat(writeLateBan(version).skippedKeys()).hasSize(1);
        assertThat(writeLateBan(lastRemovalVersion - 1).skippedKeys()).isEmpty();
        assertThat(script.readNode(0, KEY).banned()).isTrue();
        script.recoverAndAudit();
    }

    /** The unban makes no delta block, so the shard's base precedes it. */
    @Test
    void purgesUnbanOfAbsentNodeThatFollowsLastDelta() {
        removals.writeEdges(createStar("hub:", 3));
        long version = client.retryCall(() -> client.writeBans(0, List.of(KEY), false, DEFAULT_TIMEOUT_MILLIS))
                .version();

        waitForEnd(startRetention(version));

        for (int serverId : script.cluster.getServerIds()) {
            script.getServer(serverId).losePower();
            assertThat(KeyFinder.findPaths(script.getServer(serverId).getDisk(), KEY))
                    .allMatch(path -> path.startsWith("scratch/"));
        }
        script.recoverAndAudit();
    }

    @Test
    void showsNoReasonOfRemovedBanOnReplicaThatLacksBase() {
        removals.loadEdges(createStar("hub:" + "x".repeat(200), 10_000));
        writeBan(new BanNote("chargeback", "", ""));
        long version = removeNode();
        script.runFor(Duration.ofSeconds(10));
        int followerId = script.getFollowerIds(0).getFirst();
        var replica = script.getReplica(followerId, 0);
        script.getServer(followerId)
                .getMemory()
                .setMaxIndexBytes(replica.getLabelUsage().memoryBytes() * 6 / 5 + replica.getEdgeIndexBytes());
        script.runFor(Duration.ofSeconds(2));
        Retainer retainer = startRetention(version);
        script.runFor(Duration.ofSeconds(10));
        assertThat(retainer.findStatus().progress().phase()).contains("out of memory for a second label index");

        writeBan(BanNote.NONE);
        script.runFor(Duration.ofSeconds(1));

        var query = new PathQuery(Keys.encodeKeys(List.of(KEY)), null, new SearchLimits(4, 10, List.of(), 1000));
        for (int serverId : script.cluster.getServerIds()) {
            PathResult result = client.retryCall(() -> client.<PathResult>sendCall(
                    "path",
                    serverId,
                    DEFAULT_TIMEOUT_MILLIS,
                    (service, callback) -> service.findPath(query, ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS, callback)));
            assertThat(result.path().isFound()).isTrue();
            assertThat(result.path().banNote()).as("server %d", serverId).isEqualTo(BanNote.NONE);
        }
    }

    /** The gateway stops with requests at each of their steps, while a retention passes their versions. */
    @Test
    void failsOvertakenRequestsWithoutVersionAsUnavailable() {
        writeBan(BanNote.NONE);
        int leaderId = script.getLeaderId(ScriptedCluster.ROOT);
        int gatewayId = script.getFollowerIds(ScriptedCluster.ROOT).stream()
                .filter(id -> id != script.getLeaderId(0))
                .findFirst()
                .orElseThrow();
        var start = new ListingStart.Node(Keys.encodeKeys(List.of(KEY)).getFirst(), false, ReadMode.FRESH);
        List<Call<?>> calls = new ArrayList<>();
        for (int round = 0; round < 10; round++) {
            for (int step = 0; step < 30; step++) {
                calls.add(client.<Page<BanEvent>>sendCall(
                        "history",
                        gatewayId,
                        DEFAULT_TIMEOUT_MILLIS,
                        (service, callback) -> service.listBanChanges(start, 10, DEFAULT_TIMEOUT_MILLIS, callback)));
                calls.add(client.writeEdges(
                        gatewayId,
                        List.of(createEdge(KEY, "card:" + calls.size())),
                        List.of(KEY),
                        DEFAULT_TIMEOUT_MILLIS));
                script.runFor(Duration.ofNanos(200_000));
            }
            script.getServer(gatewayId).pause();
            script.runFor(Duration.ofMillis(50));
            long version = script.writeEdge(leaderId, "a:" + round, "b:" + round);
            String requestId = "retention" + round;
            client.waitForCall(client.<OperationStatus>sendCall(
                    "retention",
                    leaderId,
                    DEFAULT_TIMEOUT_MILLIS,
                    (service, callback) -> service.getOperations()
                            .startRetention(requestId, version, DEFAULT_TIMEOUT_MILLIS, callback)));
            script.runFor(Duration.ofMillis(300));
            script.getServer(gatewayId).resume();
            script.runFor(Duration.ofSeconds(10));
        }

        assertThat(calls.stream().filter(call -> !call.isSuccessful()))
                .isNotEmpty()
                .allSatisfy(call -> {
                    assertThat(call.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
                    assertThat(call.describeFailure()).contains("retention");
                });
    }

    private BanResult writeLateBan(long basedOnVersion) {
        return client.retryCall(
                () -> client.writeBans(0, List.of(KEY), true, OptionalLong.of(basedOnVersion), DEFAULT_TIMEOUT_MILLIS));
    }

    private void writeBan(BanNote note) {
        var request = new BanRequest(Keys.encodeKeys(List.of(KEY)), true, OptionalLong.empty(), "", note);
        client.retryCall(() -> client.<BanResult>sendCall(
                "ban",
                0,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.writeBans(request, DEFAULT_TIMEOUT_MILLIS, callback)));
    }

    private long removeNode() {
        return removals.waitForResult(removals.startRemoval(Selection.selectNodes(List.of(KEY), /* blocks= */ false)))
                .version();
    }

    private long removeIsolatedNode() {
        return removals.waitForResult(removals.startRemoval(
                        Selection.selectEdges(List.of(createEdge(KEY, "card:1"))), /* removesIsolatedNodes= */ true))
                .version();
    }

    private Retainer startRetention(long oldestVersion) {
        return new Retainer(script.cluster, client, new SplittableRandom(0), "retention", oldestVersion, () -> true);
    }

    private void waitForEnd(Retainer retainer) {
        script.cluster.waitUntil(() -> retainer + " is done", TIMEOUT, retainer::isDone);
    }
}
