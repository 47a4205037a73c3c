package io.stitchgraph.protocol.root;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.core.Labels;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.RootCommand;
import io.stitchgraph.protocol.message.RootCommand.SkipVersions;
import io.stitchgraph.protocol.message.RootLedger;
import io.stitchgraph.protocol.message.RootLedger.IdEpoch;
import io.stitchgraph.protocol.operation.OperationTable;
import java.util.ArrayDeque;
import java.util.List;

/** The part of the root's replicated state that maintains the {@link RootLedger} and holds the operations. Owned by the event loop. */
final class LedgerState {
    private static final int FORMAT_VERSION = 1;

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
    private RootLedger ledger;
    private RootStage stage = RootStage.NONE;
    private OperationTable operations = OperationTable.EMPTY;
    /** Counts from this object's creation. Only the leader uses it, to match its steps with their commits. */
    private long restoreStepCount;

    /** Creates the state of a new root, or of one that release 0.3.0 has stored. */
    LedgerState(List<SkipVersions> gaps, long version, int[] sequences) {
        this(RootLedger.EMPTY, List.of(new LabelCounts(version, sequences)));
        gaps.forEach(gap -> ledger = ledger.withGap(gap));
    }

    private LedgerState(RootLedger ledger, List<LabelCounts> counts) {
        this.ledger = ledger;
        recentCounts.addAll(counts);
    }

    static LedgerState decode(ByteReader reader) {
        int formatVersion = reader.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "the root's ledger has formatVersion=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
        var state = new LedgerState(RootLedger.decode(reader), reader.readList(LabelCounts::decode));
        state.recoveryState = RecoveryState.decode(reader);
        state.operations = OperationTable.decode(reader);
        state.stage = RootStage.decode(reader);
        return state;
    }

    void encode(ByteWriter writer) {
        ledger.encode(writer.writeByte(FORMAT_VERSION));
        writer.writeList(List.copyOf(recentCounts), LabelCounts::encode);
        recoveryState.encode(writer);
        operations.encode(writer);
        stage.encode(writer);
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

    RootLedger getLedger() {
        return ledger;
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
        if (recentCounts.size() > RootLeader.MAX_ENTRIES_IN_FLIGHT) {
            recentCounts.removeFirst();
        }
        recentCounts.addLast(new LabelCounts(version, sequences));
    }

    /** Applies a command that precedes the reports of its entry. A gap must be resolved. */
    void applyCommand(RootCommand.LedgerCommand command) {
        switch (command) {
            case RootCommand.SetRestore change -> {
                ledger = ledger.withRestore(change.restore());
                restoreStepCount++;
            }
            case SkipVersions gap -> applyGap(gap);
            case RootCommand.FenceShard fence -> recoveryState.applyFence(fence);
            case RootCommand.StartIdEpochs start -> {
                if (ledger.idEpochs().isEmpty()) {
                    ledger = ledger.withIdEpoch(
                            new IdEpoch(start.tag(), recentCounts.getLast().sequences()));
                }
            }
        }
    }

    /** The labels of the unreadable versions join the new epoch, since a lost history may have shown their ids. */
    private void applyGap(SkipVersions gap) {
        ledger = ledger.withGap(gap)
                .withUnusedRange(new SkipVersions(recentCounts.getLast().version(), gap.nextVersion()));
        recoveryState.markAudited();
        if (ledger.idEpochs().isEmpty()) {
            return;
        }
        LabelCounts lastReadable = recentCounts.getFirst();
        for (LabelCounts counts : recentCounts) {
            if (counts.version() <= gap.lastReadableVersion()) {
                lastReadable = counts;
            }
        }
        long previousTag = ledger.idEpochs().getLast().tag();
        long tag = Hashing.komihash5_0().hashLongLongToLong(previousTag, gap.nextVersion()) & IdEpoch.TAG_MASK;
        ledger = ledger.withIdEpoch(new IdEpoch(tag, lastReadable.sequences()));
    }
}
