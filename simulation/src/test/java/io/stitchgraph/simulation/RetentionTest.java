package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.TIMEOUT;
import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.oracle.ListingKind;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.RemovalRequest;
import io.stitchgraph.protocol.message.Shipment;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.operation.OperationRecord;
import io.stitchgraph.protocol.operation.OperationStatus;
import io.stitchgraph.protocol.operation.Setting;
import io.stitchgraph.protocol.operation.Settings;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedDisk;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts the cases in which retention could lose an answer, a replica or the erasure of a key. Each ends with the oracle. */
class RetentionTest {
    private static final String ERASED_KEY = "account:4711081542";

    private final ScriptedRemovals removals =
            new ScriptedRemovals(1, 3, 3, ScriptedRemovals.Planner.LOCAL.windowEntryCount);
    private final ScriptedCluster script = removals.script;
    private final RecordingClient client = removals.client;
    private int retentionCount;

    @Test
    void refusesEarlierVersionsAndKeepsTheOthers() {
        long early = removals.writeEdges(createStar("hub:", 30));
        long oldest = removals.writeEdges(createStar("other:", 30));
        removals.writeEdges(List.of(createEdge("hub:", "other:")));
        runRetention(oldest);
        for (int serverId : script.cluster.getServerIds()) {
            assertThat(script.cluster.findStatus(serverId).orElseThrow().oldestVersion())
                    .isEqualTo(oldest);
            assertThat(readPinned(serverId, "hub:", early).getErrorCode()).isEqualTo(ErrorCode.VERSION_EXPIRED);
            assertThat(readPinned(serverId, "hub:", oldest)
                            .getResult()
                            .nodes()
                            .getFirst()
                            .size())
                    .isEqualTo(31);
        }
        restartAndAudit();
    }

    @Test
    void repairsHistoryGapThatContainsTheBaseVersion() {
        removals.writeEdges(createStar("hub:", 30));
        long oldest = removals.writeEdges(createStar("other:", 30));
        removals.writeEdges(createStar("later:", 30));
        script.runFor(Duration.ofSeconds(2));
        Retainer retainer = startRetention(oldest);
        script.cluster.waitUntil(
                () -> "a shard has committed its base",
                TIMEOUT,
                () -> IntStream.range(0, 3)
                        .anyMatch(shardId -> new DiskEditor(script.getServer(0).getDisk())
                                        .listPaths("history/" + shardId + "/base-.*")
                                        .size()
                                == 1));
        script.getServer(2).pause();
        script.runFor(Duration.ofSeconds(10));
        var disk = new DiskEditor(script.getServer(2).getDisk());
        List<String> paths = disk.listPaths("history/.*/deltas");
        assertThat(paths).isNotEmpty();
        for (String path : paths) {
            disk.writeFile(path, new byte[disk.readFile(path).length]);
        }
        script.getServer(2).resume();
        waitForEnd(retainer);
        restartAndAudit();
    }

