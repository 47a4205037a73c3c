package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.api.VersionTime;
import io.stitchgraph.protocol.metadata.ClockOffsets;
import io.stitchgraph.protocol.metadata.RestoreState;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.Recovery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the root's log holds. */
public sealed interface RootCommand extends Message {
    @Override
    default boolean canWait() {
        return true;
    }

    /** Returns true if its entry must have no other command but its gap and its times. A recovery assumes that an entry makes one version at most. */
    default boolean needsOwnEntry() {
        return this instanceof ChangeStage
                || this instanceof StartPeriod
                || this instanceof ChangeImport
                || this instanceof ChangeOperation(OperationChange.ChangeBlocks _);
    }

    /**
     * The graph changes of a shard's committed entries in (fromIndex, toIndex].
     *
     * @param leaderTerm the term that the sender leads
     * @param term the term of the entry at toIndex
     * @param hasShipments whether an origin waits for the cut to include the range
     */
    record Report(
            int shardId,
            int leaderId,
            long leaderTerm,
            long fromIndex,
            long toIndex,
            long term,
            long resolvedVersion,
            Bytes changes,
            boolean hasShipments)
            implements RootCommand {
        /** The resolvedVersion of a range that only advances the cut. It is below every floor, so it expires. */
        public static final long NO_VERSION = -1;

        public Report(
                int shardId,
                int leaderId,
                long leaderTerm,
                long fromIndex,
                long toIndex,
                long term,
                long resolvedVersion,
                Bytes changes) {
            this(shardId, leaderId, leaderTerm, fromIndex, toIndex, term, resolvedVersion, changes, false);
        }

        static Report decode(ByteReader reader) {
            long header = reader.readVarint();
            return decodeAfterLeaderTerm(header >>> 1, (header & 1) != 0, reader);
        }

        /**
         * Decodes a log entry of a release before 0.6.0, which ends with a list of calls. Those of 0.3.0 have no
         * leaderTerm, which matters only before a report is logged.
         */
        static Report decodeReleased(long leaderTerm, ByteReader reader) {
            Report report = decodeAfterLeaderTerm(leaderTerm, /* hasShipments= */ false, reader);
            for (int callCount = reader.readLength(); callCount > 0; callCount--) {
                reader.readVarint32();
                reader.readLong();
            }
            return report;
        }

        private static Report decodeAfterLeaderTerm(long leaderTerm, boolean hasShipments, ByteReader reader) {
            return new Report(
                    reader.readVarint32(),
                    reader.readVarint32(),
                    leaderTerm,
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    Bytes.decode(reader),
                    hasShipments);
        }

        public Report toExpired() {
            return new Report(shardId, leaderId, leaderTerm, fromIndex, toIndex, term, NO_VERSION, Bytes.EMPTY);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(leaderTerm << 1 | (hasShipments ? 1 : 0))
                    .writeVarint(shardId)
                    .writeVarint(leaderId)
                    .writeVarint(fromIndex)
                    .writeVarint(toIndex);
            changes.encode(writer.writeVarint(term).writeVarint(resolvedVersion));
        }
    }

