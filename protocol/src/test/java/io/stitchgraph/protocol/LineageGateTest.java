package io.stitchgraph.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.FileBinding;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.message.AuditMessage;
import io.stitchgraph.protocol.message.Lineage;
import io.stitchgraph.protocol.message.LineageMessage;
import io.stitchgraph.protocol.message.LineageMessage.Announcement;
import io.stitchgraph.protocol.message.LineageMessage.Attestation;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.RootCommand.SkipVersions;
import io.stitchgraph.protocol.message.RootLedger;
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
class LineageGateTest {
    private static final ClusterSettings SETTINGS = ClusterSettings.createDefault(
            1,
            1,
            IntStream.range(0, 3)
                    .mapToObj(id -> new ServerAddress(id, "host" + id + ":1", "http://host" + id, "host" + id, "zone"))
                    .toList());
    private static final Placement PLACEMENT = PlacementPlanner.createFoundingPlacement(SETTINGS);
    private static final Lineage RECOVERED = new Lineage(List.of(new Lineage.Gap(new SkipVersions(4, 1L << 45), 4)));
    private static final Attestation ANNOUNCEMENT =
            new Attestation(new Announcement(RECOVERED, PLACEMENT), true, true, null, List.of());

    private final SimulatedCluster machines = new SimulatedCluster(1);
    private final SimulatedServer machine = machines.getServer(0);
    private ProtocolServer server = startServer();

