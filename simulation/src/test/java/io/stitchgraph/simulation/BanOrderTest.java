package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of ban writes that are delayed, replayed or concurrent. */
class BanOrderTest {
    private static final List<String> KEY = List.of("a");
    private static final int SERVER_COUNT = 3;

    private final ScriptedCluster script = new ScriptedCluster(1, SERVER_COUNT, 1, 25, 1 << 20);

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 6000})
    void unbanThatWaitedInPausedServerDoesNotUndoLaterBan(int delayMillis) {
        int gatewayId = findServerWithoutLeadership();
        int leaderId = script.getLeaderId(0);
        long basedOnVersion = writeBans(leaderId, KEY, true).version();
        script.getServer(gatewayId).pause();
        Call<BanResult> unban = sendBans(gatewayId, KEY, false, OptionalLong.of(basedOnVersion));
        script.runFor(Duration.ofMillis(delayMillis));
        writeBans(leaderId, KEY, true);

        script.getServer(gatewayId).resume();
        assertThat(listSkippedKeys(script.client.waitForCall(unban).getResult()))
                .isEqualTo(KEY);
        assertThat(script.readNode(leaderId, "a").banned()).isTrue();
        script.recoverAndAudit();
    }

    @Test
    void unbanThatWasDelayedBeforeItsServerDoesNotUndoLaterBan() {
        long basedOnVersion = writeBans(0, KEY, true).version();
        writeBans(1, KEY, true);

        assertThat(replayBans(KEY, false, basedOnVersion)).isEqualTo(KEY);
        assertThat(script.readNode(1, "a").banned()).isTrue();
    }

    @Test
    void delayedBanWithoutVersionAppliesAfterUnban() {
        script.getServer(0).pause();
        Call<BanResult> ban = sendBans(0, KEY, true, OptionalLong.empty());
        script.runFor(Duration.ofSeconds(6));
        writeBans(1, KEY, false);

        script.getServer(0).resume();
        assertThat(script.client.waitForCall(ban).getResult().skippedKeys()).isEmpty();
        assertThat(script.readNode(1, "a").banned()).isTrue();
        script.recoverAndAudit();
    }

    @Test
    void answersConcurrentOppositeRequestsThatWaitedForLeader() {
        var large = new ScriptedCluster(1, 9, 1);
        int gatewayId = large.findServerOutside(0);
        List<SimulatedServer> replicas =
                large.getReplicaIds(0).stream().map(large::getServer).toList();
        replicas.forEach(SimulatedServer::pause);
        List<Call<BanResult>> calls = Stream.of(true, false)
                .map(banned -> large.client.writeBans(gatewayId, KEY, banned, DEFAULT_TIMEOUT_MILLIS))
                .toList();
        large.runFor(Duration.ofMillis(520));
        replicas.forEach(SimulatedServer::resume);
        large.client.waitForAllCalls();
        assertThat(calls).allMatch(Call::isSuccessful);
        assertThat(large.readNode(gatewayId, "a").banned()).isTrue();
    }

    @Test
    void unbanThatCouldNotReachLeaderDoesNotUndoLaterBan() {
        var large = new ScriptedCluster(1, 9, 1);
        int gatewayId = large.findServerOutside(0);
        int leaderId = large.getLeaderId(0);
        large.cluster.getNetwork().setLinkDelay(gatewayId, leaderId, Duration.ofMillis(500));
        Call<BanResult> unban = large.client.writeBans(gatewayId, KEY, false, DEFAULT_TIMEOUT_MILLIS);
        large.runFor(Duration.ofMillis(260));
        large.client.retryCall(() -> large.client.writeBans(leaderId, KEY, true, DEFAULT_TIMEOUT_MILLIS));

        assertThat(listSkippedKeys(large.client.waitForCall(unban).getResult())).isEqualTo(KEY);
        assertThat(large.readNode(leaderId, "a").banned()).isTrue();
    }

    @Test
    void delayedUnbanDoesNotUndoLaterBanThatEarlierLeaderDecided() {
        var large = new ScriptedCluster(1, 9, 1);
        int gatewayId = large.findServerOutside(0);
        int leaderId = large.getLeaderId(0);
        large.getServer(gatewayId).pause();
        Call<BanResult> unban = large.client.writeBans(gatewayId, KEY, false, 30_000);
        large.runFor(Duration.ofMillis(260));
        large.client.retryCall(() -> large.client.writeBans(leaderId, KEY, true, DEFAULT_TIMEOUT_MILLIS));
        large.getServer(leaderId).crash();
        large.runFor(Duration.ofSeconds(3));

        large.getServer(gatewayId).resume();
        assertThat(listSkippedKeys(large.client.waitForCall(unban).getResult())).isEqualTo(KEY);
    }

    @Test
    void delayedUnbanTakesEffectWithoutLaterBan() {
        writeBans(1, KEY, true);
        script.runFor(Duration.ofMillis(20));
        script.getServer(0).pause();
        Call<BanResult> unban = script.client.writeBans(0, KEY, false, DEFAULT_TIMEOUT_MILLIS);
        script.runFor(Duration.ofMillis(260));
        writeBans(1, List.of("other"), true);

        script.getServer(0).resume();
        assertThat(script.client.waitForCall(unban).getResult().skippedKeys()).isEmpty();
        assertThat(script.readNode(1, "a").banned()).isFalse();
        script.recoverAndAudit();
    }

    @Test
    void copyOfRequestIsNoDecisionAfterRestartAndOtherRequests() {
        List<String> keys = createKeys("account:", 300).toList();
        long firstVersion = writeBans(0, keys, true).version();
        script.client.retryCall(() -> sendCopy(0, keys.subList(0, 200), firstVersion, "first"));
        long version = script.client
                .retryCall(() -> sendCopy(1, keys, firstVersion, "second"))
                .version();
        for (int serverId = 0; serverId < SERVER_COUNT; serverId++) {
            script.getServer(serverId).crash();
            script.cluster.startServer(serverId);
            script.cluster.waitUntilReady();
        }

        assertThat(script.client
                        .retryCall(() -> sendCopy(2, keys, firstVersion, "first"))
                        .skippedKeys())
                .isEmpty();
        // Only the keys for which the first copy had not taken effect have a newer decision.
        assertThat(replayBans(keys, true, version)).isEqualTo(keys.subList(200, 300));
    }

    @Test
    void concurrentCopiesAreOneDecision() {
        long basedOnVersion = writeBans(0, KEY, false).version();
        List<Call<BanResult>> copies = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            copies.add(sendCopy(index % SERVER_COUNT, KEY, basedOnVersion, "key"));
            script.runFor(Duration.ofNanos(200_000));
        }
        script.client.waitForAllCalls();
        long firstVersion = copies.stream()
                .mapToLong(copy -> copy.getResult().version())
                .min()
                .orElseThrow();
        assertThat(replayBans(KEY, true, firstVersion)).isEmpty();
        script.recoverAndAudit();
    }

    @Test
    void nodeWriteThatCreatesNothingHasVersionOfEarlierBan() {
        script.writeEdge(0, "a", "b");
        script.runFor(Duration.ofMillis(100));
        int gatewayId = findServerWithoutLeadership();
        script.cluster.getNetwork().isolateServer(gatewayId);
        long banVersion = writeBans(script.getLeaderId(0), KEY, true).version();

        Call<Long> write = script.client.sendCall(
                "writeNodes",
                gatewayId,
                DEFAULT_TIMEOUT_MILLIS,
                (service, callback) -> service.writeNodes(Keys.encodeKeys(KEY), DEFAULT_TIMEOUT_MILLIS, callback));
        script.runFor(Duration.ofMillis(50));
        script.cluster.getNetwork().healPartitions();
        assertThat(script.client.waitForCall(write).getResult()).isGreaterThanOrEqualTo(banVersion);
    }

    @Test
    void skipsOnlyNodesWithNewerOppositeDecision() {
        writeBans(0, List.of("older", "newer", "both"), true);
        long basedOnVersion = writeBans(0, List.of("older"), false).version();
        writeBans(0, List.of("newer", "absent", "both"), false);
        writeBans(0, List.of("both", "same"), true);

        List<String> keys = List.of("same", "newer", "older", "both", "absent", "new", "newer");
        assertThat(replayBans(keys, true, basedOnVersion)).containsExactly("newer", "both", "absent");
        assertThat(keys.stream().filter(key -> script.readNode(1, key).banned()))
                .containsExactly("same", "older", "both", "new");
        assertThat(script.readNode(1, "absent").componentId()).isNull();
        assertThat(replayBans(List.of("older", "unnamed"), true, 0)).containsExactly("older");
        script.recoverAndAudit();
    }

    @Test
    void skippedRequestIsNoDecision() {
        long basedOnVersion = writeBans(0, KEY, true).version();
        assertThat(replayBans(KEY, false, 0)).isEqualTo(KEY);
        assertThat(replayBans(KEY, true, basedOnVersion)).isEmpty();
        script.recoverAndAudit();
    }

    @Test
    void refusesVersionThatDoesNotExist() {
        Call<BanResult> ban = script.client.waitForCall(sendBans(0, KEY, true, OptionalLong.of(1000)));
        assertThat(ban.getErrorCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(script.readNode(0, "a").componentId()).isNull();
    }

    @Test
    void keepsDecisionsInCheckpointsThatRebuildReplica() {
        List<String> keys = createKeys("absent:", 3000).toList();
        writeBans(0, keys, false);
        for (int index = 0; index < 20; index++) {
            writeBans(
                    0,
                    createKeys("filler:" + "f".repeat(200) + index + "-", 500).toList(),
                    false);
        }
        script.runFor(Duration.ofSeconds(10));

        // No replica keeps its own disk.
        for (int serverId = 0; serverId < SERVER_COUNT; serverId++) {
            long restoreCount = script.getCounter("checkpoints_restored");
            script.getServer(serverId).crash();
            script.getServer(serverId).getDisk().wipe();
            script.cluster.startServer(serverId);
            script.cluster.waitUntilReady();
            script.runFor(Duration.ofSeconds(5));
            assertThat(script.getCounter("checkpoints_restored")).isGreaterThan(restoreCount);
        }
        assertThat(replayBans(keys, true, 0)).isEqualTo(keys);
    }

    @Test
    void acceptsConcurrentBulkBansThatShareKey() {
        List<Call<BanResult>> calls = IntStream.range(0, 12)
                .mapToObj(index -> sendBans(
                        index % SERVER_COUNT,
                        Stream.concat(KEY.stream(), createKeys(index + ":", 9999))
                                .toList(),
                        true,
                        OptionalLong.empty()))
                .toList();
        script.client.waitForAllCalls();
        calls.forEach(Call::getResult);
        assertThat(script.readNode(0, "a").bannedCount()).isEqualTo(1);
    }

    @Test
    void decidesConcurrentBansOfBannedKeyTogether() {
        writeBans(0, KEY, true);
        List<Call<BanResult>> calls = IntStream.range(0, 300)
                .mapToObj(index -> sendBans(index % SERVER_COUNT, KEY, true, OptionalLong.empty()))
                .toList();
        script.client.waitForAllCalls();
        assertThat(calls.stream().map(call -> call.getResult().version()).distinct())
                .hasSizeLessThan(30);
        script.recoverAndAudit();
    }

    @Test
    void answersEveryRequestAndSkipsNoBanWhileOneKeyIsContended() {
        List<Call<BanResult>> bans = new ArrayList<>();
        List<Call<BanResult>> unbans = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            boolean banned = index % 100 != 50;
            (banned ? bans : unbans)
                    .add(script.client.writeBans(index % SERVER_COUNT, KEY, banned, DEFAULT_TIMEOUT_MILLIS));
            script.runFor(Duration.ofMillis(1));
        }
        script.client.waitForAllCalls();
        assertThat(bans).allMatch(ban -> ban.getResult().skippedKeys().isEmpty());
        assertThat(unbans).allMatch(Call::isSuccessful);
        script.recoverAndAudit();
    }

    @Test
    void dropsQueuedRequestOfPausedGatewayAfterItsTimeout() {
        var large = new ScriptedCluster(1, 9, 1);
        int gatewayId = large.findServerOutside(0);
        int leaderId = large.getLeaderId(0);
        // The ticket reaches the gateway during its pause.
        large.cluster.getNetwork().setLinkDelay(leaderId, gatewayId, Duration.ofMillis(200));
        Call<BanResult> ban = large.client.writeBans(gatewayId, KEY, true, 1000);
        large.runFor(Duration.ofMillis(150));
        large.getServer(gatewayId).pause();
        large.runFor(Duration.ofSeconds(1));
        large.client.retryCall(() -> large.client.writeBans(leaderId, KEY, false, DEFAULT_TIMEOUT_MILLIS));

        large.getServer(gatewayId).resume();
        large.runFor(Duration.ofSeconds(3));
        assertThat(ban.getErrorCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        assertThat(large.readNode(large.getLeaderId(ROOT), "a").banned()).isFalse();
    }

    /** Otherwise the late request would count as a decision that is newer than the acknowledged one. */
    @Test
    void dropsDelayedRequestWithVersionAfterItsTimeout() {
        var large = new ScriptedCluster(1, 9, 1);
        int gatewayId = large.findServerOutside(0);
        int leaderId = large.getLeaderId(0);
        large.cluster.getNetwork().setLinkDelay(gatewayId, leaderId, Duration.ofMillis(200));
        Call<BanResult> lateUnban = large.client.writeBans(gatewayId, KEY, false, OptionalLong.of(0), 80);
        large.client.waitForCall(lateUnban);
        long version = large.client
                .retryCall(() -> large.client.writeBans(leaderId, KEY, false, DEFAULT_TIMEOUT_MILLIS))
                .version();
        large.runFor(Duration.ofSeconds(3));

        BanResult ban = large.client.retryCall(
                () -> large.client.writeBans(leaderId, KEY, true, OptionalLong.of(version), DEFAULT_TIMEOUT_MILLIS));

        assertThat(lateUnban.getErrorCode()).isEqualTo(ErrorCode.DEADLINE_EXCEEDED);
        assertThat(ban.skippedKeys()).isEmpty();
    }

    private int findServerWithoutLeadership() {
        return script.getFollowerIds(0).stream()
                .filter(id -> id != script.getLeaderId(ROOT))
                .findFirst()
                .orElseThrow();
    }

    private Call<BanResult> sendBans(int serverId, List<String> keys, boolean banned, OptionalLong basedOnVersion) {
        return script.client.writeBans(serverId, keys, banned, basedOnVersion, DEFAULT_TIMEOUT_MILLIS);
    }

    /** Sends an unban. */
    private Call<BanResult> sendCopy(int serverId, List<String> keys, long basedOnVersion, String idempotencyKey) {
        return script.client.writeBans(
                serverId, keys, false, OptionalLong.of(basedOnVersion), idempotencyKey, DEFAULT_TIMEOUT_MILLIS);
    }

    private BanResult writeBans(int serverId, List<String> keys, boolean banned) {
        return script.client.retryCall(() -> script.client.writeBans(serverId, keys, banned, DEFAULT_TIMEOUT_MILLIS));
    }

    /** Returns the skipped keys. */
    private List<String> replayBans(List<String> keys, boolean banned, long basedOnVersion) {
        return listSkippedKeys(
                script.client.retryCall(() -> sendBans(2, keys, banned, OptionalLong.of(basedOnVersion))));
    }

    private static List<String> listSkippedKeys(BanResult result) {
        return result.skippedKeys().stream().map(Keys::decodeKey).toList();
    }

    private static Stream<String> createKeys(String prefix, int keyCount) {
        return IntStream.range(0, keyCount).mapToObj(index -> prefix + index);
    }
}
