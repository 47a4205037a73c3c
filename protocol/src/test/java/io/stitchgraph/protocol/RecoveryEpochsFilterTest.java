package io.stitchgraph.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.RecoveryCheckMessage;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Announcement;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage.Attestation;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.testkit.SimulatedCluster;
import io.stitchgraph.testkit.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 0 of three runs alone, and receives the test's frames. */
class RecoveryEpochsFilterTest {
    private static final ClusterSettings SETTINGS = ClusterSettings.createDefault(
            1,
            1,
            IntStream.range(0, 3)
                    .mapToObj(id -> new ServerAddress(id, "host" + id + ":1", "http://host" + id, "host" + id, "zone"))
                    .toList());
    private static final Placement PLACEMENT = PlacementPlanner.createFoundingPlacement(SETTINGS);
    private static final RecoveryEpochs RECOVERED =
            new RecoveryEpochs(List.of(new RecoveryEpochs.Gap(new VersionGap(4, 1L << 45), 4)));
    private static final Attestation ANNOUNCEMENT =
            new Attestation(new Announcement(RECOVERED, PLACEMENT), true, true, null);

    private final SimulatedCluster machines = new SimulatedCluster(1);
    private final SimulatedServer machine = machines.getServer(0);
    private ProtocolServer server = startServer();

