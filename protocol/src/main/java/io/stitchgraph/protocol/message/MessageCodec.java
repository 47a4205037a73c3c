package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a message as a type id, which is a varint, and its fields. The type ids are part of the wire and log formats. */
public final class MessageCodec {
    private record Type<T extends Message>(int id, Class<T> messageClass, Function<ByteReader, T> decoder) {}

    private static final List<Type<?>> TYPES = List.of(
            // Only decoded: a class is encoded with its last id.
            new Type<>(0, RootCommand.Report.class, reader -> RootCommand.Report.decodeReleased(0, reader)),
            new Type<>(
                    40,
                    RootCommand.Report.class,
                    reader -> RootCommand.Report.decodeReleased(reader.readVarint(), reader)),
            new Type<>(
                    1,
                    RootCommand.ShardProgress.class,
                    reader -> RootCommand.ShardProgress.decodeAfterEpoch(0, reader)),
            new Type<>(39, RootCommand.ShardProgress.class, RootCommand.ShardProgress::decode),
            new Type<>(2, RootCommand.SetPlacement.class, RootCommand.SetPlacement::decode),
            new Type<>(3, Message.Replication.class, Message.Replication::decode),
            new Type<>(4, CallRequest.class, CallRequest::decode),
            new Type<>(5, CallResponse.class, CallResponse::decode),
            new Type<>(6, GroupRequest.Lookup.class, GroupRequest.Lookup::decode),
            new Type<>(7, GroupRequest.Append.class, GroupRequest.Append::decode),
            new Type<>(171, GroupRequest.Probe.class, GroupRequest.Probe::decode),
            new Type<>(172, Shipment.class, Shipment::decode),
            new Type<>(173, RootCommand.ShippingProgress.class, RootCommand.ShippingProgress::decode),
            new Type<>(174, RootCommand.RequestShipping.class, RootCommand.RequestShipping::decode),
            new Type<>(8, GroupRequest.Scan.class, GroupRequest.Scan::decode),
            new Type<>(9, GroupRequest.ChangePlacement.class, GroupRequest.ChangePlacement::decode),
            new Type<>(10, ShardUpdate.class, ShardUpdate::decode),
            new Type<>(11, StreamMessage.Subscribe.class, StreamMessage.Subscribe::decode),
            new Type<>(12, StreamMessage.VersionUpdate.class, StreamMessage.VersionUpdate::decode),
            new Type<>(13, StreamMessage.ClusterOverview.class, StreamMessage.ClusterOverview::decode),
            new Type<>(87, RankingMessage.Query.class, RankingMessage.Query::decode),
            new Type<>(88, RankingMessage.Answer.class, RankingMessage.Answer::decode),
            new Type<>(14, StreamMessage.Forward.class, StreamMessage.Forward::decode),
            new Type<>(15, StreamMessage.FetchPlacement.class, StreamMessage.FetchPlacement::decode),
            new Type<>(243, StreamMessage.BackupSubscribe.class, StreamMessage.BackupSubscribe::decode),
            new Type<>(244, StreamMessage.BackupUpdate.class, StreamMessage.BackupUpdate::decode),
            new Type<>(245, StreamMessage.HedgedReport.class, StreamMessage.HedgedReport::decode),
            new Type<>(127, ReplicaMessage.CorrectedHashes.class, ReplicaMessage.CorrectedHashes::decode),
            new Type<>(239, ReplicaMessage.ChecksumQuery.class, ReplicaMessage.ChecksumQuery::decode),
            new Type<>(240, ReplicaMessage.ChecksumAnswer.class, ReplicaMessage.ChecksumAnswer::decode),
            new Type<>(241, ReplicaMessage.SalvageDelegation.class, ReplicaMessage.SalvageDelegation::decode),
            new Type<>(16, ReplicaMessage.FetchDeltas.class, ReplicaMessage.FetchDeltas::decode),
            new Type<>(17, ReplicaMessage.FetchedDeltas.class, ReplicaMessage.FetchedDeltas::decode),
            new Type<>(18, ReplicaMessage.HistoryProgress.class, ReplicaMessage.HistoryProgress::decode),
            new Type<>(19, RecoveryCheckMessage.Suspension.class, RecoveryCheckMessage.Suspension::decode),
            new Type<>(20, RecoveryCheckMessage.FetchAssignments.class, RecoveryCheckMessage.FetchAssignments::decode),
            new Type<>(21, RecoveryCheckMessage.Assignments.class, RecoveryCheckMessage.Assignments::decode),
            new Type<>(22, RecoveryCheckMessage.FetchPositions.class, RecoveryCheckMessage.FetchPositions::decode),
            new Type<>(23, RecoveryCheckMessage.Positions.class, RecoveryCheckMessage.Positions::decode),
            new Type<>(31, RecoveryCheckMessage.TermQuery.class, RecoveryCheckMessage.TermQuery::decode),
            new Type<>(32, RecoveryCheckMessage.TermAnswer.class, RecoveryCheckMessage.TermAnswer::decode),
            new Type<>(24, ReadVersionMessage.Query.class, ReadVersionMessage.Query::decode),
            new Type<>(25, ReadVersionMessage.Vote.class, ReadVersionMessage.Vote::decode),
            new Type<>(26, ReadVersionMessage.Confirmed.class, ReadVersionMessage.Confirmed::decode),
            new Type<>(28, RootCommand.SkipVersions.class, RootCommand.SkipVersions::decode),
            new Type<>(170, RootCommand.Report.class, RootCommand.Report::decode),
            new Type<>(41, RootCommand.FenceShard.class, RootCommand.FenceShard::decode),
            new Type<>(42, WitnessMessage.Survivor.class, WitnessMessage.Survivor::decode),
            new Type<>(43, WitnessMessage.Grant.class, WitnessMessage.Grant::decode),
            new Type<>(44, WitnessMessage.Refusal.class, WitnessMessage.Refusal::decode),
            new Type<>(45, WitnessMessage.Fenced.class, WitnessMessage.Fenced::decode),
            new Type<>(46, RecoveryEpochsMessage.Stamp.class, RecoveryEpochsMessage.Stamp::decode),
            new Type<>(47, RecoveryEpochsMessage.Announcement.class, RecoveryEpochsMessage.Announcement::decode),
            new Type<>(122, RecoveryEpochsMessage.Attestation.class, RecoveryEpochsMessage.Attestation::decode),
            new Type<>(150, MigrationMessage.Query.class, MigrationMessage.Query::decode),
            new Type<>(151, MigrationMessage.Report.class, MigrationMessage.Report::decode),
            new Type<>(153, UpgradeMessage.Request.class, UpgradeMessage.Request::decode),
            new Type<>(154, UpgradeMessage.Response.class, UpgradeMessage.Response::decode),
            new Type<>(152, RootCommand.RaiseClusterVersion.class, RootCommand.RaiseClusterVersion::decode),
            new Type<>(48, ReleaseMessage.Query.class, ReleaseMessage.Query::decode),
            new Type<>(49, ReleaseMessage.Grant.class, ReleaseMessage.Grant::decode),
            new Type<>(29, RootCommand.StartIdEpochs.class, RootCommand.StartIdEpochs::decode),
            new Type<>(30, StreamMessage.Metadata.class, StreamMessage.Metadata::decode),
            new Type<>(55, BanGroupRequest.class, BanGroupRequest::decode),
            new Type<>(58, RootCommand.SetRestore.class, RootCommand.SetRestore::decode),
            new Type<>(59, GroupRequest.ChangeRestore.class, GroupRequest.ChangeRestore::decode),
            new Type<>(233, RootCommand.ChangeImport.class, RootCommand.ChangeImport::decode),
            new Type<>(234, ImportRequest.class, ImportRequest::decode),
            new Type<>(130, NeighborhoodRequest.class, NeighborhoodRequest::decode),
            new Type<>(175, BallRequest.ListChanges.class, BallRequest.ListChanges::decode),
            new Type<>(176, BallRequest.Expand.class, BallRequest.Expand::decode),
            new Type<>(177, BallMessage.Poll.class, BallMessage.Poll::decode),
            new Type<>(178, BallMessage.Answer.class, BallMessage.Answer::decode),
            new Type<>(179, BallRequest.ListBans.class, BallRequest.ListBans::decode),
            new Type<>(140, GroupRequest.FindBanDecisions.class, GroupRequest.FindBanDecisions::decode),
            new Type<>(80, RootCommand.ChangeOperation.class, RootCommand.ChangeOperation::decode),
            new Type<>(81, GroupRequest.ManageOperations.class, GroupRequest.ManageOperations::decode),
            new Type<>(110, JobMessage.class, JobMessage::decode),
            new Type<>(100, StageRequest.AppendEdges.class, StageRequest.AppendEdges::decode),
            new Type<>(101, StageRequest.SealEdges.class, StageRequest.SealEdges::decode),
            new Type<>(200, StageRequest.AppendReverseEntries.class, StageRequest.AppendReverseEntries::decode),
            new Type<>(201, StageRequest.AppendBackfill.class, StageRequest.AppendBackfill::decode),
            new Type<>(215, RetentionMessage.Poll.class, RetentionMessage.Poll::decode),
            new Type<>(216, RetentionMessage.Answer.class, RetentionMessage.Answer::decode),
            new Type<>(217, StageRequest.StartRetention.class, StageRequest.StartRetention::decode),
            new Type<>(218, StageRequest.CommitRetention.class, StageRequest.CommitRetention::decode),
            new Type<>(183, RootCommand.SetClockOffsets.class, RootCommand.SetClockOffsets::decode),
            new Type<>(202, RootCommand.RecordTimes.class, RootCommand.RecordTimes::decode),
            new Type<>(205, RootCommand.StartPeriod.class, _ -> new RootCommand.StartPeriod()),
            new Type<>(206, TimeRequest.FindPeriod.class, TimeRequest.FindPeriod::decode),
            new Type<>(203, TimeRequest.FindVersion.class, TimeRequest.FindVersion::decode),
            new Type<>(204, TimeRequest.FindTimes.class, TimeRequest.FindTimes::decode),
            new Type<>(102, StageRequest.AppendChunks.class, StageRequest.AppendChunks::decode),
            new Type<>(103, StageRequest.CommitLoad.class, StageRequest.CommitLoad::decode),
            new Type<>(104, StageRequest.DropEdges.class, StageRequest.DropEdges::decode),
            new Type<>(105, StageRequest.DropChunks.class, StageRequest.DropChunks::decode),
            new Type<>(106, StageRequest.CheckChunks.class, StageRequest.CheckChunks::decode),
            new Type<>(107, StageRequest.Reserve.class, StageRequest.Reserve::decode),
            new Type<>(235, StageRequest.ReplaceStage.class, StageRequest.ReplaceStage::decode),
            new Type<>(108, StageRequest.Pause.class, StageRequest.Pause::decode),
            new Type<>(109, StageRequest.Resume.class, StageRequest.Resume::decode),
            new Type<>(97, StageRequest.Switch.class, StageRequest.Switch::decode),
            new Type<>(155, StageRequest.AppendRules.class, StageRequest.AppendRules::decode),
            new Type<>(156, StageRequest.SwitchRemoval.class, StageRequest.SwitchRemoval::decode),
            new Type<>(191, StageRequest.SetFence.class, StageRequest.SetFence::decode),
            new Type<>(192, StageRequest.EnforceFence.class, StageRequest.EnforceFence::decode),
            new Type<>(193, StageRequest.SwitchFenced.class, StageRequest.SwitchFenced::decode),
            new Type<>(98, RootCommand.ChangeStage.class, RootCommand.ChangeStage::decode),
            new Type<>(99, ReplicaMessage.StageProgress.class, ReplicaMessage.StageProgress::decode),
            new Type<>(96, StageRequest.DropStage.class, _ -> new StageRequest.DropStage()),
            new Type<>(70, MonitorMessage.Probe.class, MonitorMessage.Probe::decode),
            new Type<>(71, StreamMessage.Subscribers.class, StreamMessage.Subscribers::decode),
            new Type<>(207, MonitorMessage.ClockReading.class, MonitorMessage.ClockReading::decode),
            new Type<>(62, MonitorMessage.Reports.class, MonitorMessage.Reports::decode),
            new Type<>(63, MonitorMessage.ClusterHealth.class, MonitorMessage.ClusterHealth::decode));

