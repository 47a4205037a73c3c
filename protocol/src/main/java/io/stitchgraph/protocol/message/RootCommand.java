package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.operation.OperationChange;
import io.stitchgraph.protocol.operation.OperationRequest;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.Recovery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the root's log holds. */
public sealed interface RootCommand extends Message {
    /**
     * The graph changes of a shard's committed entries in (fromIndex, toIndex].
     *
     * @param leaderTerm the term that the sender leads
     * @param term the term of the entry at toIndex
     * @param calls the writes in the range that the root's leader acknowledges, instead of the shard's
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
            List<CallId> calls)
            implements RootCommand {
        /** The resolvedVersion of a range that only advances the cut. It is below every floor, so it expires. */
        public static final long NO_VERSION = -1;

        static Report decode(ByteReader reader) {
            return decodeAfterLeaderTerm(reader.readVarint(), reader);
        }

        /** The log entries of release 0.3.0 have no leaderTerm, which matters only before a report is logged. */
        static Report decodeAfterLeaderTerm(long leaderTerm, ByteReader reader) {
            return new Report(
                    reader.readVarint32(),
                    reader.readVarint32(),
                    leaderTerm,
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    Bytes.decode(reader),
                    reader.readList(CallId::decode));
        }

        public Report toExpired() {
            return new Report(shardId, leaderId, leaderTerm, fromIndex, toIndex, term, NO_VERSION, Bytes.EMPTY, calls);
        }

        public Report withoutCalls() {
            return new Report(
                    shardId, leaderId, leaderTerm, fromIndex, toIndex, term, resolvedVersion, changes, List.of());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(leaderTerm)
                    .writeVarint(shardId)
                    .writeVarint(leaderId)
                    .writeVarint(fromIndex)
                    .writeVarint(toIndex);
            changes.encode(writer.writeVarint(term).writeVarint(resolvedVersion));
            writer.writeList(calls, CallId::encode);
        }
    }

    /** A gateway's call. */
    record CallId(int serverId, long callId) {
        static CallId decode(ByteReader reader) {
            return new CallId(reader.readVarint32(), reader.readLong());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(serverId).writeLong(callId);
        }
    }

    /**
     * A shard leader's periodic statement of what the root no longer has to keep.
     *
     * @param retainedVersion a majority of the replicas has stored the deltas up to this version
     * @param loggedCutIndex the shard's log holds the outcomes up to this index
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

    /** A command that changes the {@link RootLedger}. It takes effect before the reports of its entry. */
    sealed interface LedgerCommand extends RootCommand {}

    /** Replaces the restore in progress, and makes a version, so that servers can order the ledgers. */
    record SetRestore(@Nullable RestoreState restore) implements LedgerCommand {
        static SetRestore decode(ByteReader reader) {
            return new SetRestore(RestoreState.decodeNullable(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            RestoreState.encodeNullable(restore, writer);
        }
    }

    /** Begins the first epoch of component ids, with a random tag. It has no effect if there is one already. */
    record StartIdEpochs(long tag) implements LedgerCommand {
        static StartIdEpochs decode(ByteReader reader) {
            return new StartIdEpochs(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(tag);
        }
    }

    /**
     * Makes nextVersion the version, with no change to the graph, and begins an epoch of component ids. So no version
     * number or id of a lost history is used again. journal/version-gaps.md has the design.
     *
     * @param lastReadableVersion the versions between this and nextVersion, both excluded, cannot be read
     */
    record SkipVersions(long lastReadableVersion, long nextVersion) implements LedgerCommand {
        /** Each gap raises the version by at least this much. */
        public static final long MIN_DISTANCE = 1L << 22;

        /** The lastReadableVersion of a gap that leaves every earlier version readable. */
        public static final long NOTHING_LOST = Long.MAX_VALUE;

        /** 2020-01-01T00:00:00Z. */
        private static final long CLOCK_ORIGIN_MILLIS = 1_577_836_800_000L;

        /** Far more than the root can commit, so the clock is ahead of every history. */
        private static final long VERSIONS_PER_MILLISECOND = 2048;

        /** The year 2089. It leaves half of the versions below 2^53 to gaps without a usable clock. */
        private static final long MAX_CLOCK_VERSION = 1L << 52;

        private static final long MAX_CLOCK_LAG = 600_000 * VERSIONS_PER_MILLISECOND;

        /** Without a usable clock a gap skips this many versions, two years' worth, and a random part of 16 times that. */
        private static final long BLIND_DISTANCE = 1L << 36;

        /** Chooses nextVersion by the wall clock, so that gaps take no more of the range however many there are. */
        public static SkipVersions createAfter(long lastReadableVersion, long version, Platform platform) {
            long clockVersion = (platform.epochMillis().getAsLong() - CLOCK_ORIGIN_MILLIS) * VERSIONS_PER_MILLISECOND;
            long nextVersion = clockVersion > Math.max(BLIND_DISTANCE, version - MAX_CLOCK_LAG)
                            && clockVersion < MAX_CLOCK_VERSION
                    ? Math.max(version, clockVersion) + platform.random().nextLong(MIN_DISTANCE, 2 * MIN_DISTANCE)
                    : version + platform.random().nextLong(BLIND_DISTANCE, 16 * BLIND_DISTANCE);
            return new SkipVersions(lastReadableVersion, nextVersion);
        }

        /** Returns the gap that this command makes at version, which may be later than the one it was created at. */
        public SkipVersions resolveAt(long version) {
            return new SkipVersions(
                    Math.min(lastReadableVersion, version), Math.max(nextVersion, version + MIN_DISTANCE));
        }

        public static SkipVersions decode(ByteReader reader) {
            return new SkipVersions(reader.readVarint(), reader.readVarint());
        }

        public boolean contains(long version) {
            return version > lastReadableVersion && version < nextVersion;
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(lastReadableVersion).writeVarint(nextVersion);
        }
    }

    /**
     * The root logs nothing more from a leader of the shard in a term below minTerm.
     *
     * @param unauditedRecovery the root's own recovery if its audit is in progress, which this entry would otherwise hide
     */
    record FenceShard(int shardId, int minTerm, Recovery unauditedRecovery) implements LedgerCommand {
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

    /** A step of a label stage, which may make a version. It is the only command of its entry. */
    record ChangeStage(StageOperation.ForRoot step) implements RootCommand {
        static ChangeStage decode(ByteReader reader) {
            return new ChangeStage(MessageCodec.decode(reader, StageOperation.ForRoot.class));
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