    /** Release 0.6.0 created the suffix's former name again, and appended to that file at the history's positions. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void opensHistoryThatRelease060HasSplitOverTwoFiles(boolean hasLaterBlocks) {
        runRetention(removals.writeEdges(createStar("hub:", 30)));
        removals.writeEdges(createStar("before:", 30));
        script.runFor(Duration.ofSeconds(2));
        List<Map<String, Long>> splitPositions = script.cluster.getServerIds().stream()
                .map(serverId -> script.getServer(serverId).getDisk().getFileSizes())
                .toList();
        if (hasLaterBlocks) {
            removals.writeEdges(createStar("after:", 30));
            script.runFor(Duration.ofSeconds(2));
        }
        for (int serverId : script.cluster.getServerIds()) {
            script.getServer(serverId).crash();
            var disk = new DiskEditor(script.getServer(serverId).getDisk());
            List<String> markerPaths = disk.listPaths("history/.*/base-.*");
            assertThat(markerPaths).hasSize(3);
            for (String markerPath : markerPaths) {
                String path = markerPath.replaceFirst("base-.*", "deltas");
                int position = Math.toIntExact(splitPositions.get(serverId).get(path));
                byte[] content = disk.readFile(path);
                disk.writeFile(path, Arrays.copyOf(content, position));
                Arrays.fill(content, 0, position, (byte) 0);
                disk.writeFile(
                        markerPath.replaceFirst("base-([0-9]+)-.*", "deltas-$1"),
                        hasLaterBlocks ? content : new byte[0]);
                disk.writeFile(markerPath + ".bak", new byte[0]);
            }
        }
        restartServers();
        restartAndAudit();
    }

    @Test
    void keepsEveryBlockThatIsUnreadableOnAllReplicasDuringItsCopy() {
        long oldest = removals.writeEdges(createStar("hub:", 30));
        for (int index = 0; index < 40; index++) {
            removals.writeEdges(createStar("later:" + "k".repeat(200) + index + ":", 30));
        }
        script.runFor(Duration.ofSeconds(2));
        script.cluster.getServerIds().forEach(this::injectReadError);
        runRetention(oldest);
        restartServers();
        restartAndAudit();
    }

    /** The first read of shard 0's history beside its copy makes one block unreadable for 3 s. */
    private void injectReadError(int serverId) {
        SimulatedDisk disk = script.getServer(serverId).getDisk();
        disk.blockReads(path -> {
            if (path.equals("history/0/deltas")
                    && !new DiskEditor(disk).listPaths(path + "-.*").isEmpty()) {
                disk.blockReads(_ -> false);
                disk.markBlockUnreadable(path, disk.getFileSizes().get(path) / 3);
                script.cluster.getScheduler().schedule(Duration.ofSeconds(3).toNanos(), disk::clearUnreadableBlocks);
            }
            return false;
        });
    }

    @Test
    void refusesAFutureVersionAndRepeatsAnEarlierOne() {
        long version = removals.writeEdges(createStar("hub:", 3));
        assertThat(removals.<OperationStatus>callOperations((operations, callback) ->
                                operations.startRetention("future", version + 100, DEFAULT_TIMEOUT_MILLIS, callback))
                        .getErrorCode())
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
        runRetention(version);
        runRetention(version - 1);
        assertThat(script.cluster.getStatuses()).allMatch(status -> status.oldestVersion() == version);
        restartAndAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesNoTraceOfAnErasedKey(boolean isServerDown) {
        List<TextEdge> edges = IntStream.range(0, 400)
                .mapToObj(index ->
                        createEdge("account:" + (4711081000L + index), index % 2 == 0 ? ERASED_KEY : "card:" + index))
                .toList();
        removals.loadEdges(edges.subList(0, 200));
        edges.subList(200, 400)
                .forEach(edge -> removals.writeEdges(List.of(edge, createEdge(ERASED_KEY, edge.source()))));
        removals.writeBan(ERASED_KEY, true);
        script.runFor(Duration.ofSeconds(30));
        assertThat(String.join(" ", KeyFinder.findPaths(script.getServer(2).getDisk(), ERASED_KEY)))
                .contains("raft/log-", "/deltas", "/shared-labels-", "/edges/shared-", "/bans/shared-");

        if (isServerDown) {
            script.getServer(2).losePower();
            // The others archive these entries for it.
            IntStream.range(0, 200)
                    .forEach(index -> removals.writeEdges(List.of(createEdge(ERASED_KEY, "device:" + index))));
        }
        Retainer retainer = startRetention(removeNodes(ERASED_KEY));
        if (isServerDown) {
            script.runFor(Duration.ofSeconds(20));
            assertThat(retainer.findStatus().progress().phase()).isEqualTo("waiting for server 2");
            removeNodes("card:1");
            script.cluster.startServer(2);
        }
        waitForEnd(retainer);
        for (int serverId : script.cluster.getServerIds()) {
            // Only what is durable counts.
            script.getServer(serverId).losePower();
            assertThat(KeyFinder.findPaths(script.getServer(serverId).getDisk(), ERASED_KEY))
                    .as("server %d", serverId)
                    .allMatch(path -> path.startsWith("scratch/"));
        }
        script.recoverAndAudit();
    }

    @Test
    void deletesTheScratchFilesOfAnErasedKeyWithoutARestart() {
        removals.loadEdges(createStar(ERASED_KEY, 300));
        removals.writeBan(ERASED_KEY, true);
        script.runFor(Duration.ofSeconds(30));
        Remover remover = removals.startRemoval(
                Selection.selectNodes(List.of(ERASED_KEY), /* blocks= */ true), /* removesIsolatedNodes= */ true);
        runRetention(removals.waitForResult(remover).version());
        for (int serverId : script.cluster.getServerIds()) {
            assertThat(KeyFinder.findPaths(script.getServer(serverId).getDisk(), ERASED_KEY))
                    .isEmpty();
        }
        restartAndAudit();
    }

    @ParameterizedTest
    @EnumSource(names = {"MEMBERS", "BANNED_MEMBERS", "EDGES"})
    void continuesACursorAcrossTheNewIndex(ListingKind kind) {
        removals.writeEdges(createStar("hub:", 300));
        removals.writeEdges(createStar("other:", 40));
        long early = removals.writeEdges(List.of(createEdge("other:", "hub:")));
        IntStream.range(0, 30).forEach(leaf -> removals.writeBan("hub:" + (299 - 7 * leaf), true));
        long version = removeNodes(
                IntStream.range(0, 100).mapToObj(leaf -> "hub:" + 3 * leaf).toArray(String[]::new));
        List<String> expected = new ArrayList<>();
        listItems(
                kind,
                new ListingStart.Node(
                        Keys.encodeKey("hub:"), kind == ListingKind.BANNED_MEMBERS, new ReadMode.Pinned(version)),
                1000,
                expected);
        List<String> actual = new ArrayList<>();
        String cursor = listItems(
                kind,
                new ListingStart.Node(
                        Keys.encodeKey("hub:"), kind == ListingKind.BANNED_MEMBERS, new ReadMode.Pinned(version)),
                4,
                actual);
        String earlyCursor = listItems(
                kind,
                new ListingStart.Node(Keys.encodeKey("hub:"), false, new ReadMode.Pinned(early)),
                4,
                new ArrayList<>());

        runRetention(version);
        while (cursor != null) {
            cursor = listItems(kind, new ListingStart.Cursor(cursor), 4, actual);
        }
        assertThat(actual).hasSizeGreaterThan(10).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(sendListing(kind, new ListingStart.Cursor(earlyCursor), 4).getErrorCode())
                .isEqualTo(ErrorCode.VERSION_EXPIRED);
        restartAndAudit();
    }

    @Test
    void mergesAComponentWhoseMembersHaveAllLeftAShard() {
        List<String> keys = IntStream.range(0, 3)
                .mapToObj(shardId -> script.findKey("member", shardId))
                .toList();
        String rest = script.findKey("rest", 2);
        removals.writeEdges(List.of(
                createEdge(keys.get(0), keys.get(1)),
                createEdge(keys.get(1), keys.get(2)),
                createEdge(keys.get(2), rest)));
        runRetention(removeNodes(keys.get(0), keys.get(1)));
        removals.writeEdges(createStar("hub:", 5));
        removals.writeEdges(List.of(createEdge(rest, "hub:")));
        assertThat(script.readNode(0, rest).size()).isEqualTo(8);
        restartAndAudit();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesBackAServerWithAnOlderOrEmptyDisk(boolean isEmpty) {
        removals.writeEdges(createStar("hub:", 40));
        script.runFor(Duration.ofSeconds(2));
        SimulatedDisk.Snapshot olderDisk = script.getServer(1).getDisk().takeSnapshot();
        removals.loadEdges(createStar("loaded:", 200));
        runRetention(removeNodes("hub:"));
        removals.writeEdges(createStar("later:", 20));
        script.getServer(1).losePower();
        if (isEmpty) {
            script.getServer(1).getDisk().wipe();
        } else {
            script.getServer(1).getDisk().restoreSnapshot(olderDisk);
        }
        script.recoverAndAudit();
        assertThat(new DiskEditor(script.getServer(1).getDisk()).listPaths("history/.*/base-.*"))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"base-.*", "shared-labels-.*", "deltas"})
    void takesTheBaseFromItsLogAfterALostFile(String name) {
        removals.writeEdges(createStar("hub:", 40));
        runRetention(removeNodes("hub:1"));
        removals.writeEdges(createStar("later:", 20));
        script.getServer(1).losePower();
        var editor = new DiskEditor(script.getServer(1).getDisk());
        List<String> paths = editor.listPaths("history/.*/" + name);
        assertThat(paths).isNotEmpty();
        paths.forEach(editor::deleteFile);
        script.recoverAndAudit();
    }

    /** The power fails after a growing number of file operations, until one retention completes without that. */
    @Test
    void survivesAPowerLossAtEachStep() {
        int lossCount = 0;
        boolean hasLostPower = true;
        for (int operationCount = 1; hasLostPower; operationCount += 11) {
            removals.writeEdges(createStar("hub" + operationCount + ":", 10));
            Retainer retainer = startRetention(removeNodes("hub" + operationCount + ":"));
            SimulatedServer server = script.getServer(lossCount % 3);
            server.losePowerAfterOperations(operationCount);
            script.cluster.waitUntil(
                    "the power has failed, or " + retainer, TIMEOUT, () -> !server.isRunning() || retainer.isDone());
            hasLostPower = !server.isRunning();
            lossCount++;
            server.losePower();
            script.cluster.startServer(server.getServerId());
            waitForEnd(retainer);
            script.cluster.waitUntilReady();
        }
        assertThat(lossCount).isGreaterThan(10);
        restartAndAudit();
    }

    @Test
    void loadsBeforeAndAfterAndRefusesToUndoAnExpiredLoad() {
        BulkLoader first = removals.loadEdges(createStar("first:", 100));
        BulkLoader second = removals.loadEdges(createStar("second:", 100));
        // This version is inside the stage of the second load.
        runRetention(second.getVersion() - 1);
        removals.loadEdges(List.of(createEdge("first:", "third:")));
        assertThat(removals.<OperationStatus>callOperations((operations, callback) -> operations.startRemoval(
                                "undo",
                                new RemovalRequest(new RemovalRequest.Load(first.getId()), false, false),
                                DEFAULT_TIMEOUT_MILLIS,
                                callback))
                        .getErrorCode())
                .isEqualTo(ErrorCode.VERSION_EXPIRED);
        runRetention(removals.waitForResult(removals.startRemoval(Selection.selectLoad(second)))
                .version());
        BulkLoader last = removals.loadEdges(createStar("second:", 10));
        assertThat(removals.runAudit(last.getVersion())).containsEntry("edgeCount", 111L);
        restartAndAudit();
    }

    @Test
    void removesARangeAndALoadWhoseVersionsAreDeleted() {
        long rangeVersion = removals.writeEdges(createStar("range:", 10));
        BulkLoader load = removals.loadEdges(createStar("loaded:", 20));
        removals.writeEdges(createStar("range:", 12));
        long version = removals.writeEdges(createStar("loaded:", 5));
        removals.dropCalls(call -> call instanceof StageRequest.AppendRules);
        removals.startRemoval(Selection.selectNodes(List.of("range:0"), /* blocks= */ false));
        removals.waitForDrop();
        Retainer retainer = startRetention(version);
        // It is accepted before the retention starts, and runs after that.
        Remover undo = removals.startRemoval(Selection.selectLoad(load));
        removals.stopDropping();

        assertThat(removals.waitForResult(undo).counts()).containsEntry("removedEdgeCount", 15L);
        waitForEnd(retainer);
        runRetention(removals.waitForResult(undo).version());
        Remover range = removals.startRemoval(Selection.selectVersions(rangeVersion, rangeVersion));
        assertThat(removals.waitForResult(range).counts()).containsEntry("removedEdgeCount", 9L);
        runRetention(removals.waitForResult(range).version());
        assertThat(removals.runAudit(removals.waitForResult(range).version())).containsEntry("edgeCount", 7L);
    }

    @Test
    void exportsTheBanChangesFromBeforeTheOldestVersion() {
        removals.writeBan("lifted:", true);
        removals.writeBan("lifted:", false);
        removals.writeBan("kept:", true);
        removals.writeBan("removed:", true);
        runRetention(removeNodes("removed:"));
        var export = new ChunkedExport(client, 0, null, ReadMode.FRESH);
        export.waitForLastCall();
        assertThat(export.getAnswer().bans())
                .extracting(ban -> ban.key() + ban.banned())
                .containsExactlyInAnyOrder("lifted:true", "lifted:false", "kept:true");
        restartAndAudit();
    }

    /** Only the removal, which the base omits, shows that the stored ban request has ended. */
    @Test
    void bansANodeAgainThatWasRemovedWithItsBan() {
        removals.writeBan("account:1", true);
        removals.waitForResult(removals.startRemoval(Selection.selectNodes(List.of("account:1"), /* blocks= */ false)));
        runRetention(removals.writeEdges(List.of(createEdge("account:1", "card:1"))));
        removals.writeBan("account:1", true);
        assertThat(script.readNode(0, "card:1").bannedCount()).isEqualTo(1);
        restartAndAudit();
    }

    /** The table of fingerprints still has the edge, and the rule that removed it is gone. */
    @Test
    void storesARemovedEdgeAgainAfterItsRuleIsDropped() {
        List<TextEdge> edges = createStar("hub:", 20);
        removals.writeEdges(edges);
        removals.writeEdges(edges);
        runRetention(removals.waitForResult(removals.startRemoval(Selection.selectEdges(edges)))
                .version());
        assertThat(removals.runAudit(removals.writeEdges(edges))).containsEntry("edgeCount", 20L);
        restartAndAudit();
    }

    /** Its totals are only in the deltas of another shard, from before the oldest version. */
    @Test
    void keepsTheTotalsOfAHeavyComponent() {
        IntStream.range(0, 30).forEach(leaf -> removals.writeEdges(List.of(createEdge("leaf:" + leaf, "hub:"))));
        removals.writeEdges(createStar("small:", 2));
        long version = removeNodes("small:0");
        runRetention(version);
        restartServers();
        assertThat(client.retryCall(() -> readPinned(0, "hub:", version))
                        .nodes()
                        .getFirst()
                        .size())
                .isEqualTo(31);
        assertThat(script.getCounter("summary_searches")).isPositive();
        script.recoverAndAudit();
    }

    @Test
    void waitsForARunningOperationAndCannotBeCancelledOnceItHasStarted() {
        long version = removals.writeEdges(createStar("hub:", 10));
        removals.dropCalls(call -> call instanceof StageRequest.AppendRules);
        Remover remover = removals.startRemoval(Selection.selectNodes(List.of("hub:"), /* blocks= */ false));
        Retainer retainer = startRetention(version);
        script.runFor(Duration.ofSeconds(3));
        assertThat(readPinned(0, "hub:", version - 1).isSuccessful()).isTrue();
        assertThat(retainer.findStatus().progress().phase()).isEqualTo("waiting for other operations");

        script.getServer(2).crash();
        removals.stopDropping();
        removals.waitForResult(remover);
        script.runFor(Duration.ofSeconds(3));
        assertThat(readPinned(0, "hub:", version - 1).getErrorCode()).isEqualTo(ErrorCode.VERSION_EXPIRED);
        String id = retainer.findStatus().record().formatPublicId();
        assertThat(removals.<Optional<OperationStatus>>callOperations((operations, callback) ->
                                operations.cancelOperation(id, "cancelled", DEFAULT_TIMEOUT_MILLIS, callback))
                        .getResult()
                        .orElseThrow()
                        .record()
                        .state())
                .isEqualTo(OperationRecord.State.RUNNING);
        script.cluster.startServer(2);
        waitForEnd(retainer);
        restartAndAudit();
    }

    @Test
    void waitsForAnEdgeInAnOutbox() {
        removals.dropCalls(call -> call instanceof Shipment);
        Retainer retainer = startRetention(removals.writeEdges(createStar("hub:", 20)));
        script.runFor(Duration.ofSeconds(10));
        assertThat(retainer.isDone()).isFalse();
        removals.stopDropping();
        waitForEnd(retainer);
        restartAndAudit();
    }

    @Test
    void keepsHistoryDaysAndRestsOnAnIdleCluster() {
        long early = removals.writeEdges(createStar("hub:", 10));
        script.runFor(Duration.ofSeconds(20));
        long last = removals.writeEdges(createStar("other:", 10));
        client.getVersions().recordRetentionRequest(last + 2);
        removals.<Settings>callOperations((operations, callback) -> operations.changeSettings(
                        Map.of(Setting.HISTORY_DAYS, OptionalDouble.of(30.0 / 86_400)),
                        DEFAULT_TIMEOUT_MILLIS,
                        callback))
                .getResult();
        script.runFor(Duration.ofSeconds(25));
        assertThat(script.cluster.getStatuses().getFirst().oldestVersion()).isEqualTo(early);
        script.runFor(Duration.ofSeconds(15));
        assertThat(script.cluster.getStatuses().getFirst().oldestVersion()).isEqualTo(last);
        script.runFor(Duration.ofMinutes(2));
        long version = script.cluster.getStatuses().getFirst().version();
        script.runFor(Duration.ofMinutes(2));
        assertThat(script.cluster.getStatuses().getFirst().version()).isEqualTo(version);
    }

    @Test
    void repeatsACancelledRetentionOfHistoryDaysOnAnIdleCluster() {
        long version = removals.writeEdges(createStar("hub:", 10));
        client.getVersions().recordRetentionRequest(version + 2);
        // The retention waits for this removal. Neither makes a version before its cancellation.
        removals.dropCalls(call -> call instanceof StageRequest.Reserve);
        removals.startRemoval(Selection.selectNodes(List.of("hub:"), /* blocks= */ false));
        removals.<Settings>callOperations((operations, callback) -> operations.changeSettings(
                        Map.of(Setting.HISTORY_DAYS, OptionalDouble.of(5.0 / 86_400)),
                        DEFAULT_TIMEOUT_MILLIS,
                        callback))
                .getResult();
        script.runFor(Duration.ofSeconds(7));
        List<OperationRecord> records = listOperations();
        assertThat(records).hasSize(2).noneMatch(OperationRecord::isEnded);

        for (OperationRecord record : records.stream()
                .sorted(Comparator.comparingLong(OperationRecord::id).reversed())
                .toList()) {
            removals.<Optional<OperationStatus>>callOperations((operations, callback) -> operations.cancelOperation(
                            record.formatPublicId(), "cancelled", DEFAULT_TIMEOUT_MILLIS, callback))
                    .getResult();
        }
        assertThat(listOperations())
                .filteredOn(record -> record.state() == OperationRecord.State.FAILED)
                .hasSize(2);
        script.runFor(Duration.ofSeconds(30));

        assertThat(script.cluster.getStatuses()).allMatch(status -> status.oldestVersion() == version);
    }

    @Test
    void freesTheMemoryOfRemovedNodes() {
        removals.loadEdges(createStar("hub:", 20_000));
        long loadedBytes = sumLabelBytes();
        Remover remover = removals.startRemoval(
                Selection.selectNodes(List.of("hub:"), /* blocks= */ false), /* removesIsolatedNodes= */ true);
        runRetention(removals.waitForResult(remover).version());
        assertThat(sumLabelBytes()).isLessThan(loadedBytes / 20);
    }

    /** All replicas rebuild at once, and again after a restart, so exceeding the memory would end the shard. */
    @Test
    void waitsForTheMemoryOfASecondIndex() {
        long version =
                removals.loadEdges(createStar("hub:" + "x".repeat(200), 10_000)).getVersion();
        limitFreeMemory(sumLabelBytes() / 5);

        Retainer retainer = startRetention(version);
        script.runFor(Duration.ofSeconds(10));
        assertThat(retainer.findStatus().progress().phase()).contains("out of memory for a second label index");
        restartServers();
        script.runFor(Duration.ofSeconds(10));
        assertThat(retainer.isDone()).isFalse();
        removals.writeEdges(createStar("later:", 3));
        assertThat(script.readNode(0, "later:").size()).isEqualTo(4);

        limitFreeMemory(sumLabelBytes());
        waitForEnd(retainer);
        script.recoverAndAudit();
    }

    @Test
    void freesAFullServerIfTheNewIndexIsSmall() {
        String hub = "hub:" + "x".repeat(200);
        removals.loadEdges(createStar(hub, 10_000));
        Remover remover = removals.startRemoval(
                Selection.selectNodes(List.of(hub), /* blocks= */ false), /* removesIsolatedNodes= */ true);
        long version = removals.waitForResult(remover).version();
        long fullBytes = sumLabelBytes();
        limitFreeMemory(fullBytes / 10);

        runRetention(version);

        assertThat(sumLabelBytes()).isLessThan(fullBytes / 10);
    }

    private List<OperationRecord> listOperations() {
        return removals
                .<List<OperationStatus>>callOperations(
                        (operations, callback) -> operations.listOperations(DEFAULT_TIMEOUT_MILLIS, callback))
                .getResult()
                .stream()
                .map(OperationStatus::record)
                .toList();
    }

    /** A base is written on all replicas at once, so it could fill their disks and stop the shard. */
    @Test
    void waitsForTheDiskSpaceOfTheBases() {
        long version = removals.loadEdges(createStar("hub:", 10_000)).getVersion();
        limitFreeDisk(sumLabelBytes() / 10);

        Retainer retainer = startRetention(version);
        script.runFor(Duration.ofSeconds(10));

        assertThat(retainer.isDone()).isFalse();
        assertThat(retainer.findStatus().progress().phase()).contains("server 0 is out of disk space");
        assertThat(new DiskEditor(script.getServer(0).getDisk()).listPaths("history/.*/base-.*"))
                .isEmpty();

        // Edges are still refused, which a retention must be able to end.
        limitFreeDisk(sumLabelBytes());
        waitForEnd(retainer);
        script.recoverAndAudit();
    }

    @Test
    void waitsForTheLargerBasesOfLongKeys() {
        long version =
                removals.loadEdges(createStar("hub:" + "k".repeat(230), 20_000)).getVersion();
        limitFreeDisk(sumLabelBytes() * 6 / 10);

        Retainer retainer = startRetention(version);
        script.runFor(Duration.ofSeconds(10));

        assertThat(retainer.isDone()).isFalse();
        assertThat(retainer.findStatus().progress().phase()).contains("out of disk space for the labels");
    }

    @Test
    void freesAFullDiskIfFewNodesRemain() {
        removals.loadEdges(createStar("hub:", 10_000));
        Remover remover = removals.startRemoval(
                Selection.selectNodes(List.of("hub:"), /* blocks= */ false), /* removesIsolatedNodes= */ true);
        long version = removals.waitForResult(remover).version();
        limitFreeDisk(sumLabelBytes() / 10);

        runRetention(version);

        assertThat(new DiskEditor(script.getServer(0).getDisk()).listPaths("history/.*/base-.*"))
                .hasSize(3);
    }

    /** usableBytes is the space above the quarter of the margin at which a server refuses large bans. */
    private void limitFreeDisk(long usableBytes) {
        script.cluster
                .getServerIds()
                .forEach(id -> script.getServer(id).getDisk().setFreeBytes((256 << 20) + usableBytes));
        script.runFor(Duration.ofSeconds(2));
    }

    private void limitFreeMemory(long freeBytes) {
        script.runFor(Duration.ofSeconds(10));
        long maxBytes = freeBytes
                + sumLabelBytes()
                + IntStream.range(0, 3)
                        .mapToLong(shardId -> script.getReplica(0, shardId).getEdgeIndexBytes())
                        .sum();
        script.cluster
                .getServerIds()
                .forEach(id -> script.getServer(id).getMemory().setMaxIndexBytes(maxBytes));
        script.runFor(Duration.ofSeconds(2));
    }

    private long sumLabelBytes() {
        return IntStream.range(0, 3)
                .mapToLong(
                        shardId -> script.getReplica(0, shardId).getLabelUsage().memoryBytes())
                .sum();
    }

    private long removeNodes(String... keys) {
        return removals.waitForResult(removals.startRemoval(Selection.selectNodes(List.of(keys), /* blocks= */ true)))
                .version();
    }

    private Retainer startRetention(long oldestVersion) {
        var retainer = new Retainer(
                script.cluster,
                client,
                new SplittableRandom(retentionCount),
                "retention" + retentionCount++,
                oldestVersion,
                () -> true);
        script.cluster.waitUntil(() -> retainer + " is accepted", TIMEOUT, () -> retainer.findStatus() != null);
        return retainer;
    }

    private void waitForEnd(Retainer retainer) {
        script.cluster.waitUntil(() -> retainer + " is done", TIMEOUT, retainer::isDone);
    }

    private void runRetention(long oldestVersion) {
        waitForEnd(startRetention(oldestVersion));
    }

    private void restartServers() {
        script.cluster
                .getServerIds()
                .forEach(serverId -> script.getServer(serverId).crash());
        script.cluster.getServerIds().forEach(script.cluster::startServer);
        script.cluster.waitUntilReady();
    }

    /** Checks the indexes that the retention has built, and then those that a start loads. */
    private void restartAndAudit() {
        script.recoverAndAudit();
        restartServers();
        script.recoverAndAudit();
    }

    private Call<Components> readPinned(int serverId, String key, long version) {
        return client.waitForCall(
                client.readComponents(serverId, List.of(key), new ReadMode.Pinned(version), DEFAULT_TIMEOUT_MILLIS));
    }

    /** Adds the items of one page, and returns its nextCursor. */
    private String listItems(ListingKind kind, ListingStart start, int limit, List<String> items) {
        Page<?> page = sendListing(kind, start, limit).getResult();
        page.items()
                .forEach(item -> items.add(
                        item instanceof VersionedEdge edge
                                ? History.StoredEdge.decodeEdge(edge).toString()
                                : Keys.decodeKey((byte[]) item)));
        return page.nextCursor();
    }

    private Call<? extends Page<?>> sendListing(ListingKind kind, ListingStart start, int limit) {
        return kind == ListingKind.EDGES
                ? client.waitForCall(client.<Page<VersionedEdge>>sendCall(
                        "listEdges",
                        0,
                        DEFAULT_TIMEOUT_MILLIS,
                        (service, callback) -> service.listEdges(start, limit, DEFAULT_TIMEOUT_MILLIS, callback)))
                : client.waitForCall(client.<Page<byte[]>>sendCall(
                        "listMembers",
                        0,
                        DEFAULT_TIMEOUT_MILLIS,
                        (service, callback) -> service.listMembers(start, limit, DEFAULT_TIMEOUT_MILLIS, callback)));
    }
}
