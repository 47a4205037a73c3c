package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What each server reports about itself to the root, and the root's summary of all servers. Both are soft state. Clocks
 * differ between servers, so a time travels as an age.
 */
public sealed interface MonitorMessage extends Message {
    /** A server is down after this much silence. */
    long DOWN_MILLIS = 3000;

    /**
     * One server's state.
     *
     * @param reportId differs between the reports of one server, so that a forwarded copy can be recognized
     * @param epochMillis the server's wall clock
     * @param isReady false while the server warms up or drains, has a stalled disk, or has stopped its replicas for lack of room
     * @param isIdle whether the server has had no calls or new versions for a while
     * @param hasChecks whether its gateway has served several checks since its previous report
     * @param accessDigest stands for its tokens and placeholders
     * @param movingGroups what its replicas know of the groups that are moving, whose voters the placement does not tell
     * @param unverifiedGroupIds the groups in which its replica cannot count towards a majority
     */
    record Report(
            int serverId,
            long reportId,
            long epochMillis,
            long placementEpoch,
            Capacity capacity,
            boolean isReady,
            boolean isDiskStalled,
            boolean isDiverged,
            boolean isIdle,
            Latencies latencies,
            boolean hasChecks,
            long accessDigest,
            List<GroupVoters> movingGroups,
            List<Integer> unverifiedGroupIds) {
        static Report decode(ByteReader reader) {
            return new Report(
                    reader.readVarint32(),
                    reader.readLong(),
                    reader.readLong(),
                    reader.readVarint(),
                    Capacity.decode(reader),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    Latencies.decode(reader),
                    reader.readBoolean(),
                    reader.readLong(),
                    reader.readList(GroupVoters::decode),
                    MessageCodec.decodeIds(reader));
        }

        public boolean canAcceptReplica() {
            return capacity.exhaustion() == null && !isDiskStalled && !isDiverged;
        }

        void encode(ByteWriter writer) {
            capacity.encode(writer.writeVarint(serverId)
                    .writeLong(reportId)
                    .writeLong(epochMillis)
                    .writeVarint(placementEpoch));
            writer.writeBoolean(isReady)
                    .writeBoolean(isDiskStalled)
                    .writeBoolean(isDiverged)
                    .writeBoolean(isIdle);
            latencies.encode(writer);
            writer.writeBoolean(hasChecks).writeLong(accessDigest).writeList(movingGroups, GroupVoters::encode);
            MessageCodec.encodeIds(unverifiedGroupIds, writer);
        }
    }

    /** The voters of a group, as one replica's log has them. */
    record GroupVoters(int groupId, long term, boolean isLeader, List<Integer> voterIds) {
        static GroupVoters decode(ByteReader reader) {
            return new GroupVoters(
                    reader.readVarint32(), reader.readVarint(), reader.readBoolean(), MessageCodec.decodeIds(reader));
        }

        void encode(ByteWriter writer) {
            MessageCodec.encodeIds(
                    voterIds, writer.writeVarint(groupId).writeVarint(term).writeBoolean(isLeader));
        }
    }

    /** A root replica's wall clock, for a new leader that has no reports yet. */
    record ClockReading(long epochMillis) implements MonitorMessage {
        static ClockReading decode(ByteReader reader) {
            return new ClockReading(reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeLong(epochMillis);
        }
    }

    /** Measures a round trip. The reply repeats sentNanos. */
    record Probe(boolean isReply, long sentNanos) implements MonitorMessage {
        static Probe decode(ByteReader reader) {
            return new Probe(reader.readBoolean(), reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeBoolean(isReply).writeLong(sentNanos);
        }
    }

    /** A report, and the time since it was made. */
    record AgedReport(Report report, long ageMillis) {
        static AgedReport decode(ByteReader reader) {
            return new AgedReport(Report.decode(reader), reader.readVarint());
        }

        void encode(ByteWriter writer) {
            report.encode(writer);
            writer.writeVarint(ageMillis);
        }
    }

    /** The sender's report and those that it forwards. The answer is a {@link ClusterHealth}, if the receiver has one. */
    record Reports(List<AgedReport> reports) implements MonitorMessage {
        static Reports decode(ByteReader reader) {
            return new Reports(reader.readList(AgedReport::decode));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeList(reports, AgedReport::encode);
        }
    }

    /** A server whose reports are overdue, and the time since its last one. */
    record MissedHeartbeat(int serverId, long durationMillis) {
        static MissedHeartbeat decode(ByteReader reader) {
            return new MissedHeartbeat(reader.readVarint32(), reader.readVarint());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(serverId).writeVarint(durationMillis);
        }
    }

    /**
     * The state of all servers ageMillis ago. It lists only the exceptions, so it stays small in a large cluster.
     *
     * @param exhaustion the reason for which writes are refused
     * @param exhaustionIds the servers that are up and have a shortage of their own
     * @param suspendedIds the servers whose replicas must stop for lack of capacity, because the others continue
     * @param stalledIds the servers that are up and whose disk has stalled
     * @param hasChecks whether any gateway serves checks, to which bulk work must yield
     * @param differingIds the servers whose tokens or placeholders are not the most common ones
     */
    record ClusterHealth(
            long ageMillis,
            List<MissedHeartbeat> missedHeartbeats,
            @Nullable ResourceExhaustion exhaustion,
            List<Integer> exhaustionIds,
            List<Integer> suspendedIds,
            List<Integer> stalledIds,
            ExcludedServers excludedServers,
            boolean hasChecks,
            List<Integer> differingIds)
            implements MonitorMessage {
        static ClusterHealth decode(ByteReader reader) {
            return new ClusterHealth(
                    reader.readVarint(),
                    reader.readList(MissedHeartbeat::decode),
                    ResourceExhaustion.decodeNullable(reader),
                    MessageCodec.decodeIds(reader),
                    MessageCodec.decodeIds(reader),
                    MessageCodec.decodeIds(reader),
                    ExcludedServers.decode(reader),
                    reader.readBoolean(),
                    MessageCodec.decodeIds(reader));
        }

        public Set<Integer> getDownServerIds() {
            return missedHeartbeats.stream()
                    .filter(missedHeartbeat -> missedHeartbeat.durationMillis() >= DOWN_MILLIS)
                    .map(MissedHeartbeat::serverId)
                    .collect(Collectors.toSet());
        }

        public ClusterHealth withAge(long newAgeMillis) {
            return new ClusterHealth(
                    newAgeMillis,
                    missedHeartbeats,
                    exhaustion,
                    exhaustionIds,
                    suspendedIds,
                    stalledIds,
                    excludedServers,
                    hasChecks,
                    differingIds);
        }

        @Override
        public void encode(ByteWriter writer) {
            ResourceExhaustion.encodeNullable(
                    exhaustion, writer.writeVarint(ageMillis).writeList(missedHeartbeats, MissedHeartbeat::encode));
            MessageCodec.encodeIds(exhaustionIds, writer);
            MessageCodec.encodeIds(suspendedIds, writer);
            MessageCodec.encodeIds(stalledIds, writer);
            excludedServers.encode(writer);
            MessageCodec.encodeIds(differingIds, writer.writeBoolean(hasChecks));
        }
    }
}
