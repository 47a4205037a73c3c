package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.placement.Placement;
import java.util.List;
import java.util.random.RandomGenerator;

/** What the root's log holds. */
public sealed interface RootCommand extends Message {
    /**
     * The graph changes of a shard's committed entries in (fromIndex, toIndex].
     *
     * @param term the term of the entry at toIndex
     * @param calls the writes in the range that the root's leader acknowledges, instead of the shard's
     */
    record Report(
            int shardId,
            int leaderId,
            long fromIndex,
            long toIndex,
            long term,
            long resolvedVersion,
            Bytes changes,
            List<CallId> calls)
            implements RootCommand {
        static Report decode(ByteReader reader) {
            return new Report(
                    reader.readVarint32(),
                    reader.readVarint32(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    Bytes.decode(reader),
                    reader.readList(CallId::decode));
        }

        public Report withoutCalls() {
            return new Report(shardId, leaderId, fromIndex, toIndex, term, resolvedVersion, changes, List.of());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId)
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
     */
    record ShardProgress(
            int shardId,
            int leaderId,
            long term,
            long retainedVersion,
            long loggedCutIndex,
            List<Integer> settledVoters)
            implements RootCommand {
        static ShardProgress decode(ByteReader reader) {
            return new ShardProgress(
                    reader.readVarint32(),
                    reader.readVarint32(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    MessageCodec.decodeIds(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(shardId).writeVarint(leaderId).writeVarint(term);
            MessageCodec.encodeIds(
                    settledVoters, writer.writeVarint(retainedVersion).writeVarint(loggedCutIndex));
        }
    }

    /**
     * The root's first entry after a forced verification. The version becomes nextVersion, with no change to the graph,
     * so that no number of a lost version is used again. journal/forced-verification.md has the design.
     *
     * @param lastReadableVersion the versions between this and nextVersion, both excluded, cannot be read
     */
    record SkipVersions(long lastReadableVersion, long nextVersion) implements RootCommand {
        /** The bits of a version above these count the gaps before it. */
        private static final int SEQUENCE_BITS = 45;

        /** Versions stay below 2^53. */
        public static final int MAX_GAP_COUNT = 255;

        /** The offset is random, because a lost history may have had a gap of its own at the same position. */
        public static SkipVersions createAfter(long lastReadableVersion, long version, RandomGenerator random) {
            long baseVersion = (countGapsBefore(version) + 1) << SEQUENCE_BITS;
            return new SkipVersions(lastReadableVersion, baseVersion + random.nextLong(1L << (SEQUENCE_BITS - 1)));
        }

        public static long countGapsBefore(long version) {
            return version >> SEQUENCE_BITS;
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
