package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.testkit.NetworkConditions;
import java.time.Duration;
import java.util.List;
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
}
