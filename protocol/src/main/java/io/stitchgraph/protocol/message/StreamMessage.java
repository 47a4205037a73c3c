package io.stitchgraph.protocol.message;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages that carry versions from the root to every server. */
public sealed interface StreamMessage extends Message {
    /**
     * Renews a subscription, and asks for a heartbeat.
     *
     * @param isForRoot true if addressed to a root replica, false if addressed to a relay
     * @param overviewId the id of the subscriber's newest {@link ClusterOverview}
     * @param metadataVersion the version of the subscriber's {@link Ledger}
     */
    record Subscribe(
            boolean isForRoot, List<Integer> shardIds, long placementEpoch, long overviewId, long metadataVersion)
            implements StreamMessage {
        static Subscribe decode(ByteReader reader) {
            return new Subscribe(
                    reader.readBoolean(),
                    MessageCodec.decodeIds(reader),
                    reader.readVarint(),
                    reader.readLong(),
                    reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            MessageCodec.encodeIds(shardIds, writer.writeBoolean(isForRoot));
            writer.writeVarint(placementEpoch).writeLong(overviewId).writeLong(metadataVersion);
        }
    }

    /**
     * Asks a relay of another group to receive the updates of shardIds. It needs cluster version 7.
     *
     * @param afterVersion the version after which the relay should send its updates for a moment, or {@link #NO_UPDATES}
     */
    record BackupSubscribe(List<Integer> shardIds, long afterVersion) implements StreamMessage {
        public static final long NO_UPDATES = 0;

        static BackupSubscribe decode(ByteReader reader) {
            return new BackupSubscribe(MessageCodec.decodeIds(reader), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            MessageCodec.encodeIds(shardIds, writer);
            writer.writeVarint(afterVersion);
        }
    }

    /** An answer to {@link BackupSubscribe}. The receiver also gets update from its own relay, and passes on only that. */
    record BackupUpdate(VersionUpdate update) implements StreamMessage {
        static BackupUpdate decode(ByteReader reader) {
            return new BackupUpdate(VersionUpdate.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            update.encode(writer);
        }
    }

    /**
     * A report that takes two relays. Unlike another repeated report, it gets no answer, because both relays deliver its
     * assignment. It needs cluster version 7.
     *
     * @param isForRoot true if addressed to the root's leader, false if addressed to a relay
     */
    record HedgedReport(boolean isForRoot, RootCommand.Report report) implements StreamMessage {
        static HedgedReport decode(ByteReader reader) {
            return new HedgedReport(reader.readBoolean(), MessageCodec.decode(reader, RootCommand.Report.class));
        }

        @Override
        public void encode(ByteWriter writer) {
            MessageCodec.encode(report, writer.writeBoolean(isForRoot));
        }
    }

    /** The subscribers of the root's leader, which its successor needs in order to publish at once. */
    record Subscribers(List<Subscriber> subscribers) implements StreamMessage {
        static Subscribers decode(ByteReader reader) {
            return new Subscribers(reader.readList(Subscriber::decode));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeList(subscribers, Subscriber::encode);
        }
    }

    /** A server, and the shards whose updates it receives. */
    record Subscriber(int serverId, List<Integer> shardIds) {
        static Subscriber decode(ByteReader reader) {
            return new Subscriber(reader.readVarint32(), MessageCodec.decodeIds(reader));
        }

        void encode(ByteWriter writer) {
            MessageCodec.encodeIds(shardIds, writer.writeVarint(serverId));
        }
    }

    /**
     * The changes in (previousVersion, version] that concern one subscriber. In a heartbeat the two are equal.
     *
     * @param digest the version's {@code ChangeDigest}, or empty if the version is too large to have one
     * @param banHashes an int for each key whose ban state the version changes, with its short hash, or null if they are unknown
     * @param blockVersion the version of the last change of the blocks, or 0
     */
    record VersionUpdate(
            int rootLeaderId,
            long rootTerm,
            long previousVersion,
            long version,
            List<HeavyUpdate> heavyUpdates,
            Bytes digest,
            @Nullable Bytes banHashes,
            ShippingStatus shipping,
            long blockVersion,
            List<ShardUpdate> shardUpdates)
            implements StreamMessage {
        static VersionUpdate decode(ByteReader reader) {
            return new VersionUpdate(
                    reader.readVarint32(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readList(StreamMessage::decodeComponent),
                    Bytes.decode(reader),
                    reader.readBoolean() ? Bytes.decode(reader) : null,
                    ShippingStatus.decode(reader),
                    reader.readVarint(),
                    reader.readList(ShardUpdate::decode));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(rootLeaderId)
                    .writeVarint(rootTerm)
                    .writeVarint(previousVersion)
                    .writeVarint(version);
            digest.encode(writer.writeList(heavyUpdates, StreamMessage::encodeComponent));
            writer.writeBoolean(banHashes != null);
            if (banHashes != null) {
                banHashes.encode(writer);
            }
            shipping.encode(writer);
            writer.writeVarint(blockVersion).writeList(shardUpdates, ShardUpdate::encode);
        }

        /** Returns an update without changes that has this one's version, shipping status and cuts. */
        public VersionUpdate toHeartbeat() {
            return new VersionUpdate(
                    rootLeaderId,
                    rootTerm,
                    version,
                    version,
                    List.of(),
                    Bytes.EMPTY,
                    /* banHashes= */ null,
                    shipping,
                    blockVersion,
                    shardUpdates.stream().map(ShardUpdate::toPosition).toList());
        }

        public VersionUpdate withShardUpdates(List<ShardUpdate> updates) {
            return new VersionUpdate(
                    rootLeaderId,
                    rootTerm,
                    previousVersion,
                    version,
                    heavyUpdates,
                    digest,
                    banHashes,
                    shipping,
                    blockVersion,
                    updates);
        }
    }

    /** The root leader's soft state, for routing and for status. shardLeaders has -1 for an unknown leader. */
    record ClusterOverview(
            long overviewId,
            List<Integer> shardLeaders,
            long nodeCount,
            long componentCount,
            List<HeavyUpdate> largestComponents,
            long operationRevision,
            int clusterVersion,
            long upgradeVersion)
            implements StreamMessage {
        public static final ClusterOverview EMPTY = new ClusterOverview(0, List.of(), 0, 0, List.of(), 0, 0, 0);

        static ClusterOverview decode(ByteReader reader) {
            return new ClusterOverview(
                    reader.readLong(),
                    reader.readList(in -> (int) (in.readVarint() - 1)),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readList(StreamMessage::decodeComponent),
                    reader.readVarint(),
                    reader.readVarint32(),
                    reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeLong(overviewId).writeList(shardLeaders, (id, out) -> out.writeVarint(id + 1L));
            writer.writeVarint(nodeCount).writeVarint(componentCount);
            writer.writeList(largestComponents, StreamMessage::encodeComponent).writeVarint(operationRevision);
            writer.writeVarint(clusterVersion).writeVarint(upgradeVersion);
        }
    }

    /** The root's metadata as of version. */
    record Metadata(long version, ClusterMetadata content, long oldestVersion, ImportState imports)
            implements StreamMessage {
        /** Covers no version. */
        public static final Metadata UNKNOWN = new Metadata(-VersionGap.MIN_DISTANCE, ClusterMetadata.EMPTY);

        /** For a cluster without retention. Otherwise oldestVersion is the first version that retention has kept. */
        public Metadata(long version, ClusterMetadata content) {
            this(version, content, 0, ImportState.NONE);
        }

        static Metadata decode(ByteReader reader) {
            return new Metadata(
                    reader.readVarint(),
                    ClusterMetadata.decode(reader),
                    reader.readVarint(),
                    ImportState.decode(reader));
        }

        public boolean coversVersion(long readVersion) {
            return readVersion < version + VersionGap.MIN_DISTANCE;
        }

        @Override
        public void encode(ByteWriter writer) {
            content.encode(writer.writeVarint(version));
            imports.encode(writer.writeVarint(oldestVersion));
        }
    }

    /** Asks a relay to pass command to the root's leader. */
    record Forward(RootCommand command) implements StreamMessage {
        static Forward decode(ByteReader reader) {
            return new Forward(MessageCodec.decode(reader, RootCommand.class));
        }

        @Override
        public void encode(ByteWriter writer) {
            MessageCodec.encode(command, writer);
        }
    }

    /** Asks any server for its placement, if that is newer than epoch. */
    record FetchPlacement(long epoch) implements StreamMessage {
        static FetchPlacement decode(ByteReader reader) {
            return new FetchPlacement(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(epoch);
        }
    }

    static HeavyUpdate decodeComponent(ByteReader reader) {
        return new HeavyUpdate(reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    static void encodeComponent(HeavyUpdate component, ByteWriter writer) {
        writer.writeVarint(component.label()).writeVarint(component.size()).writeVarint(component.bannedCount());
    }
}
