package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A script for each wrong refusal that the history checker has found. journal/history-findings.md has the causes. */
class RefusalRegressionTest {
    @Test
    void refusesFirstPageWhenAnyShardWithMembersHasNoMajority() {
        var script = new ScriptedCluster(1, 12, 2);
        int gatewayId = script.getLeaderId(ROOT);
        String healthyKey = script.findKey("first", 0);
        script.writeEdge(gatewayId, healthyKey, script.findKey("second", 0));
        script.writeEdge(gatewayId, healthyKey, script.findKey("third", 0));
        script.writeEdge(gatewayId, healthyKey, script.findKey("lost", 1));
        script.getFollowerIds(1).forEach(id -> script.getServer(id).losePower());
        script.runFor(Duration.ofSeconds(2));

        for (boolean bannedOnly : List.of(false, true)) {
            var start = new ListingStart.Node(healthyKey.getBytes(UTF_8), bannedOnly, ReadMode.FRESH);
            Call<Page<byte[]>> page = script.client.sendCall(
                    "members",
                    gatewayId,
                    DEFAULT_TIMEOUT_MILLIS,
                    (service, callback) -> service.listMembers(start, 1, DEFAULT_TIMEOUT_MILLIS, callback));
            assertThat(script.client.waitForCall(page).isSuccessful()).isFalse();
            assertThat(page.describeFailure()).startsWith("UNAVAILABLE").contains("shard 1");
        }
        script.recoverAndAudit();
    }

    @Test
    void reportsTimeoutWhenMaxLagIsBelowRoundTrip() {
        var script = new ScriptedCluster(1, 3, 1);
        script.writeEdge(0, "a", "b");
        script.cluster
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(2), Duration.ofMillis(3)));

        Call<Components> read =
                script.client.readComponents(0, List.of("a"), new ReadMode.Stale(1), DEFAULT_TIMEOUT_MILLIS);
        assertThat(script.client.waitForCall(read).describeFailure()).startsWith("DEADLINE_EXCEEDED");
        script.recoverAndAudit();
    }

    @Test
    void stopsRepeatingStaleReadOfAbandonedCall() {
        var script = new ScriptedCluster(1, 3, 1);
        script.writeEdge(0, "a", "b");
        script.cluster
                .getNetwork()
                .setConditions(NetworkConditions.RELIABLE.withLatency(Duration.ofMillis(2), Duration.ofMillis(3)));

        List<String> outcomes = new ArrayList<>();
        var abandonedCallback = new Callback<Components>() {
            @Override
            public boolean isAbandoned() {
                return true;
            }

            @Override
            public void handleSuccess(Components result) {
                outcomes.add("success");
            }

            @Override
            public void handleFailure(ErrorCode code, String message) {
                outcomes.add(message);
            }
        };
        script.client.waitForCall(script.client.<Boolean>sendCall(
                "abandoned read", 0, DEFAULT_TIMEOUT_MILLIS, (service, callback) -> {
                    service.readComponents(
                            List.of("a".getBytes(UTF_8)), new ReadMode.Stale(1), Integer.MAX_VALUE, abandonedCallback);
                    callback.handleSuccess(true);
                }));
        script.runFor(Duration.ofSeconds(1));
        assertThat(outcomes).singleElement().asString().contains("its connection is closed");
    }

    @Test
    void servesStaleReadsWithoutRootUntilMaxLagHasPassed() {
        var script = new ScriptedCluster(1, 5, 1);
        script.writeEdge(0, "a", "b");
        int gatewayId = script.getLeaderId(0);
        List<Integer> survivorIds = List.of(gatewayId, script.getFollowerIds(0).getFirst());
        script.runFor(Duration.ofSeconds(1));
        IntStream.range(0, 5)
                .filter(id -> !survivorIds.contains(id))
                .forEach(id -> script.getServer(id).losePower());
        script.runFor(Duration.ofSeconds(56));

        var mode = new ReadMode.Stale(60_000);
        Call<Components> read = script.client.readComponents(gatewayId, List.of("a"), mode, DEFAULT_TIMEOUT_MILLIS);
        assertThat(script.client.waitForCall(read).isSuccessful()).isTrue();
        script.runFor(Duration.ofSeconds(4));
        read = script.client.readComponents(gatewayId, List.of("a"), mode, DEFAULT_TIMEOUT_MILLIS);
        assertThat(script.client.waitForCall(read).describeFailure()).startsWith("UNAVAILABLE");
        script.recoverAndAudit();
    }
}
