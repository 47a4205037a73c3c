package io.stitchgraph.protocol.root.state;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.ImportState;
import io.stitchgraph.protocol.api.ImportStep;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import io.stitchgraph.protocol.metadata.ClusterMetadata.IdEpoch;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.operation.OperationTable;
import io.stitchgraph.protocol.operation.RemovalTable;
import io.stitchgraph.protocol.operation.Settings;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The part of the root's replicated state that maintains the {@link ClusterMetadata} and holds the operations. Owned by the event loop. */
final class MetadataState {
    /** Format 1 has no cluster version. */
    private static final int RELEASE_060_FORMAT_VERSION = 2;

    /** Written from cluster version 7. */
    private static final int FORMAT_VERSION = 3;

    /** The sequence number of each home shard's last label at version. */
    private record LabelCounts(long version, int[] sequences) {
        static LabelCounts decode(ByteReader reader) {
            return new LabelCounts(reader.readVarint(), Labels.decodeSequences(reader));
        }

        void encode(ByteWriter writer) {
            Labels.encodeSequences(sequences, writer.writeVarint(version));
        }
    }

    /** Oldest first. It reaches back to before the entries that a lost majority can have replaced. */
    private final ArrayDeque<LabelCounts> recentCounts = new ArrayDeque<>();

    private RecoveryState recoveryState = new RecoveryState();
    private ClusterMetadata metadata;
    private RootStage stage = RootStage.NONE;
    private OperationTable operations = OperationTable.EMPTY;
    private BlockList blocks = BlockList.EMPTY;
    private RemovalTable removals = RemovalTable.EMPTY;
    private Settings settings = Settings.NONE;
    private List<Long> periodVersions = List.of();
    private ImportState imports = ImportState.NONE;
    private int clusterVersion;
    private long upgradeVersion;
    /** Counts from this object's creation. Only the leader uses it, to match its steps with their commits. */
    private long restoreStepCount;

    /** Like restoreStepCount, for the steps that callers have requested. */
    private long importStepCount;

    /** Creates the state of a new root, or of one that release 0.3.0 has stored. */
    MetadataState(List<VersionGap> gaps, long version, int[] sequences) {
        this(ClusterMetadata.EMPTY, List.of(new LabelCounts(version, sequences)));
        gaps.forEach(gap -> metadata = metadata.withGap(gap));
    }

    private MetadataState(ClusterMetadata metadata, List<LabelCounts> counts) {
        this.metadata = metadata;
        recentCounts.addAll(counts);
    }