    @Test
    void ignoresServerThatIsNotInPlacement() {
        deliverFrame(7, new RecoveryCheckMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isZero();
        deliverFrame(1, new RecoveryCheckMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isEqualTo(4);
    }

    /** The only survivor may be an added server, which an emptied one must hear before it is forced. */
    @Test
    void takesPlacementFromUnknownServerAfterRestartWithoutEntries() {
        machine.crash();
        server = startServer();
        var group = new Placement.Group(List.of(0, 1), List.of(0, 1));
        deliverFrame(
                7,
                new RootCommand.SetPlacement(new Placement(5, PLACEMENT.servers(), List.of(), group, List.of(group))));
        assertThat(server.getStatus().placementEpoch()).isEqualTo(5);
    }

    @Test
    void keepsJoinedRecoveryEpochsAcrossRestart() {
        deliverFrame(1, ANNOUNCEMENT);
        machine.losePower();
        server = startServer();
        deliverFrame(2, new RecoveryCheckMessage.FetchPositions(3));
        assertThat(server.getStatus().version()).isZero();
        deliverFrame(2, new RecoveryEpochsMessage.Stamp(RECOVERED.getId()), new RecoveryCheckMessage.FetchPositions(3));
        assertThat(server.getStatus().version()).isEqualTo(3);
    }

    @Test
    void joinsNoRecoveryEpochsOnWordOfPeerWithoutEvidence() {
        Placement placement = createPlacement(5);
        deliverFrame(1, new RootCommand.SetPlacement(placement));
        deliverFrame(1, new Attestation(new Announcement(RECOVERED, placement), false, true, null));
        deliverFrame(2, new RecoveryCheckMessage.FetchPositions(3));
        assertThat(server.getStatus().version()).isEqualTo(3);

        deliverFrame(
                1,
                new Attestation(new Announcement(RECOVERED, placement), true, true, null),
                new RecoveryCheckMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isEqualTo(4);
    }

    @Test
    void waitsForRootQuorumIfEmptyAndOutsideRoot() {
        var root = new Placement.Group(List.of(1, 2), List.of(1, 2));
        var announcement =
                new Announcement(RECOVERED, new Placement(5, PLACEMENT.servers(), List.of(), root, PLACEMENT.shards()));
        deliverFrame(1, new Attestation(announcement, false, true, null), new RecoveryCheckMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isZero();

        deliverFrame(1, new Attestation(announcement, true, true, null), new RecoveryCheckMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isEqualTo(4);
    }

    /** Server 1 has the directory of an abandoned upgrade, and server 2 is in the cluster's own history. */
    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "an abandoned directory looks like the root's only survivor, which an emptied voter must join")
    void joinsNoAbandonedRecoveryEpochsAsEmptyRootVoter() {
        deliverFrame(1, new Attestation(new Announcement(RECOVERED, PLACEMENT), false, true, null));
        deliverFrame(2, new RecoveryCheckMessage.FetchPositions(3));
        assertThat(server.getStatus().version()).isEqualTo(3);
    }

    @Test
    void joinsRecoveryEpochsOfPeerWhoseRootLogContinuesOwnLog() {
        Placement placement = createPlacement(5);
        deliverFrame(1, new RootCommand.SetPlacement(placement));
        var rootLog = new Checkpoint("", new LogPosition(3, 9), new Membership(List.of(0, 1, 2), List.of()), List.of());
        deliverFrame(
                1,
                new Attestation(new Announcement(RECOVERED, placement), false, true, rootLog),
                new RecoveryCheckMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isEqualTo(4);
    }

    /** Every entry of the first root log has term 50, and the entries of the second may have any term up to that. */
    @Test
    void joinsNoRecoveryEpochsOfPeerWhoseRootLogConflictsWithOwnLog() {
        List<Integer> peerIds = List.of(1, 2);
        peerIds.forEach(
                id -> machines.getServer(id).start(platform -> ProtocolServer.start(platform, SETTINGS, id, true)));
        machines.getScheduler().runFor(Duration.ofSeconds(5));
        assertThat(server.getStatus().ready()).isTrue();
        peerIds.forEach(id -> machines.getServer(id).crash());
        machines.getScheduler().runFor(Duration.ofSeconds(10));

        long firstVersion = server.getStatus().version();
        var recovered = new RecoveryEpochs(List.of(
                new RecoveryEpochs.Gap(new VersionGap(0, firstVersion), 0),
                new RecoveryEpochs.Gap(new VersionGap(firstVersion + 4, 1L << 51), firstVersion + 4)));
        var fetch = new RecoveryCheckMessage.FetchPositions(firstVersion + 4);

        deliverFrame(1, createAttestation(recovered, List.of(LogPosition.NONE)), fetch);
        assertThat(server.getStatus().version()).isEqualTo(firstVersion);

        deliverFrame(1, createAttestation(recovered, List.of()), fetch);
        assertThat(server.getStatus().version()).isEqualTo(firstVersion + 4);
    }

    @Test
    void takesPlacementFromUnknownServerOnlyWithEvidence() {
        deliverFrame(1, new RootCommand.SetPlacement(createPlacement(5)));
        machines.getScheduler().runFor(Duration.ofSeconds(30));
        var announcement = new Announcement(RecoveryEpochs.INITIAL, createPlacement(6));
        deliverFrame(
                7,
                new Attestation(announcement, false, true, null),
                new RootCommand.SetPlacement(announcement.placement()));
        assertThat(server.getStatus().placementEpoch()).isEqualTo(5);
        deliverFrame(7, new Attestation(announcement, true, true, null));
        assertThat(server.getStatus().placementEpoch()).isEqualTo(6);
    }

    @Test
    void divergesOnlyOnWordOfRootMajority() {
        deliverFrame(1, new RecoveryCheckMessage.FetchPositions(5));
        deliverFrame(1, ANNOUNCEMENT, new RecoveryCheckMessage.FetchPositions(7));
        deliverFrame(2, new RecoveryCheckMessage.FetchPositions(6));
        assertThat(server.getStatus().version()).isEqualTo(6);
        assertThat(server.getStatus().replicas().getFirst().waitReason()).doesNotContain("diverged");
        deliverFrame(2, ANNOUNCEMENT);
        assertThat(server.getStatus().replicas().getFirst().waitReason())
                .startsWith("diverged: this server has version=6");
    }

    @Test
    void derivesSameRecoveryEpochsFromCheckpointAndLogOfOldRelease() {
        var gap = new VersionGap(4, 1L << 45);
        RecoveryEpochs fromCheckpoint = RecoveryEpochs.fromMetadata(ClusterMetadata.EMPTY.withGap(gap));
        RecoveryEpochs fromLog = RecoveryEpochs.fromMetadata(
                ClusterMetadata.EMPTY.withGap(gap).withUnusedRange(new VersionGap(6, 1L << 45)));

        assertThat(fromCheckpoint.startsWith(fromLog)).isTrue();
        assertThat(fromLog.startsWith(fromCheckpoint)).isTrue();
        assertThat(LongStream.of(6, 7).filter(fromLog::isUnused)).containsExactly(7L);
        assertThat(LongStream.of(6, 7).filter(fromCheckpoint::isUnused)).isEmpty();
    }

    @Test
    void readsPlacementFileWithoutRecoveryEpochs() {
        Platform platform = machines.getServer(1).start();
        var placement = new Placement(5, PLACEMENT.servers(), List.of(), PLACEMENT.root(), PLACEMENT.shards());
        var writer = new ByteWriter().writeLong(FileBinding.computeForServer(platform, 1));
        placement.encode(writer);
        CheckedFiles.writeFile(platform.dataDirectory(), PlacementFile.NAME, 2, writer.toByteArray());

        assertThat(new PlacementFile(platform, 1).readContent(PLACEMENT))
                .isEqualTo(new Announcement(RecoveryEpochs.INITIAL, placement));
    }

    /** Returns an attestation without a root quorum, whose root log ends in term 50 after termEnds. */
    private static Attestation createAttestation(RecoveryEpochs epochs, List<LogPosition> termEnds) {
        var membership = new Membership(List.of(0, 1, 2), List.of());
        var rootLog = new Checkpoint("", new LogPosition(50, 1000), membership, termEnds);
        return new Attestation(new Announcement(epochs, PLACEMENT), false, true, rootLog);
    }

    private static Placement createPlacement(long epoch) {
        return new Placement(epoch, PLACEMENT.servers(), List.of(), PLACEMENT.root(), PLACEMENT.shards());
    }

    private ProtocolServer startServer() {
        ProtocolServer started = machine.start(platform -> ProtocolServer.start(platform, SETTINGS, 0, true));
        machines.getScheduler().runFor(Duration.ofSeconds(1));
        return started;
    }

    private void deliverFrame(int senderId, Message... messages) {
        Platform peer = new SimulatedCluster(1).getServer(senderId).start();
        byte[] frame =
                new Messenger(senderId, peer.loop(), peer.network(), (_, _) -> {}).encodeFrame(List.of(messages));
        machine.execute(() -> server.handleFrame(senderId, frame));
        machines.getScheduler().runFor(Duration.ofSeconds(1));
    }
}
