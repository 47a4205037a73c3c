package io.stitchgraph.protocol.root.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.cluster.Publisher;
import io.stitchgraph.protocol.cluster.RecordingReplica;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RecordingServer.Sent;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.CallResponse.Status;
import io.stitchgraph.protocol.message.Caller;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.RootCommand.Report;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.root.state.RootState;
import io.stitchgraph.protocol.root.state.RootStorage;
import io.stitchgraph.protocol.root.state.StitchWorkers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RootLeaderTest {
    private static final int SHARD_LEADER_ID = 4;
    private static final int GATEWAY_ID = 5;

    private final RecordingServer server = new RecordingServer(0, 6, 100, 100);
    private final RecordingReplica raft = new RecordingReplica();
    private RootState state;
    private RootLeader leader;

    /** GATEWAY_ID subscribes to shard 1, and the leader's first entry is applied. */
    @BeforeEach
    void startLeader() {
        ServerContext context = server.context;
        new RootStorage(
                        context,
                        context.view().getPlacement(),
                        context.platform().dataDirectory().openDirectory("scratch"))
                .restoreState(
                        null,
                        (stored, _) -> state = new RootState(
                                context,
                                stored,
                                new StitchWorkers(context.platform().loop()),
                                () -> {}));
        while (state == null) {
            server.runForMillis(1);
        }
        var publisher = new Publisher(context);
        server.runTask(() -> {
            publisher.addSubscriber(GATEWAY_ID, new StreamMessage.Subscribe(true, List.of(1), 0, 0, 0), true);
            leader = new RootLeader(context, raft.replica, state, publisher);
        });
        applyEntry();
        server.takeMessages(CallResponse.class);
    }

    @Test
    void publishesAnAssignmentOnlyAfterItsCommit() {
        receiveReport(1, 0, 3);
        assertThat(server.takeMessages(StreamMessage.VersionUpdate.class)).isEmpty();
        applyEntry();
        List<Sent<Object>> sent = server.takeMessages(Object.class);
        assertThat(sent).extracting(Sent::receiverId).containsExactly(GATEWAY_ID);
        assertThat(((StreamMessage.VersionUpdate) sent.getFirst().message()).shardUpdates())
                .flatExtracting(ShardUpdate::assignments)
                .containsExactly(new VersionAssignment(0, 3, 1, state.getVersion()));
    }

    @Test
    void logsOnlyReportsThatContinueTheQueuedCut() {
        server.runTask(() -> List.of(
                        createReport(1, 0, 3),
                        createReport(1, 0, 3),
                        createReport(1, 4, 5),
                        createReport(1, 3, 4),
                        createReport(2, 0, 9))
                .forEach(leader::handleReport));
        assertThat(applyEntry())
                .extracting(command -> ((Report) command).toIndex())
                .containsExactly(3L, 4L, 9L);
    }

    @Test
    void resendsTheAssignmentOfARepeatedReport() {
        receiveReport(1, 0, 3);
        applyEntry();
        receiveReport(1, 0, 3);
        assertThat(raft.entries).isEmpty();
        assertThat(server.takeMessages(ShardUpdate.class))
                .extracting(Sent::receiverId, sent -> sent.message().assignments())
                .containsExactly(tuple(SHARD_LEADER_ID, List.of(new VersionAssignment(0, 3, 1, state.getVersion()))));
    }

    @Test
    void batchesTheReportsThatArriveWhileTwoEntriesAreInFlight() {
        for (int index = 0; index < 5; index++) {
            receiveReport(1, index, index + 1);
            server.runForMillis(20);
        }
        assertThat(raft.entries).hasSize(2);
        assertThat(List.of(
                        applyEntry().size(), applyEntry().size(), applyEntry().size()))
                .containsExactly(1, 1, 3);
    }

    @Test
    void appendsNothingInALaterTerm() {
        raft.term++;
        receiveReport(1, 0, 3);
        server.runForMillis(20);
        assertThat(raft.entries).isEmpty();
    }

    @Test
    void finishesNoMoveByVotersFromBeforeItsTargetReturned() {
        Placement first = state.getPlacement();
        List<Integer> voters = first.getGroup(0).target();
        List<Placement.Group> shards = new ArrayList<>(first.shards());
        // The target has been servers 3 to 5 meanwhile, which may be the voters now.
        shards.set(0, new Placement.Group(List.of(0, 1, 2, 3, 4, 5), voters));
        PlacementChanger changer = leader.getPlacementChanger();
        server.runTask(
                () -> changer.updatePlacement(_ -> new Placement(2, first.servers(), List.of(), first.root(), shards)));
        applyEntry();

        server.runTask(() -> changer.finishMove(0, voters, 0));
        server.runForMillis(20);
        assertThat(raft.entries).isEmpty();

        server.runTask(() -> changer.finishMove(0, voters, 2));
        applyEntry();
        assertThat(state.getPlacement().getGroup(0).isMoving()).isFalse();
    }

    @Test
    void answersAPlacementChangeWithoutEffectOnlyAfterACommit() {
        server.runTask(() -> leader.getPlacementChanger()
                .changePlacement(
                        new Caller(server.context.messenger(), GATEWAY_ID, 7),
                        new PlacementChange.AddServer(
                                state.getPlacement().servers().getFirst())));
        assertThat(server.takeMessages(CallResponse.class)).isEmpty();
        applyEntry();
        assertThat(server.takeMessages(CallResponse.class))
                .extracting(sent -> sent.message().status())
                .containsExactly(Status.OK);
    }

    @Test
    void refusesToRemoveAnUnknownServerOnlyAfterACommit() {
        server.runTask(() -> leader.getPlacementChanger()
                .changePlacement(
                        new Caller(server.context.messenger(), GATEWAY_ID, 7), new PlacementChange.RemoveServer(99)));
        assertThat(server.takeMessages(CallResponse.class)).isEmpty();
        applyEntry();
        assertThat(server.takeMessages(CallResponse.class))
                .extracting(sent -> sent.message().status())
                .containsExactly(Status.INVALID);
    }

    private void receiveReport(int shardId, long fromIndex, long toIndex) {
        server.runTask(() -> leader.handleReport(createReport(shardId, fromIndex, toIndex)));
    }

    private static Report createReport(int shardId, long fromIndex, long toIndex) {
        return new Report(shardId, SHARD_LEADER_ID, 1, fromIndex, toIndex, 1, WriteBatch.NO_LOOKUPS, Bytes.EMPTY);
    }

    /** Commits the oldest entry in flight, and returns its commands. */
    private List<RootCommand> applyEntry() {
        var reader = new ByteReader(raft.entries.removeFirst());
        assertThat(reader.readByte()).isEqualTo(RootState.ENTRY_FORMAT_VERSION);
        List<RootCommand> commands = new ArrayList<>();
        while (reader.hasRemaining()) {
            commands.add(MessageCodec.decode(reader, RootCommand.class));
        }
        server.runTask(() -> state.applyCommands(commands, false, leader::handleApplied));
        return commands;
    }
}