    private static final IdentityHashMap<Class<?>, Integer> TYPE_IDS = new IdentityHashMap<>();

    private static final @Nullable Type<?>[] TYPES_BY_ID = new Type<?>[256];

    static {
        for (Type<?> type : TYPES) {
            if (TYPES_BY_ID[type.id()] != null) {
                throw new IllegalStateException("two message types have id=" + type.id());
            }
            TYPES_BY_ID[type.id()] = type;
            TYPE_IDS.put(type.messageClass(), type.id());
        }
    }

    private MessageCodec() {}

    public static void encode(Message message, ByteWriter writer) {
        message.encode(writer.writeVarint(Objects.requireNonNull(TYPE_IDS.get(message.getClass()))));
    }

    /** Checks the type before it decodes the fields, which bounds the nesting depth. */
    public static <T extends Message> T decode(ByteReader reader, Class<T> expectedClass) {
        int typeId = reader.readVarintBelow(TYPES_BY_ID.length);
        Type<?> type = TYPES_BY_ID[typeId];
        if (type == null) {
            throw new CorruptDataException("no message type has id=" + typeId);
        }
        if (!expectedClass.isAssignableFrom(type.messageClass())) {
            throw new CorruptDataException("found " + type.messageClass() + ", expected " + expectedClass);
        }
        return expectedClass.cast(type.decoder().apply(reader));
    }

    static void encodeIds(List<Integer> ids, ByteWriter writer) {
        writer.writeList(ids, (id, out) -> out.writeVarint(id));
    }

    static List<Integer> decodeIds(ByteReader reader) {
        return reader.readList(ByteReader::readVarint32);
    }
}