    @Test
    void ignoresServerThatIsNotInPlacement() {
        deliverFrame(7, new AuditMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isZero();
        deliverFrame(1, new AuditMessage.FetchPositions(4));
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
    void keepsJoinedLineageAcrossRestart() {
        deliverFrame(1, ANNOUNCEMENT);
        machine.losePower();
        server = startServer();
        deliverFrame(2, new AuditMessage.FetchPositions(3));
        assertThat(server.getStatus().version()).isZero();
        deliverFrame(2, new LineageMessage.Stamp(RECOVERED.getId()), new AuditMessage.FetchPositions(3));
        assertThat(server.getStatus().version()).isEqualTo(3);
    }

    @Test
    void joinsNoLineageOnWordOfPeerWithoutEvidence() {
        Placement placement = createPlacement(5);
        deliverFrame(1, new RootCommand.SetPlacement(placement));
        deliverFrame(1, new Attestation(new Announcement(RECOVERED, placement), false, true, null, List.of()));
        deliverFrame(2, new AuditMessage.FetchPositions(3));
        assertThat(server.getStatus().version()).isEqualTo(3);

        deliverFrame(
                1,
                new Attestation(new Announcement(RECOVERED, placement), true, true, null, List.of()),
                new AuditMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isEqualTo(4);
    }

    @Test
    void waitsForRootQuorumIfEmptyAndOutsideRoot() {
        var root = new Placement.Group(List.of(1, 2), List.of(1, 2));
        var announcement =
                new Announcement(RECOVERED, new Placement(5, PLACEMENT.servers(), List.of(), root, PLACEMENT.shards()));
        deliverFrame(
                1, new Attestation(announcement, false, true, null, List.of()), new AuditMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isZero();

        deliverFrame(1, new Attestation(announcement, true, true, null, List.of()), new AuditMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isEqualTo(4);
    }

    /** Server 1 has the directory of an abandoned upgrade, and server 2 is in the cluster's own lineage. */
    @Test
    @ExpectedToFail("an abandoned directory looks like the root's only survivor, which an emptied voter must join")
    void joinsNoAbandonedLineageAsEmptyRootVoter() {
        deliverFrame(1, new Attestation(new Announcement(RECOVERED, PLACEMENT), false, true, null, List.of()));
        deliverFrame(2, new AuditMessage.FetchPositions(3));
        assertThat(server.getStatus().version()).isEqualTo(3);
    }

    @Test
    void joinsLineageOfPeerWhoseRootLogContinuesOwnLog() {
        Placement placement = createPlacement(5);
        deliverFrame(1, new RootCommand.SetPlacement(placement));
        var rootLog = new Checkpoint("", new LogPosition(3, 9), new Membership(List.of(0, 1, 2), List.of()), List.of());
        deliverFrame(
                1,
                new Attestation(new Announcement(RECOVERED, placement), false, true, rootLog, List.of()),
                new AuditMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isEqualTo(4);
    }

    /** Every entry of the first root log has term 50, and the entries of the second may have any term up to that. */
    @Test
    void joinsNoLineageOfPeerWhoseRootLogConflictsWithOwnLog() {
        List<Integer> peerIds = List.of(1, 2);
        peerIds.forEach(
                id -> machines.getServer(id).start(platform -> ProtocolServer.start(platform, SETTINGS, id, true)));
        machines.getScheduler().runFor(Duration.ofSeconds(5));
        assertThat(server.getStatus().ready()).isTrue();
        peerIds.forEach(id -> machines.getServer(id).crash());
        machines.getScheduler().runFor(Duration.ofSeconds(10));

        deliverFrame(1, createAttestation(List.of(LogPosition.NONE)), new AuditMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isLessThan(4);

        deliverFrame(1, createAttestation(List.of()), new AuditMessage.FetchPositions(4));
        assertThat(server.getStatus().version()).isEqualTo(4);
    }

    @Test
    void takesPlacementFromUnknownServerOnlyWithEvidence() {
        deliverFrame(1, new RootCommand.SetPlacement(createPlacement(5)));
        machines.getScheduler().runFor(Duration.ofSeconds(30));
        var announcement = new Announcement(Lineage.INITIAL, createPlacement(6));
        deliverFrame(
                7,
                new Attestation(announcement, false, true, null, List.of()),
                new RootCommand.SetPlacement(announcement.placement()));
        assertThat(server.getStatus().placementEpoch()).isEqualTo(5);
        deliverFrame(7, new Attestation(announcement, true, true, null, List.of()));
        assertThat(server.getStatus().placementEpoch()).isEqualTo(6);
    }

    @Test
    void divergesOnlyOnWordOfRootMajority() {
        deliverFrame(1, new AuditMessage.FetchPositions(5));
        deliverFrame(1, ANNOUNCEMENT, new AuditMessage.FetchPositions(7));
        deliverFrame(2, new AuditMessage.FetchPositions(6));
        assertThat(server.getStatus().version()).isEqualTo(6);
        assertThat(server.getStatus().replicas().getFirst().waitReason()).doesNotContain("diverged");
        deliverFrame(2, ANNOUNCEMENT);
        assertThat(server.getStatus().replicas().getFirst().waitReason())
                .startsWith("diverged: this server has version=6");
    }

    @Test
    void derivesSameLineageFromCheckpointAndLogOfOldRelease() {
        var gap = new SkipVersions(4, 1L << 45);
        Lineage fromCheckpoint = Lineage.fromLedger(RootLedger.EMPTY.withGap(gap));
        Lineage fromLog =
                Lineage.fromLedger(RootLedger.EMPTY.withGap(gap).withUnusedRange(new SkipVersions(6, 1L << 45)));

        assertThat(fromCheckpoint.startsWith(fromLog)).isTrue();
        assertThat(fromLog.startsWith(fromCheckpoint)).isTrue();
        assertThat(LongStream.of(6, 7).filter(fromLog::isUnused)).containsExactly(7L);
        assertThat(LongStream.of(6, 7).filter(fromCheckpoint::isUnused)).isEmpty();
    }

    @Test
    void readsPlacementFileWithoutLineage() {
        Platform platform = machines.getServer(1).start();
        var placement = new Placement(5, PLACEMENT.servers(), List.of(), PLACEMENT.root(), PLACEMENT.shards());
        var writer = new ByteWriter().writeLong(FileBinding.computeForServer(platform, 1));
        placement.encode(writer);
        CheckedFiles.writeFile(platform.dataDirectory(), PlacementFile.NAME, 2, writer.toByteArray());

        assertThat(new PlacementFile(platform, 1).readContent(PLACEMENT))
                .isEqualTo(new Announcement(Lineage.INITIAL, placement));
    }

    /** Returns an attestation without a root quorum, whose root log ends in term 50 after termEnds. */
    private static Attestation createAttestation(List<LogPosition> termEnds) {
        var membership = new Membership(List.of(0, 1, 2), List.of());
        var rootLog = new Checkpoint("", new LogPosition(50, 1000), membership, termEnds);
        return new Attestation(ANNOUNCEMENT.announcement(), false, true, rootLog, List.of());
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
        machine.execute(() -> server.handleFrame(senderId, Messenger.encodeFrame(List.of(messages))));
        machines.getScheduler().runFor(Duration.ofSeconds(1));
    }
}