    static MetadataState decode(ByteReader reader) {
        int formatVersion = reader.readByte();
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new IllegalStateException(
                    "the root's ledger has formatVersion=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
        var state = new MetadataState(ClusterMetadata.decode(reader), reader.readList(LabelCounts::decode));
        state.recoveryState = RecoveryState.decode(reader);
        state.operations = OperationTable.decode(reader);
        state.stage = RootStage.decode(reader);
        state.clusterVersion = formatVersion == 1 ? 0 : reader.readVarint32();
        state.upgradeVersion = formatVersion == 1 ? 0 : reader.readVarint();
        state.blocks = formatVersion == 1 ? BlockList.EMPTY : BlockList.decode(reader);
        state.removals = formatVersion == 1 ? RemovalTable.EMPTY : RemovalTable.decode(reader);
        state.settings = formatVersion == 1 ? Settings.NONE : Settings.decode(reader);
        state.periodVersions = formatVersion == 1 ? List.of() : reader.readList(ByteReader::readVarint);
        state.imports = formatVersion == 1 ? ImportState.NONE : ImportState.decode(reader);
        if (formatVersion >= FORMAT_VERSION) {
            state.stage = state.stage.withFence(RootFence.decode(reader));
        }
        return state;
    }

    void encode(ByteWriter writer) {
        int formatVersion =
                clusterVersion < ClusterVersionRange.RELEASE_070 ? RELEASE_060_FORMAT_VERSION : FORMAT_VERSION;
        metadata.encode(writer.writeByte(formatVersion));
        writer.writeList(List.copyOf(recentCounts), LabelCounts::encode);
        recoveryState.encode(writer);
        operations.encode(writer);
        stage.encode(writer);
        writer.writeVarint(clusterVersion).writeVarint(upgradeVersion);
        blocks.encode(writer);
        removals.encode(writer);
        settings.encode(writer);
        writer.writeList(periodVersions, (version, output) -> output.writeVarint(version));
        imports.encode(writer);
        if (formatVersion >= FORMAT_VERSION) {
            stage.fence().encode(writer);
        }
    }

    int getClusterVersion() {
        return clusterVersion;
    }

    long getUpgradeVersion() {
        return upgradeVersion;
    }

    Settings getSettings() {
        return settings;
    }

    void replaceSettings(Settings newSettings) {
        settings = newSettings.revision() == settings.revision() + 1 ? newSettings : settings;
    }

    List<Long> getPeriodVersions() {
        return periodVersions;
    }

    BlockList getBlocks() {
        return blocks;
    }

    void setBlocks(BlockList blocks) {
        this.blocks = blocks;
    }

    RemovalTable getRemovals() {
        return removals;
    }

    void setRemovals(RemovalTable removals) {
        this.removals = removals;
    }

    ImportState getImports() {
        return imports;
    }

    void setImports(ImportState imports) {
        this.imports = imports;
    }

    long getImportStepCount() {
        return importStepCount;
    }

    RootStage getStage() {
        return stage;
    }

    void setStage(RootStage stage) {
        this.stage = stage;
    }

    RecoveryState getRecoveryState() {
        return recoveryState;
    }

    ClusterMetadata getMetadata() {
        return metadata;
    }

    OperationTable getOperations() {
        return operations;
    }

    void setOperations(OperationTable operations) {
        this.operations = operations;
    }

    long getRestoreStepCount() {
        return restoreStepCount;
    }

    /** Called for each entry that changes the version, after its commands. */
    void recordVersion(long version, int[] sequences) {
        if (recentCounts.size() > RootState.MAX_ENTRIES_IN_FLIGHT) {
            recentCounts.removeFirst();
        }
        recentCounts.addLast(new LabelCounts(version, sequences));
    }

    /** Applies a command that precedes the reports of its entry. A gap must be resolved. */
    void applyCommand(RootCommand.MetadataCommand command) {
        switch (command) {
            case RootCommand.SetRestore change -> {
                metadata = metadata.withRestore(change.restore());
                restoreStepCount++;
            }
            case RootCommand.ChangeImport(ImportStep step) ->
                importStepCount +=
                        step instanceof ImportStep.RecordRestore || step.equals(ImportStep.Finish.FENCE) ? 0 : 1;
            case RootCommand.SkipVersions(VersionGap gap) -> applyGap(gap);
            case RootCommand.RaiseClusterVersion raise -> {
                ClusterVersionRange.requireSupport(raise.clusterVersion());
                LabelCounts counts = recentCounts.getLast();
                if (clusterVersion == 0 && Arrays.stream(counts.sequences()).anyMatch(sequence -> sequence > 0)) {
                    upgradeVersion = counts.version();
                }
                clusterVersion = Math.max(clusterVersion, raise.clusterVersion());
            }
            case RootCommand.StartPeriod _ ->
                periodVersions = Stream.concat(
                                periodVersions.stream(),
                                Stream.of(recentCounts.getLast().version() + 1))
                        .toList();
            case RootCommand.FenceShard fence -> recoveryState.applyFence(fence);
            case RootCommand.StartIdEpochs start -> {
                if (metadata.idEpochs().isEmpty()) {
                    metadata = metadata.withIdEpoch(
                            new IdEpoch(start.tag(), recentCounts.getLast().sequences()));
                }
            }
        }
    }

    /** The labels of the unreadable versions join the new epoch, since a lost history may have shown their ids. */
    private void applyGap(VersionGap gap) {
        metadata = metadata.withGap(gap)
                .withUnusedRange(new VersionGap(recentCounts.getLast().version(), gap.nextVersion()));
        recoveryState.markAudited();
        if (metadata.idEpochs().isEmpty()) {
            return;
        }
        LabelCounts lastReadable = recentCounts.getFirst();
        for (LabelCounts counts : recentCounts) {
            if (counts.version() <= gap.lastReadableVersion()) {
                lastReadable = counts;
            }
        }
        long previousTag = metadata.idEpochs().getLast().tag();
        long tag = Hashing.komihash5_0().hashLongLongToLong(previousTag, gap.nextVersion()) & IdEpoch.TAG_MASK;
        metadata = metadata.withIdEpoch(new IdEpoch(tag, lastReadable.sequences()));
    }
}
