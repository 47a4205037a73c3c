package io.stitchgraph.protocol.shard.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.RecordingReplica;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RecordingServer.Sent;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.message.BanGroupRequest;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.CallResponse.Status;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.RootCommand.Report;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.shard.label.DeltaFollower;
import io.stitchgraph.protocol.shard.label.DeltaFollowerTest;
import io.stitchgraph.protocol.shard.log.ShardEntry;
import io.stitchgraph.protocol.shard.log.ShardLog;
import io.stitchgraph.protocol.shard.stage.ShardStages;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardLeaderTest {
    private static final int GATEWAY_ID = 5;
    private static final long BAN_RESOLVED_VERSION = 5;
    private static final long TERM = RecordingReplica.TERM;

    private final RecordingServer server = new RecordingServer(0, 6, 100, 100);
    private final RecordingReplica raft = new RecordingReplica();
    private final ShardLog log = new ShardLog(
            server.context, 0, server.context.platform().dataDirectory().openDirectory("scratch"), _ -> {}, _ -> {});
    private ShardLeader leader;
    private long committedIndex;

    @BeforeEach
    void startLeader() {
        log.restoreCheckpoint(null, _ -> {});
        while (!log.isRestored()) {
            server.runForMillis(1);
        }
        DeltaFollower follower = DeltaFollowerTest.createFollower(server);
        server.runTask(() -> leader = createLeader(follower));
    }

    @Test
    void reportsAWriteOnlyAfterItsCommit() {
        appendWrite(7);
        assertThat(server.takeMessages(Report.class)).isEmpty();
        commitEntry();
        assertThat(takeReports()).extracting(Report::fromIndex, Report::toIndex).containsExactly(tuple(0L, 1L));
    }

    @Test
    void acknowledgesAWriteOnlyWithTheAssignmentOfItsOwnRange() {
        commitWrite(7);
        commitWrite(8);
        receiveAssignment(1, 2, TERM, 21);
        receiveAssignment(0, 1, TERM + 1, 30);
        receiveAssignment(0, 3, TERM, 31);
        assertThat(takeResponses()).isEmpty();
        receiveAssignment(0, 1, TERM, 20);
        assertThat(takeResponses()).containsExactly(createResponse(7, Status.OK, 20));
        receiveAssignment(1, 2, TERM, VersionAssignment.EXPIRED);
        assertThat(takeResponses()).containsExactly(createResponse(8, Status.RESOLVE_AGAIN, 0));
    }

    @Test
    void appendsARepeatedCallOnce() {
        appendWrite(7);
        commitEntry();
        appendWrite(7);
        assertThat(takeResponses()).containsExactly(createResponse(7, Status.IN_PROGRESS, 0));
        assertThat(raft.entries).isEmpty();
        receiveAssignment(0, 1, TERM, 20);
        assertThat(takeResponses()).containsExactly(createResponse(7, Status.OK, 20));
    }

    @Test
    void resendsAnUnansweredReport() {
        appendWrite(7);
        commitEntry();
        takeReports();
        server.runForMillis(60);
        assertThat(takeReports()).extracting(Report::fromIndex, Report::toIndex).containsExactly(tuple(0L, 1L));
        receiveAssignment(0, 1, TERM, 20);
        assertThat(takeResponses()).containsExactly(createResponse(7, Status.OK, 20));
    }

    @Test
    void logsAnAssignmentWithoutAFurtherWrite() {
        commitWrite(7);
        receiveAssignment(0, 1, TERM, 20);
        server.runForMillis(20);
        commitEntry();
        assertThat(log.getCutIndex()).isEqualTo(1);
    }

    @Test
    void appendsNothingInALaterTermAndRedirectsEveryPendingWrite() {
        commitWrite(7);
        raft.term++;
        raft.leaderId = 2;
        appendWrite(8);
        assertThat(raft.entries).isEmpty();
        server.runTask(leader::close);
        assertThat(takeResponses())
                .containsExactly(createResponse(7, Status.NOT_LEADER, 2), createResponse(8, Status.NOT_LEADER, 2));
    }

    @Test
    void decidesTheLatestAttemptOfABanWriteAfterADuplicateOfAnEarlierOne() {
        sendBanAttempt(9, 1, BanGroupRequest.NO_TICKET, "skipped", "kept");
        server.takeMessages(CallResponse.class);
        sendBanAttempt(9, 2, BanGroupRequest.NO_TICKET, "kept");
        long ticket = takeTicket();
        sendBanAttempt(9, 1, BanGroupRequest.NO_TICKET, "skipped", "kept");
        sendBanAttempt(9, 3, ticket, "kept");
        server.runForMillis(20);

        assertThat(getFirstBanWrite().keys()).containsExactly("kept".getBytes(UTF_8));
    }

    @Test
    void reportsResolvedVersionOfBanWriteThatChangesNothing() {
        sendBanAttempt(9, 1, BanGroupRequest.NO_TICKET, false, "key");
        sendBanAttempt(9, 2, takeTicket(), false, "key");
        server.runForMillis(20);
        commitEntry();

        assertThat(takeReports())
                .extracting(report -> report.changes().length(), Report::resolvedVersion)
                .containsExactly(tuple(0, BAN_RESOLVED_VERSION));
    }

    @Test
    void letsNoBanWriteOvertakeAnEarlierOneForTheSameState() {
        sendBanAttempt(8, 1, BanGroupRequest.NO_TICKET, "key");
        long firstTicket = takeTicket();
        sendBanAttempt(9, 2, BanGroupRequest.NO_TICKET, "key");
        sendBanAttempt(9, 3, takeTicket(), "key");
        server.runForMillis(20);
        assertThat(raft.entries).isEmpty();

        sendBanAttempt(8, 4, firstTicket, "key");
        server.runForMillis(20);
        assertThat(getFirstBanWrite().writeId()).isEqualTo(8);
    }

    @Test
    void answersAStageCallOnlyOnceTheCutIncludesItAndMakesNoVersionForIt() {
        var seal = new StageRequest.SealEdges(1, 0, LoadReceipts.EMPTY);
        server.runTask(
                () -> leader.getStages().handleCall(new Caller(server.context.messenger(), GATEWAY_ID, 7), seal));
        commitEntry();
        commitWrite(8);
        assertThat(takeResponses()).isEmpty();

        server.runForMillis(60);
        assertThat(takeReports())
                .extracting(Report::fromIndex, Report::toIndex, Report::resolvedVersion)
                .containsExactly(tuple(0L, 1L, Report.NO_VERSION), tuple(1L, 2L, WriteBatch.NO_LOOKUPS));
        receiveAssignment(0, 1, TERM, VersionAssignment.EXPIRED);
        assertThat(takeResponses()).containsExactly(createResponse(7, Status.OK, 1));
    }

    @Test
    void keepsOneStageEntryInFlightBesideChecksAndRefusesEdgesBeyondItsQueue() {
        server.context.view().setHasChecks(true);
        var append = new StageRequest.AppendEdges(1, 0, Bytes.wrap(new byte[128 << 10]));
        int queuedCount = (int) (server.context.getMaxQueueBytes() / 4 / (128 << 10));
        for (int callId = 0; callId < queuedCount + 2; callId++) {
            var caller = new Caller(server.context.messenger(), GATEWAY_ID, callId);
            server.runTask(() -> leader.getStages().handleCall(caller, append));
        }
        assertThat(takeResponses()).containsExactly(createResponse(queuedCount + 1, Status.OVERLOADED, 0));
        appendWrite(queuedCount + 2);

        assertThat(raft.entries)
                .extracting(bytes -> ShardEntry.decodeBytes(1, TERM, bytes).isStage())
                .containsExactly(true, false);
    }

    @Test
    void pipelinesOneFullStageEntryWithoutChecks() {
        int recordBytes = 128 << 10;
        int entryRecordCount = Math.ceilDiv(server.context.getStageEntryBytes(), recordBytes);
        var append = new StageRequest.AppendEdges(1, 0, Bytes.wrap(new byte[recordBytes]));
        for (int callId = 0; callId < 1 + 3 * entryRecordCount; callId++) {
            var caller = new Caller(server.context.messenger(), GATEWAY_ID, callId);
            server.runTask(() -> leader.getStages().handleCall(caller, append));
        }

        assertThat(raft.entries)
                .extracting(bytes ->
                        ShardEntry.decodeBytes(1, TERM, bytes).stageRecords().size())
                .containsExactly(1, entryRecordCount);
    }

    @Test
    void keepsEdgesThatWereSealedAfterTheRecoveryThatLostTheirDrop() {
        ShardStages stages = log.getStages();
        var seal = new StageRequest.SealEdges(1, 1000, LoadReceipts.EMPTY);
        stages.applyRecord(seal);
        stages.applyRecord(new StageRequest.SealEdges(1, 0, LoadReceipts.EMPTY));
        stages.applyRecord(new StageRequest.DropEdges(1, 999));
        assertThat(stages.isComplete(seal)).isTrue();

        stages.applyRecord(new StageRequest.DropEdges(1, 1001));
        stages.applyRecord(seal);
        assertThat(stages.isComplete(seal)).isFalse();
    }

    private long takeTicket() {
        Bytes refusal =
                server.takeMessages(CallResponse.class).getLast().message().payload();
        return BanGroupRequest.Refusal.decode(refusal).ticket();
    }

    private WriteBatch.BanWrite getFirstBanWrite() {
        return ShardEntry.decodeBytes(1, TERM, raft.entries.getFirst())
                .batches()
                .getFirst()
                .banWrite();
    }

    private void sendBanAttempt(long writeId, long callId, long ticket, String... keys) {
        sendBanAttempt(writeId, callId, ticket, true, keys);
    }

    private void sendBanAttempt(long writeId, long callId, long ticket, boolean banned, String... keys) {
        List<BanGroupRequest.Target> targets = Stream.of(keys)
                .map(key -> new BanGroupRequest.Target(key.getBytes(UTF_8), new byte[] {1}))
                .toList();
        var attempt = new BanGroupRequest(
                writeId,
                BanGroupRequest.NO_REQUEST_HASH,
                0,
                BAN_RESOLVED_VERSION,
                /* removalVersion= */ 0,
                banned,
                OptionalLong.of(0),
                BanNote.NONE,
                /* clearsNote= */ false,
                ticket,
                targets);
        server.runTask(() -> leader.handleBans(new Caller(server.context.messenger(), GATEWAY_ID, callId), attempt));
    }

    private ShardLeader createLeader(DeltaFollower follower) {
        return new ShardLeader(
                server.context,
                0,
                raft.replica,
                log,
                follower,
                new RootLink(server.context, _ -> {}, () -> {}),
                (_, _, _, _) -> {},
                () -> 0);
    }

    private void appendWrite(long callId) {
        var edges = new ByteWriter();
        new Edge(new byte[] {(byte) callId}, new byte[] {'a'}, new byte[] {'t'}).encode(edges);
        var batch = new WriteBatch(WriteBatch.NO_LOOKUPS, Bytes.EMPTY, Bytes.wrap(edges), null);
        server.runTask(() -> leader.handleAppend(
                new Caller(server.context.messenger(), GATEWAY_ID, callId), new GroupRequest.Append(batch)));
    }

    private void commitWrite(long callId) {
        appendWrite(callId);
        commitEntry();
    }

    private void commitEntry() {
        ShardEntry entry = ShardEntry.decodeBytes(++committedIndex, TERM, raft.entries.removeFirst());
        server.runTask(() -> {
            log.applyEntry(entry);
            leader.handleCommitted(entry);
        });
    }

    private void receiveAssignment(long fromIndex, long toIndex, long term, long version) {
        var assignments = List.of(new VersionAssignment(fromIndex, toIndex, term, version));
        server.runTask(() -> leader.handleAssignments(new ShardUpdate(0, 0, version, toIndex, List.of(), assignments)));
    }

    private List<Report> takeReports() {
        return server.takeMessages(Report.class).stream().map(Sent::message).toList();
    }

    private List<Response> takeResponses() {
        return server.takeMessages(CallResponse.class).stream()
                .map(sent -> new Response(
                        sent.receiverId(),
                        sent.message().callId(),
                        sent.message().status(),
                        sent.message().value()))
                .toList();
    }

    private static Response createResponse(long callId, Status status, long value) {
        return new Response(GATEWAY_ID, callId, status, value);
    }

    private record Response(int receiverId, long callId, Status status, long value) {}
}
