package io.stitchgraph.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.merge.RankingScan;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.PlacementChange;
import io.stitchgraph.protocol.api.ServerAddress;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.block.BlockChange;
import io.stitchgraph.protocol.metadata.ClockOffsets;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.protocol.placement.PlacementPlanner;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.storage.history.DeltaBlock;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private static final Bytes PAYLOAD = Bytes.wrap(new byte[] {1, 2, 3});
    private static final ServerAddress SERVER = new ServerAddress(3, "host:1", "https://host:2", "machine", "zone");
    private static final ShardUpdate UPDATE = new ShardUpdate(
            2,
            5,
            9,
            ShardUpdate.UNKNOWN_CUT,
            List.of(new DeltaBlock(9, new byte[] {4})),
            List.of(new VersionAssignment(1, 2, 3, 9)));
    private static final List<ShippingStatus.DestinationLimit> LAGGING_DESTINATIONS =
            List.of(new ShippingStatus.DestinationLimit(5, new ShippingStatus.Limit(2, 6)));

    private static final MigrationMessage.Probe PROBE =
            new MigrationMessage.Probe(MigrationMessage.Probe.Kind.EDGES, 1, 2, 3);
    private static final List<Message> MESSAGES = List.of(
            new Message.Replication(PAYLOAD),
            new CallRequest(1, 2, new GroupRequest.Probe(3)),
            new CallRequest(-1, 2, new GroupRequest.Lookup(true, false, 8, PAYLOAD)),
            new CallRequest(
                    1,
                    2,
                    new GroupRequest.Append(new WriteBatch(
                            4, PAYLOAD, PAYLOAD, new WriteBatch.BanWrite(-5, true, List.of(new byte[] {65}))))),
            new CallRequest(1, 2, new GroupRequest.FindBanDecisions(3, List.of(new byte[] {65}))),
            new CallRequest(
                    1,
                    2,
                    new BanGroupRequest(
                            -5,
                            -9,
                            3,
                            4,
                            1,
                            true,
                            OptionalLong.of(2),
                            new BanNote("a", "b", "c"),
                            true,
                            -7,
                            List.of(new BanGroupRequest.Target(new byte[] {65}, new byte[] {3})))),
            new CallRequest(
                    1,
                    2,
                    new GroupRequest.Scan(
                            GroupRequest.Scan.Kind.ALL_EDGES, 1, 2, new byte[] {7}, GroupRequest.Scan.MAX_LIMIT)),
            new CallRequest(1, 2, new GroupRequest.Append(new WriteBatch(4, PAYLOAD, PAYLOAD, null))),
            new CallRequest(1, Placement.ROOT, new GroupRequest.ChangePlacement(new PlacementChange.AddServer(SERVER))),
            new CallResponse(1, CallResponse.Status.NOT_LEADER, -1, Bytes.EMPTY),
            new StreamMessage.Forward(new RootCommand.Report(1, 2, 9, 3, 4, 5, WriteBatch.NO_LOOKUPS, PAYLOAD)),
            new RootCommand.ShardProgress(1, 2, 3, 4, 5, List.of(6, 7), 8),
            new RootCommand.SetPlacement(
                    PlacementPlanner.createFoundingPlacement(ClusterSettings.createDefault(1, 2, List.of(SERVER)))),
            new StreamMessage.Subscribe(true, List.of(1, 2), 3, -4, 5),
            new StreamMessage.VersionUpdate(
                    1,
                    2,
                    3,
                    4,
                    List.of(new HeavyUpdate(5, 6, 7)),
                    Bytes.wrap(new byte[] {8}),
                    Bytes.wrap(new byte[] {1, 2, 3, 4}),
                    new ShippingStatus(
                            new ShippingStatus.Limit(3, 1),
                            LAGGING_DESTINATIONS,
                            4,
                            new VersionMarkers(9, 7, List.of(2L, 8L))),
                    2,
                    List.of(UPDATE)),
            new CallRequest(1, 2, new Shipment(3, 4, new Shipment.Watermark(5, 6, 7), PAYLOAD)),
            new RootCommand.ShippingProgress(1, 2, 3, LAGGING_DESTINATIONS),
            new RootCommand.RequestShipping(4),
            new CallRequest(1, 2, new BallRequest.ListChanges(3, 4, true)),
            new CallRequest(1, 2, new BallRequest.ListBans(3, 4, new byte[] {5})),
            new CallRequest(
                    1,
                    2,
                    new BallRequest.Expand(
                            5,
                            4,
                            3,
                            30,
                            IntList.of(-1, 2),
                            List.of(new BallRequest.NextPage(-7, new byte[] {65}, new byte[] {1})))),
            new BallMessage.Poll(-1, -2, 3, 4, true, List.of(new BallMessage.Demand(30, 5))),
            new BallMessage.Answer(
                    -1,
                    BallMessage.Status.CONTINUED,
                    List.of(
                            new BallMessage.Segment(-2, PAYLOAD, null),
                            new BallMessage.Segment(3, PAYLOAD, new BallCoverage(30, 50, 3, 4, 5, 6, 7))),
                    PAYLOAD,
                    8),
            new RecoveryCheckMessage.Positions(
                    1,
                    2,
                    List.of(new RecoveryCheckMessage.ShardPosition(
                            3,
                            true,
                            false,
                            true,
                            4,
                            5,
                            6,
                            -7,
                            new HandoverPositions(List.of(new Shipment.Watermark(5, 6, 7)), List.of(8L), 9),
                            10))),
            new StreamMessage.ClusterOverview(-1, List.of(-1, 4), 2, 1, List.of(new HeavyUpdate(5, 6, 7)), 8, 9, 10),
            new RootCommand.ChangeOperation(new OperationChange.Claim(1, 2, 3, -4)),
            new CallRequest(
                    1, Placement.ROOT, new GroupRequest.ManageOperations(new OperationRequest.ReadStatuses("a"))),
            new StreamMessage.FetchPlacement(4),
            new StreamMessage.HedgedReport(true, new RootCommand.Report(1, 2, 3, 4, 5, 6, 7, Bytes.EMPTY, true)),
            new StreamMessage.BackupSubscribe(List.of(1, 2), 3),
            new StreamMessage.BackupUpdate(new StreamMessage.VersionUpdate(
                    1, 2, 3, 4, List.of(), Bytes.EMPTY, null, ShippingStatus.NONE, 5, List.of())),
            new RootCommand.FenceShard(1, 2048, Recovery.FORCED),
            new WitnessMessage.Survivor(1, WitnessMessage.Need.TERM, -2, 3, new LogPosition(4, 5), List.of(6), 7, 8),
            new WitnessMessage.Grant(1, -2, 3, new LogPosition(4, 5)),
            new WitnessMessage.Refusal(1, List.of(2)),
            new WitnessMessage.Fenced(1, 2, true),
            new RecoveryEpochsMessage.Stamp(1L << 45),
            new RecoveryEpochsMessage.Attestation(
                    new RecoveryEpochsMessage.Announcement(
                            RecoveryEpochs.INITIAL,
                            new Placement(
                                    1, List.of(), List.of(), new Placement.Group(List.of(0), List.of(0)), List.of())),
                    true,
                    false,
                    new Checkpoint(
                            "",
                            new LogPosition(3, 9),
                            new Membership(List.of(0), List.of()),
                            List.of(new LogPosition(2, 5)))),
            new RecoveryEpochsMessage.Announcement(
                    new RecoveryEpochs(List.of(new RecoveryEpochs.Gap(new VersionGap(3, 1L << 45), 4))),
                    PlacementPlanner.createFoundingPlacement(ClusterSettings.createDefault(1, 2, List.of(SERVER)))),
            new ReleaseMessage.Query(1),
            new ReleaseMessage.Grant(1, new LogPosition(4, 5)),
            new RootCommand.StartIdEpochs(7),
            new RootCommand.SetClockOffsets(ClockOffsets.NONE.withOffset(5, 70).withCorrection(3, -4, 9)),
            new RootCommand.RecordTimes(9, List.of(new VersionTime(7, 8))),
            new TimeRequest.FindVersion(1, -2),
            new TimeRequest.FindTimes(List.of(3L, 4L)),
            new StreamMessage.Metadata(
                    1L << 46,
                    ClusterMetadata.EMPTY
                            .withGap(new VersionGap(3, 1L << 45))
                            .withIdEpoch(new ClusterMetadata.IdEpoch(9, new int[] {1, 2}))),
            new MonitorMessage.Reports(List.of(new MonitorMessage.AgedReport(
                    new MonitorMessage.Report(
                            1,
                            -2,
                            16,
                            3,
                            new Capacity(4, 5, 6, 7, 8, 9, null),
                            false,
                            true,
                            true,
                            false,
                            new Latencies(8, 14, 15),
                            true,
                            -9,
                            List.of(new MonitorMessage.GroupVoters(10, 11, true, List.of(12))),
                            List.of(13)),
                    4))),
            new MonitorMessage.Probe(true, -1),
            new MonitorMessage.ClockReading(-2),
            new StreamMessage.Subscribers(List.of(new StreamMessage.Subscriber(1, List.of(2)))),
            new MonitorMessage.ClusterHealth(
                    1,
                    List.of(new MonitorMessage.MissedHeartbeat(2, 3)),
                    new ResourceExhaustion(4, Integer.MAX_VALUE, "full"),
                    List.of(4, 5),
                    List.of(5),
                    List.of(7),
                    new ExcludedServers(
                            6,
                            List.of(7),
                            List.of(new SpeedVerdict(
                                    8, SpeedVerdict.Cause.DISK, SpeedVerdict.State.SLOW, 9, 10, 11, true)),
                            true),
                    true,
                    List.of(12)),
            new ReplicaMessage.ChecksumQuery(1, 7),
            new ReplicaMessage.ChecksumAnswer(1, 7, -5L),
            new ReplicaMessage.SalvageDelegation(1, 7, 9),
            new ReplicaMessage.CorrectedHashes(1, List.of(-5L, 7L)),
            new ReplicaMessage.FetchDeltas(1, true, 2),
            new ReplicaMessage.FetchedDeltas(2, UPDATE),
            new RankingMessage.Query(new RankingScan.Request(1, 2)),
            new RankingMessage.Answer(
                    new RankingScan.Result(new RankingScan.Request(1, 2), 3, List.of(new HeavyUpdate(4, 6, 5)), 7)),
            new ReplicaMessage.HistoryProgress(1, 2, true, true, false),
            new ReplicaMessage.StageProgress(1, 2, 3),
            new RootCommand.RaiseClusterVersion(6),
            new UpgradeMessage.Request(-1, 7),
            new UpgradeMessage.Response(-1, new ClusterVersionRange(6, 7)),
            new MigrationMessage.Query(1, "a", -2, List.of(PROBE), 3),
            new MigrationMessage.Report(
                    List.of(1),
                    "a",
                    new MigrationMessage.Inventory(
                            -1,
                            2,
                            -3,
                            4,
                            RecoveryEpochs.INITIAL,
                            List.of(new MigrationMessage.ReplicaExtent(
                                    5,
                                    "b",
                                    new Checkpoint(
                                            "",
                                            new LogPosition(3, 9),
                                            new Membership(List.of(0), List.of()),
                                            List.of()),
                                    List.of(new MigrationMessage.TermRange(1, 2, 3)),
                                    6,
                                    7,
                                    8))),
                    List.of(new MigrationMessage.Digest(PROBE, -9)),
                    10),
            new StageRequest.AppendEdges(1, 2, Bytes.EMPTY),
            new StageRequest.SealEdges(1, 2, LoadReceipts.EMPTY.withCount(3, 4)),
            new StageRequest.AppendChunks(1, 2, List.of(new byte[] {3})),
            new StageRequest.AppendReverseEntries(1, Bytes.EMPTY),
            new StageRequest.AppendBackfill(1, 2, 3, Bytes.EMPTY),
            new StageRequest.CommitLoad(1, 2, 3),
            new StageRequest.DropEdges(1, 2),
            new StageRequest.DropChunks(1),
            new StageRequest.CheckChunks(1, 2),
            new StageRequest.Reserve(1, 2, 4, new int[] {3}),
            new StageRequest.ReplaceStage(5, new StageRequest.Reserve(1, 2, 4, new int[] {3})),
            new StageRequest.Pause(1, 2),
            new StageRequest.Resume(1),
            new StageRequest.SetFence(1, 2, List.of(List.of(), List.of(-3L, 4L))),
            new StageRequest.EnforceFence(1),
            new StageRequest.SwitchFenced(
                    new StageRequest.SwitchRemoval(
                            new StageRequest.Switch(
                                    1, 2, new int[] {3}, new StitcherSwitch(LongList.of(), List.of(), -4, 0), Map.of()),
                            List.of(),
                            BlockChange.NONE,
                            List.of(List.of(new byte[] {5}))),
                    6,
                    List.of(new StageRequest.SwitchFenced.Decrement(new HeavyUpdate(7, 9, 2), 4, 1))),
            new RootCommand.ChangeStage(new StageRequest.DropStage()),
            new StageRequest.Switch(
                    1,
                    2,
                    new int[] {3},
                    new StitcherSwitch(
                            LongList.of(4),
                            List.of(new StitcherSwitch.Component(5, new Summary(6, 1, ShardSet.EMPTY))),
                            7,
                            -8),
                    Map.of("nodeCount", 9L)),
            new ReadVersionMessage.Query(-1, true),
            new ReadVersionMessage.Vote(-1, 2, 3, List.of(4, 5)),
            new ReadVersionMessage.Confirmed(-1, 2));

    @Test
    void decodesWhatItEncodes() {
        for (Message message : MESSAGES) {
            var reader = new ByteReader(encodeMessage(message));
            Message decoded = MessageCodec.decode(reader, Message.class);

            assertThat(reader.hasRemaining()).isFalse();
            assertThat(decoded).hasSameClassAs(message);
            assertThat(encodeMessage(decoded)).isEqualTo(encodeMessage(message));
        }
    }

    @Test
    void reportsDamagedBytesOnlyAsCorruptData() {
        var random = new Random(1);
        int rejectedCount = 0;
        for (int trial = 0; trial < 200_000; trial++) {
            byte[] bytes = encodeMessage(MESSAGES.get(random.nextInt(MESSAGES.size())));
            for (int count = random.nextInt(4); count >= 0; count--) {
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            }
            try {
                MessageCodec.decode(new ByteReader(bytes), Message.class);
            } catch (CorruptDataException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, 199_999);
    }

    private static byte[] encodeMessage(Message message) {
        var writer = new ByteWriter();
        MessageCodec.encode(message, writer);
        return writer.toByteArray();
    }
}
