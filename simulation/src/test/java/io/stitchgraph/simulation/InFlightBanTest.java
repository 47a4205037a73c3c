package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.SourceExport;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An export is imported into a cluster whose restored disks have a ban or unban without an outcome. */
class InFlightBanTest {
    private static final long TIMEOUT_MILLIS = 10_000;

    private final ScriptedCluster script = new ScriptedCluster(1, 12, 2);
    private final int gatewayId = script.getLeaderId(0);
    private final String key = script.findKey("account", 0);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacesRequestThatWasInFlightInDiskCopy(boolean banned) {
        SourceExport export = restoreCopyWithRequestInFlight(!banned);
        script.cluster.waitUntilReady();
        script.writeEdge(gatewayId, key, "target");
        assertThat(script.readNode(gatewayId, key).banned()).isEqualTo(!banned);

        assertThat(writeExportState(export, banned).skippedKeys()).isEmpty();
        assertThat(script.readNode(gatewayId, key).banned()).isEqualTo(banned);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsRequestThatWasRepeatedDuringRecovery(boolean banned) {
        SourceExport export = restoreCopyWithRequestInFlight(!banned);
        writeBan(!banned);

        assertThat(writeExportState(export, banned).skippedKeys()).hasSize(1);
        assertThat(script.readNode(gatewayId, key).banned()).isEqualTo(!banned);
    }

    /** The other branch has discarded the unban, so its export has only the first ban. */
    @Test
    void replacesUnbanInFlightWithBanThatHasNoLaterChange() {
        long firstVersion = writeBan(true);
        SourceExport changed = restoreCopyWithRequestInFlight(false);
        var export = new SourceExport(
                "", changed.version(), true, true, changed.historyId(), changed.version(), List.of(firstVersion));
        script.cluster.waitUntilReady();
        script.writeEdge(gatewayId, key, "target");
        assertThat(script.readNode(gatewayId, key).banned()).isFalse();

        assertThat(writeExportState(export, true).skippedKeys()).isEmpty();
        assertThat(script.readNode(gatewayId, key).banned()).isTrue();
    }

    /** The export is that of a branch which has discarded the unban. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "a copy of a request is no new decision")
    void keepsUnbanInFlightWhoseRetryWasAcknowledged() {
        long firstVersion = writeBan(true);
        var unban = new BanRequest(List.of(key.getBytes(UTF_8)), false, OptionalLong.of(firstVersion), "retried", null);
        SourceExport changed = restoreCopyWithRequestInFlight(false, () -> sendRequest(unban));
        var export = new SourceExport(
                "", changed.version(), true, true, changed.historyId(), changed.version(), List.of(firstVersion));
        script.cluster.waitUntilReady();
        script.client.retryCall(() -> sendRequest(unban));

        assertThat(writeExportState(export, true).skippedKeys()).hasSize(1);
    }

    private SourceExport restoreCopyWithRequestInFlight(boolean banned) {
        return restoreCopyWithRequestInFlight(
                banned, () -> script.client.writeBans(gatewayId, List.of(key), banned, TIMEOUT_MILLIS));
    }

    /** Returns an export from after the copy, in which key has the opposite of banned. */
    private SourceExport restoreCopyWithRequestInFlight(boolean banned, Supplier<Call<BanResult>> request) {
        writeBan(!banned);
        List<Integer> pausedIds = script.getReplicaIds(ROOT).stream()
                .filter(id -> !script.getReplicaIds(0).contains(id))
                .toList();
        pausedIds.forEach(id -> script.getServer(id).pause());
        var call = request.get();
        var snapshots = RestoredDisksTest.copyDisks(script, script.cluster.getServerIds());
        pausedIds.forEach(id -> script.getServer(id).resume());
        script.client.waitForCall(call);
        long changeVersion = writeBan(!banned);
        var chunk = new ChunkedExport(script.client, gatewayId, null, ReadMode.FRESH)
                .waitForLastCall()
                .getResult();
        RestoredDisksTest.restoreDisks(script, snapshots);
        return new SourceExport(
                "", chunk.version(), true, true, chunk.historyId(), chunk.version(), List.of(changeVersion));
    }

    private long writeBan(boolean banned) {
        OptionalLong basedOnVersion = banned
                ? OptionalLong.empty()
                : OptionalLong.of(script.client
                        .retryCall(() ->
                                script.client.readComponents(gatewayId, List.of(key), ReadMode.FRESH, TIMEOUT_MILLIS))
                        .stamp()
                        .version());
        return script.client
                .retryCall(
                        () -> script.client.writeBans(gatewayId, List.of(key), banned, basedOnVersion, TIMEOUT_MILLIS))
                .version();
    }

    private BanResult writeExportState(SourceExport export, boolean banned) {
        var request = new BanRequest(List.of(key.getBytes(UTF_8)), banned, OptionalLong.of(0), "", export);
        return script.client.retryCall(() -> sendRequest(request));
    }

    private Call<BanResult> sendRequest(BanRequest request) {
        return script.client.sendCall(
                "write-bans",
                gatewayId,
                TIMEOUT_MILLIS,
                (service, callback) -> service.writeBans(request, TIMEOUT_MILLIS, callback));
    }
}
