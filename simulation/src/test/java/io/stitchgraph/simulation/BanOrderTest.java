package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.BanRequest;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The order of ban writes that are delayed, replayed or concurrent. */
class BanOrderTest {
    private static final List<String> KEY = List.of("a");
    private static final int SERVER_COUNT = 3;
    private static final Duration AFTER_WINDOW = Duration.ofMillis(BanRequest.CONCURRENCY_WINDOW_MILLIS + 10);

    private final ScriptedCluster script = new ScriptedCluster(1, SERVER_COUNT, 1, 25, 1 << 20);

    @Test
    void unbanThatWaitedInPausedServerDoesNotUndoLaterBan() {
        long basedOnVersion = writeBans(1, KEY, true).version();
        script.getServer(0).pause();
        Call<BanResult> unban = sendBans(0, KEY, false, OptionalLong.of(basedOnVersion));
        script.runFor(Duration.ofSeconds(6));
        writeBans(1, KEY, true);

        script.getServer(0).resume();
        assertThat(listSkippedKeys(script.client.waitForCall(unban).getResult()))
                .isEqualTo(KEY);
        assertThat(script.readNode(1, "a").banned()).isTrue();
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestWithoutVersionThatWaitedInPausedServerDoesNotUndoLaterOne(boolean banned) {
        writeBans(1, KEY, !banned);
        script.getServer(0).pause();
        Call<BanResult> abandoned = sendBans(0, KEY, banned, OptionalLong.empty());
        script.runFor(AFTER_WINDOW);
        writeBans(1, KEY, !banned);

        script.getServer(0).resume();
        assertThat(script.client.waitForCall(abandoned).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(script.readNode(1, "a").banned()).isEqualTo(!banned);
        script.recoverAndAudit();
    }

    @Test
    void unbanThatCouldNotReachLeaderDoesNotUndoLaterBan() {
        var large = new ScriptedCluster(1, 9, 1);
        int gatewayId = large.findServerOutside(0);
        int leaderId = large.getLeaderId(0);
        large.cluster.getNetwork().setLinkDelay(gatewayId, leaderId, Duration.ofMillis(500));
        Call<BanResult> unban = large.client.writeBans(gatewayId, KEY, false, DEFAULT_TIMEOUT_MILLIS);
        large.runFor(AFTER_WINDOW);
        large.client.retryCall(() -> large.client.writeBans(leaderId, KEY, true, DEFAULT_TIMEOUT_MILLIS));

        assertThat(large.client.waitForCall(unban).getErrorMessage()).contains("the request was delayed");
        assertThat(large.readNode(leaderId, "a").banned()).isTrue();
    }

    @Test
    @ExpectedToFail("versions do not show that the opposite request began within the window")
    void acceptsConcurrentOppositeRequestsThatWaitedForLeader() {
        var large = new ScriptedCluster(1, 9, 1);
        int gatewayId = large.findServerOutside(0);
        List<SimulatedServer> replicas =
                large.getReplicaIds(0).stream().map(large::getServer).toList();
        replicas.forEach(SimulatedServer::pause);
        List<Call<BanResult>> calls = Stream.of(true, false)
                .map(banned -> large.client.writeBans(gatewayId, KEY, banned, DEFAULT_TIMEOUT_MILLIS))
                .toList();
        large.runFor(AFTER_WINDOW.multipliedBy(2));
        replicas.forEach(SimulatedServer::resume);
        large.client.waitForAllCalls();
        calls.forEach(call -> assertThat(call.getResult().skippedKeys()).isEmpty());
    }

    @Test
    void overtakenUnbanSharesVersionOfNextUnbanAndUndoesNoBan() {
        int gatewayId = findServerWithoutLeadership();
        int leaderId = script.getLeaderId(0);
        script.getServer(gatewayId).pause();
        Call<BanResult> overtaken = sendBans(gatewayId, KEY, false, OptionalLong.empty());
        script.runFor(AFTER_WINDOW);
        writeBans(leaderId, KEY, true);
        script.getServer(gatewayId).resume();
        script.runFor(Duration.ofMillis(200));
        assertThat(script.readNode(leaderId, "a").banned()).isTrue();

        long unbanVersion = writeBans(leaderId, KEY, false).version();
        assertThat(replayBans(KEY, true, unbanVersion)).isEmpty();

        assertThat(script.client.waitForCall(overtaken).getResult().version()).isEqualTo(unbanVersion);
        assertThat(script.readNode(leaderId, "a").banned()).isTrue();
        script.recoverAndAudit();
    }

    @Test
    void parkedBanOvertakesNoEarlierUnban() {
        int leaderId = script.getLeaderId(0);
        BanSender sender = createOvertakenSender(script, leaderId);
        List<Call<BanResult>> earlierCalls = IntStream.range(0, 10)
                .mapToObj(index -> sendBans(leaderId, KEY, index % 2 == 0, OptionalLong.empty()))
                .toList();
        script.runFor(Duration.ofMillis(1));
        Call<BanResult> parked = sendBan(script, leaderId, sender);
        script.runFor(Duration.ofMillis(500));
        writeBans(leaderId, KEY, true);

        long version = script.client.waitForCall(parked).getResult().version();
        assertThat(earlierCalls).allMatch(call -> call.getResult().version() < version);
    }

    /** The ban whose version the parked one shares is concurrent with the unban, and the parked one is not. */
    @Test
    void delayedUnbanDoesNotUndoLaterBanThatWasParked() {
        var large = new ScriptedCluster(1, 9, 1);
        int leaderId = large.getLeaderId(0);
        int pausedId = large.findServerOutside(0);
        int slowId = large.getFollowerIds(0).getFirst();
        BanSender sender = createOvertakenSender(large, leaderId);
        large.getServer(pausedId).pause();
        large.cluster.getNetwork().setLinkDelay(slowId, leaderId, Duration.ofMillis(170));
        Call<BanResult> unban = large.client.writeBans(pausedId, KEY, false, DEFAULT_TIMEOUT_MILLIS);
        large.client.writeBans(slowId, KEY, true, DEFAULT_TIMEOUT_MILLIS);
        large.runFor(AFTER_WINDOW);
        large.client.waitForCall(sendBan(large, leaderId, sender)).getResult();

        large.getServer(pausedId).resume();
        assertThat(large.client.waitForCall(unban).isSuccessful()).isFalse();
        assertThat(large.readNode(leaderId, "a").banned()).isTrue();
    }

    @Test
    @ExpectedToFail("versions do not show that the opposite request began within the window")
    void delayedUnbanTakesEffectAfterBanThatBeganWithinWindow() {
        int gatewayId = findServerWithoutLeadership();
        script.getServer(gatewayId).pause();
        Call<BanResult> unban = sendBans(gatewayId, KEY, false, OptionalLong.empty());
        script.runFor(Duration.ofMillis(10));
        writeBans(script.getLeaderId(0), KEY, true);
        script.runFor(AFTER_WINDOW);

        script.getServer(gatewayId).resume();
        assertThat(script.client.waitForCall(unban).getResult().skippedKeys()).isEmpty();
        assertThat(script.readNode(gatewayId, "a").banned()).isFalse();
    }

    @Test
    void delayedUnbanDoesNotUndoLaterBanAfterClockOfLeaderHasJumped() {
        int gatewayId = findServerWithoutLeadership();
        int leaderId = script.getLeaderId(0);
        script.getServer(gatewayId).pause();
        Call<BanResult> unban = sendBans(gatewayId, KEY, false, OptionalLong.empty());
        script.runFor(AFTER_WINDOW);
        writeBans(leaderId, KEY, true);
        script.getServer(leaderId).advanceClock(Duration.ofMillis(80));

        script.getServer(gatewayId).resume();
        script.client.waitForCall(unban);
        assertThat(script.readNode(leaderId, "a").banned()).isTrue();
    }

    @Test
    void delayedUnbanDoesNotUndoLaterBanThatEarlierLeaderDecided() {
        var large = new ScriptedCluster(1, 9, 1);
        int gatewayId = large.findServerOutside(0);
        int leaderId = large.getLeaderId(0);
        large.getServer(gatewayId).pause();
        Call<BanResult> unban = large.client.writeBans(gatewayId, KEY, false, 30_000);
        large.runFor(AFTER_WINDOW);
        large.client.retryCall(() -> large.client.writeBans(leaderId, KEY, true, DEFAULT_TIMEOUT_MILLIS));
        large.getServer(leaderId).crash();
        large.runFor(Duration.ofSeconds(3));

        large.getServer(gatewayId).resume();
        assertThat(large.client.waitForCall(unban).getErrorMessage()).contains("the request was delayed");
    }

    /** The servers see what they see in requestWithoutVersionThatWaitedInPausedServerDoesNotUndoLaterOne. */
    @Test
    @ExpectedToFail("a client that still waits looks like one that has given up without closing its connection")
    void acceptsUnbanOfWaitingClientThatLaterBanHasOvertaken() {
        script.getServer(0).pause();
        Call<BanResult> unban = sendBans(0, KEY, false, OptionalLong.empty());
        script.runFor(AFTER_WINDOW);
        writeBans(1, KEY, true);

        script.getServer(0).resume();
        assertThat(script.client.waitForCall(unban).isSuccessful()).isTrue();
    }

    @Test
    void delayedUnbanTakesEffectWithoutLaterBan() {
        writeBans(1, KEY, true);
        script.runFor(Duration.ofMillis(20));
        script.getServer(0).pause();
        Call<BanResult> unban = sendBans(0, KEY, false, OptionalLong.empty());
        script.runFor(AFTER_WINDOW);
        writeBans(1, List.of("other"), true);

        script.getServer(0).resume();
        assertThat(script.client.waitForCall(unban).getResult().skippedKeys()).isEmpty();
        assertThat(script.readNode(1, "a").banned()).isFalse();
        script.recoverAndAudit();
    }

    @Test
    void pipelinedRequestsOverrideTheirPredecessors() {
        List<BanSender> senders = createPipelinedSenders(0, 7);
        for (int index = 0; index < senders.size(); index++) {
            boolean banned = index % 4 < 2;
            script.client.waitForCall(sendBans(0, banned, senders.get(index))).getResult();
            assertThat(script.readNode(1, "a").banned()).isEqualTo(banned);
        }
        script.recoverAndAudit();
    }

    /** With laterServerId=0, the later ban is a successor on the same connection, as on a stream. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 2", "1, 0", "1, 1", "1, 2"})
    void pipelinedUnbanDoesNotUndoLaterBanAmongItsPredecessors(int laterServerId, int laterBanIndex) {
        List<BanSender> senders = createPipelinedSenders(0, 3);
        for (int index = 0; index < senders.size(); index++) {
            if (index == laterBanIndex) {
                BanSender laterSender = script.client.createBanSender(laterServerId, /* connectionId= */ laterServerId);
                script.client
                        .waitForCall(sendBans(laterServerId, true, laterSender))
                        .getResult();
            }
            boolean banned = index < 2;
            assertThat(script.client
                            .waitForCall(sendBans(0, banned, senders.get(index)))
                            .isSuccessful())
                    .isEqualTo(banned);
        }
        assertThat(script.readNode(1, "a").banned()).isTrue();
        script.recoverAndAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pipelinedUnbanDoesNotUndoLaterBanInRoundOfItsPredecessor(boolean isPredecessorFirst) {
        int leaderId = script.getLeaderId(0);
        writeBans(leaderId, KEY, true);
        List<BanSender> senders = createPipelinedSenders(leaderId, 2);
        List<BanSender> banSenders = List.of(senders.getFirst(), script.client.createBanSender(leaderId));
        List<Call<BanResult>> bans = (isPredecessorFirst ? banSenders : banSenders.reversed())
                .stream().map(sender -> sendBans(leaderId, true, sender)).toList();
        script.client.waitForAllCalls();
        assertThat(bans.getFirst().getResult().version())
                .isEqualTo(bans.getLast().getResult().version());

        assertThat(script.client
                        .waitForCall(sendBans(leaderId, false, senders.getLast()))
                        .getErrorMessage())
                .contains("the request was delayed");
        assertThat(script.readNode(leaderId, "a").banned()).isTrue();
    }

    @Test
    void pipelinedUnbanDoesNotUndoParkedBanThatSharesVersionOfItsPredecessor() {
        List<BanSender> senders = createPipelinedSenders(0, 3);
        BanSender laterSender = createPipelinedSenders(1, 1).getFirst();
        script.client.waitForCall(sendBans(0, false, senders.get(0))).getResult();
        Call<BanResult> parked = sendBans(1, true, laterSender);
        script.runFor(Duration.ofMillis(100));
        long version = script.client
                .waitForCall(sendBans(0, true, senders.get(1)))
                .getResult()
                .version();
        assertThat(script.client.waitForCall(parked).getResult().version()).isEqualTo(version);

        assertThat(script.client.waitForCall(sendBans(0, false, senders.get(2))).getErrorMessage())
                .contains("the request was delayed");
        assertThat(script.readNode(1, "a").banned()).isTrue();
    }

    @Test
    void pipelinedUnbanDoesNotUndoBanThatBeganAfterTimeoutWithinWindow() {
        BanSender sender = script.client.createBanSender(0);
        script.runFor(Duration.ofMillis(110));
        writeBans(1, KEY, true);

        script.client.waitForCall(script.client.writeBans(0, KEY, false, OptionalLong.empty(), "", sender, 100));
        assertThat(script.readNode(1, "a").banned()).isTrue();
    }

    @Test
    void unbanBehindLongPipelineOverridesEarlierBanOfOtherConnection() {
        writeBans(1, KEY, true);
        BanSender sender = createPipelinedSenders(0, 1).getFirst();
        writeBans(1, List.of("second"), true);
        script.runFor(Duration.ofSeconds(70));
        writeBans(1, List.of("third"), true);

        script.client.waitForCall(sendBans(0, false, sender)).getResult();
        assertThat(script.readNode(1, "a").banned()).isFalse();
    }

    @Test
    @ExpectedToFail("a new leader does not know which connection made a decision of an earlier term")
    void pipelinedUnbanOverridesPredecessorThatEarlierLeaderDecided() {
        int gatewayId = findServerWithoutLeadership();
        List<BanSender> senders = createPipelinedSenders(gatewayId, 2);
        script.client.waitForCall(sendBans(gatewayId, true, senders.getFirst()));
        script.getServer(script.getLeaderId(0)).crash();
        script.runFor(Duration.ofSeconds(3));

        assertThat(script.client
                        .waitForCall(sendBans(gatewayId, false, senders.getLast()))
                        .isSuccessful())
                .isTrue();
    }

    @Test
    void cancelledUnbanDoesNotUndoBanThatFollowsAtOnce() {
        int gatewayId = findServerWithoutLeadership();
        script.getServer(gatewayId).pause();
        BanSender sender = script.client.createBanSender(gatewayId);
        Call<BanResult> unban = script.client.writeBans(
                gatewayId, KEY, false, OptionalLong.empty(), "", sender, DEFAULT_TIMEOUT_MILLIS);
        sender.cancelRequest();
        writeBans(script.getLeaderId(0), KEY, true);

        script.getServer(gatewayId).resume();
        assertThat(script.client.waitForCall(unban).getErrorMessage()).contains("cancelled");
        assertThat(script.readNode(gatewayId, "a").banned()).isTrue();
    }

    @Test
    void cancelledUnbanDoesNotDelayNextBan() {
        int gatewayId = findServerWithoutLeadership();
        BanSender sender = script.client.createBanSender(gatewayId);
        sender.cancelRequest();
        assertThat(script.client.waitForCall(sendBans(gatewayId, false, sender)).getErrorMessage())
                .contains("cancelled");

        Call<BanResult> ban = sendBans(script.getLeaderId(0), KEY, true, OptionalLong.empty());
        script.runFor(Duration.ofMillis(100));

        assertThat(ban.isSuccessful()).isTrue();
    }

    /** The server sees what it would see if a client sent the unban after the ban, which must succeed. */
    @Test
    @ExpectedToFail("a request without basedOnVersion does not show how long a proxy or the network has held it")
    void unbanThatWasDelayedBeforeItsServerDoesNotUndoLaterBan() {
        script.cluster
                .getScheduler()
                .schedule(Duration.ofSeconds(2).toNanos(), () -> sendBans(0, KEY, false, OptionalLong.empty()));
        script.runFor(Duration.ofSeconds(1));
        writeBans(1, KEY, true);
        script.runFor(Duration.ofSeconds(3));
        assertThat(script.readNode(1, "a").banned()).isTrue();
    }

    /** The servers see what they would see of two concurrent clients, whose requests must both succeed. */
    @Test
    @ExpectedToFail("opposite requests without basedOnVersion count as concurrent within CONCURRENCY_WINDOW_MILLIS")
    void unbanThatWasAbandonedSilentlyWithinWindowDoesNotUndoLaterBan() {
        int gatewayId = findServerWithoutLeadership();
        script.getServer(gatewayId).pause();
        Call<BanResult> abandoned = sendBans(gatewayId, KEY, false, OptionalLong.empty());
        script.runFor(Duration.ofMillis(BanRequest.CONCURRENCY_WINDOW_MILLIS / 5));
        writeBans(script.getLeaderId(0), KEY, true);

        script.getServer(gatewayId).resume();
        script.client.waitForCall(abandoned);
        assertThat(script.readNode(gatewayId, "a").banned()).isTrue();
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
    void doesNotStarveOppositeRequests() {
        List<Call<BanResult>> calls = new ArrayList<>();
        for (int index = 0; index < 1000; index++) {
            calls.add(sendBans(index % SERVER_COUNT, KEY, index % 100 != 50, OptionalLong.empty()));
            script.runFor(Duration.ofMillis(1));
        }
        script.client.waitForAllCalls();
        calls.forEach(call -> assertThat(call.getResult().skippedKeys()).isEmpty());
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

    /** Returns a sender whose request may have preceded an acknowledged unban, as a server assumes after a pause. */
    private static BanSender createOvertakenSender(ScriptedCluster target, int serverId) {
        BanSender sender = target.client.createBanSender(serverId);
        target.runFor(AFTER_WINDOW.multipliedBy(2));
        target.client.retryCall(() -> target.client.writeBans(serverId, KEY, false, DEFAULT_TIMEOUT_MILLIS));
        return sender;
    }

    private static Call<BanResult> sendBan(ScriptedCluster target, int serverId, BanSender sender) {
        return target.client.writeBans(serverId, KEY, true, OptionalLong.empty(), "", sender, DEFAULT_TIMEOUT_MILLIS);
    }

    /** Returns the senders of requests that have waited on one connection for longer than the concurrency window. */
    private List<BanSender> createPipelinedSenders(int serverId, int requestCount) {
        List<BanSender> senders = Stream.generate(
                        () -> script.client.createBanSender(serverId, /* connectionId= */ serverId))
                .limit(requestCount)
                .toList();
        script.runFor(AFTER_WINDOW);
        return senders;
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

    private Call<BanResult> sendBans(int serverId, boolean banned, BanSender sender) {
        return script.client.writeBans(serverId, KEY, banned, OptionalLong.empty(), "", sender, DEFAULT_TIMEOUT_MILLIS);
    }

    /** Sends an unban. */
    private Call<BanResult> sendCopy(int serverId, List<String> keys, long basedOnVersion, String idempotencyKey) {
        return script.client.writeBans(
                serverId,
                keys,
                false,
                OptionalLong.of(basedOnVersion),
                idempotencyKey,
                script.client.createBanSender(serverId),
                DEFAULT_TIMEOUT_MILLIS);
    }

    private BanResult writeBans(int serverId, List<String> keys, boolean banned) {
        return script.client.retryCall(() -> sendBans(serverId, keys, banned, OptionalLong.empty()));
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