    /**
     * A shard leader's periodic statement of what the root no longer has to keep.
     *
     * @param retainedVersion a majority of the replicas has stored the deltas up to this version
     * @param loggedCutIndex the shard's log holds the assignments up to this index
     * @param settledVoters the shard's voters if they are the leader's target, otherwise empty
     * @param placementEpoch the epoch of the placement that has that target
     */
    record ShardProgress(
            int shardId,
            int leaderId,
            long term,
            long retainedVersion,
            long loggedCutIndex,
            List<Integer> settledVoters,
            long placementEpoch)
            implements RootCommand {
        static ShardProgress decode(ByteReader reader) {
            return decodeAfterEpoch(reader.readVarint(), reader);
        }

        /** The logs of releases before 0.5.0 have no epoch. */
        static ShardProgress decodeAfterEpoch(long placementEpoch, ByteReader reader) {
            return new ShardProgress(
                    reader.readVarint32(),
                    reader.readVarint32(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    MessageCodec.decodeIds(reader),
                    placementEpoch);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(placementEpoch)
                    .writeVarint(shardId)
                    .writeVarint(leaderId)
                    .writeVarint(term);
            MessageCodec.encodeIds(
                    settledVoters, writer.writeVarint(retainedVersion).writeVarint(loggedCutIndex));
        }
    }

    /**
     * A shard leader's statement that it has handed over the edges of its entries up to cutIndex.
     *
     * @param completeVersion a version that has no entry of the shard after cutIndex
     * @param laggingDestinations the destinations that lack some of those edges
     */
    record ShippingProgress(
            int shardId, long cutIndex, long completeVersion, List<ShippingStatus.DestinationLimit> laggingDestinations)
            implements RootCommand {
        static ShippingProgress decode(ByteReader reader) {
            return new ShippingProgress(
                    reader.readVarint32(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readList(ShippingStatus.DestinationLimit::decode));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(cutIndex).writeVarint(completeVersion);
            writer.writeList(laggingDestinations, ShippingStatus.DestinationLimit::encode);
        }
    }

    /** Tells every origin, through the root's leader, that a read waits for the edges of version. It is not logged. */
    record RequestShipping(long version) implements RootCommand {
        static RequestShipping decode(ByteReader reader) {
            return new RequestShipping(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(version);
        }
    }

    /**
     * Dates its entry and earlier ones. It makes no version.
     *
     * @param appendMillis the served time when the entry was appended
     * @param commitTimes ascending; an earlier entry may have had some of them
     */
    record RecordTimes(long appendMillis, List<VersionTime> commitTimes) implements RootCommand {
        static RecordTimes decode(ByteReader reader) {
            return new RecordTimes(reader.readVarint(), reader.readList(VersionTime::decode));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(appendMillis).writeList(commitTimes, VersionTime::encode);
        }
    }

    /** Replaces the offsets of the served time, from cluster version 7. It precedes the {@link RecordTimes} of its entry, and makes no version. */
    record SetClockOffsets(ClockOffsets offsets) implements RootCommand {
        static SetClockOffsets decode(ByteReader reader) {
            return new SetClockOffsets(ClockOffsets.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            offsets.encode(writer);
        }
    }

    /** A command that changes the {@code ClusterMetadata}. It takes effect before the reports of its entry. */
    sealed interface MetadataCommand extends RootCommand {}

    /** Returns whether a {@link SkipVersions} that follows this command belongs to it, and so must share its entry. */
    default boolean mayPrecedeGap() {
        return this instanceof SetRestore || this instanceof ChangeImport;
    }

    /** Replaces the restore in progress, and makes a version, so that servers can order the ledgers. */
    record SetRestore(@Nullable RestoreState restore) implements MetadataCommand {
        static SetRestore decode(ByteReader reader) {
            return new SetRestore(RestoreState.decodeNullable(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            RestoreState.encodeNullable(restore, writer);
        }
    }

    /** Applies step to the {@code ImportState}, and makes a version. A gap follows if it makes the cluster read-only or writable. */
    record ChangeImport(ImportStep step) implements MetadataCommand {
        static ChangeImport decode(ByteReader reader) {
            return new ChangeImport(ImportStep.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            step.encode(writer);
        }
    }

    /** Sets the cluster version, which decides the formats that servers write, unless it is higher already. It makes no version. */
    record RaiseClusterVersion(int clusterVersion) implements MetadataCommand {
        static RaiseClusterVersion decode(ByteReader reader) {
            return new RaiseClusterVersion(reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(clusterVersion);
        }
    }

    /** Makes a version without any change, at which a period of expiry starts. */
    record StartPeriod() implements MetadataCommand {
        @Override
        public void encode(ByteWriter writer) {}
    }

    /** Begins the first epoch of component ids, with a random tag. It has no effect if there is one already. */
    record StartIdEpochs(long tag) implements MetadataCommand {
        static StartIdEpochs decode(ByteReader reader) {
            return new StartIdEpochs(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(tag);
        }
    }

    /** Makes the gap's nextVersion the version, with no change to the graph, and begins an epoch of component ids. */
    record SkipVersions(VersionGap gap) implements MetadataCommand {
        static SkipVersions decode(ByteReader reader) {
            return new SkipVersions(VersionGap.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            gap.encode(writer);
        }
    }

    /**
     * The root logs nothing more from a leader of the shard in a term below minTerm.
     *
     * @param unauditedRecovery the root's own recovery if its audit is in progress, which this entry would otherwise hide
     */
    record FenceShard(int shardId, int minTerm, Recovery unauditedRecovery) implements MetadataCommand {
        public static FenceShard decode(ByteReader reader) {
            return new FenceShard(
                    reader.readVarint32(),
                    reader.readVarint32(),
                    Recovery.values()[reader.readVarintBelow(Recovery.values().length)]);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(minTerm).writeVarint(unauditedRecovery.ordinal());
        }
    }

    /** A change to the table of operations. It makes no version. */
    record ChangeOperation(OperationChange change) implements RootCommand {
        static ChangeOperation decode(ByteReader reader) {
            return new ChangeOperation(OperationRequest.Codec.decode(reader, OperationChange.class));
        }

        @Override
        public void encode(ByteWriter writer) {
            OperationRequest.Codec.encode(change, writer);
        }
    }

    /** A step of a label stage, which may make a version. */
    record ChangeStage(StageRequest.ForRoot step) implements RootCommand {
        static ChangeStage decode(ByteReader reader) {
            return new ChangeStage(MessageCodec.decode(reader, StageRequest.ForRoot.class));
        }

        @Override
        public void encode(ByteWriter writer) {
            MessageCodec.encode(step, writer);
        }
    }

    /** A placement, in the root's log or on its way to a server that has an older one. */
    record SetPlacement(Placement placement) implements RootCommand {
        static SetPlacement decode(ByteReader reader) {
            return new SetPlacement(Placement.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            placement.encode(writer);
        }
    }
}
