package io.stitchgraph.protocol.message;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.merge.StitcherSwitch;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.block.BlockChange;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.OperationResult;
import java.util.List;
import java.util.Map;

/** The calls that stage a bulk load or a removal and switch to it, and that of the backfill. Each goes to a group's leader. */
public sealed interface StageRequest extends GroupRequest {
    /** What a stage entry of a shard's log holds. Applying one twice changes nothing. */
    sealed interface ShardRecord extends StageRequest {
        default int getPayloadBytes() {
            return 0;
        }
    }

    /** A record that changes a bulk load's stages. */
    sealed interface LoadRecord extends ShardRecord {}

    /** A call for the root's leader, or what it logs. */
    sealed interface ForRoot extends StageRequest {}

    /** A call that activates a stage. */
    sealed interface AnySwitch extends ForRoot {
        Switch labels();
    }

    /**
     * Adds encoded edges to a load. The response's payload is their {@link LoadReceipts}, empty if the load is sealed.
     *
     * @param receiptId set by the leader that logs it
     */
    record AppendEdges(long operationId, long receiptId, Bytes edges) implements LoadRecord {
        static AppendEdges decode(ByteReader reader) {
            return new AppendEdges(reader.readVarint(), reader.readVarint(), Bytes.decode(reader));
        }

        @Override
        public int getPayloadBytes() {
            return edges.length();
        }

        @Override
        public void encode(ByteWriter writer) {
            edges.encode(writer.writeVarint(operationId).writeVarint(receiptId));
        }
    }

    /** Ends the edges of a load. The response's value is 1, or 0 if they are dropped or do not include receipts. */
    record SealEdges(long operationId, long recoveryRevision, LoadReceipts receipts) implements LoadRecord {
        static SealEdges decode(ByteReader reader) {
            return new SealEdges(reader.readVarint(), reader.readVarint(), LoadReceipts.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            receipts.encode(writer.writeVarint(operationId).writeVarint(recoveryRevision));
        }
    }

    /** Adds the records of reverse entries to a sealed load. The response's value is 1, or 0 if the load is not sealed. */
    record AppendReverseEntries(long operationId, Bytes records) implements LoadRecord {
        static AppendReverseEntries decode(ByteReader reader) {
            return new AppendReverseEntries(reader.readVarint(), Bytes.decode(reader));
        }

        @Override
        public int getPayloadBytes() {
            return records.length();
        }

        @Override
        public void encode(ByteWriter writer) {
            records.encode(writer.writeVarint(operationId));
        }
    }

    /**
     * Adds the reverse entries that the edges of earlier releases on shard originId have in a range of positions, unless that
     * would leave a gap. The response's value is the position up to which this shard has that origin's entries.
     */
    record AppendBackfill(int originId, long startPosition, long endPosition, Bytes batch) implements ShardRecord {
        static AppendBackfill decode(ByteReader reader) {
            return new AppendBackfill(
                    reader.readVarint32(), reader.readVarint(), reader.readVarint(), Bytes.decode(reader));
        }

        @Override
        public int getPayloadBytes() {
            return batch.length();
        }

        @Override
        public void encode(ByteWriter writer) {
            batch.encode(writer.writeVarint(originId).writeVarint(startPosition).writeVarint(endPosition));
        }
    }

    /** Adds those of chunks that continue a stage. The response's value is the stage's number of chunks. */
    record AppendChunks(long stageId, int firstIndex, List<byte[]> chunks) implements LoadRecord {
        static AppendChunks decode(ByteReader reader) {
            return new AppendChunks(reader.readVarint(), reader.readVarint32(), reader.readList(ByteReader::readBytes));
        }

        @Override
        public int getPayloadBytes() {
            return chunks.stream().mapToInt(chunk -> chunk.length).sum();
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(stageId)
                    .writeVarint(firstIndex)
                    .writeList(chunks, (chunk, out) -> out.writeBytes(chunk));
        }
    }

    /** Gives a stage an encoded list of {@code RemovalRule}s: those of a removal, or the exclusion of a load. */
    record AppendRules(long stageId, Bytes rules) implements LoadRecord {
        static AppendRules decode(ByteReader reader) {
            return new AppendRules(reader.readVarint(), Bytes.decode(reader));
        }

        @Override
        public int getPayloadBytes() {
            return rules.length();
        }

        @Override
        public void encode(ByteWriter writer) {
            rules.encode(writer.writeVarint(stageId));
        }
    }

    /** Logged by the leader after an activation: the load's edges or the removal's rules get version, and the stage's chunks stay for good. */
    record CommitLoad(long operationId, long stageId, long version) implements LoadRecord {
        static CommitLoad decode(ByteReader reader) {
            return new CommitLoad(reader.readVarint(), reader.readVarint(), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(operationId).writeVarint(stageId).writeVarint(version);
        }
    }

    /** Logged by the leader for a load that has failed in the table of operations with revision. */
    record DropEdges(long operationId, long revision) implements LoadRecord {
        static DropEdges decode(ByteReader reader) {
            return new DropEdges(reader.readVarint(), reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(operationId).writeVarint(revision);
        }
    }

    /** Logged by the leader for a stage that will never be activated. */
    record DropChunks(long stageId) implements LoadRecord {
        static DropChunks decode(ByteReader reader) {
            return new DropChunks(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(stageId);
        }
    }

    /** Asks which replicas have chunkCount chunks in their label index. The response's value is a {@link Coverage}. */
    record CheckChunks(long stageId, int chunkCount) implements StageRequest {
        /** ALL covers the replicas that the leader has heard from recently, which are a majority. */
        public enum Coverage {
            MINORITY,
            MAJORITY,
            ALL
        }

        static CheckChunks decode(ByteReader reader) {
            return new CheckChunks(reader.readVarint(), reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(stageId).writeVarint(chunkCount);
        }
    }

    /** Opens the stage of an attempt. The response has its id, and each shard's first reserved sequence number. */
    record Reserve(long operationId, int attempt, long recoveryRevision, int[] labelCounts) implements ForRoot {
        static Reserve decode(ByteReader reader) {
            return new Reserve(
                    reader.readVarint(), reader.readVarint32(), reader.readVarint(), Labels.decodeSequences(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            Labels.encodeSequences(
                    labelCounts,
                    writer.writeVarint(operationId).writeVarint(attempt).writeVarint(recoveryRevision));
        }
    }

    /** Like reserve, in place of the attempt's open stage, if that has stageId. Sent from cluster version 7. */
    record ReplaceStage(long stageId, Reserve reserve) implements ForRoot {
        static ReplaceStage decode(ByteReader reader) {
            return new ReplaceStage(reader.readVarint(), Reserve.decode(reader));
        }

        @Override
        public void encode(ByteWriter writer) {
            reserve.encode(writer.writeVarint(stageId));
        }
    }

    /** Holds back reports for up to timeoutMillis. The response has the version, and the labels of the ranking. */
    record Pause(long stageId, int timeoutMillis) implements ForRoot {
        static Pause decode(ByteReader reader) {
            return new Pause(reader.readVarint(), reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(stageId).writeVarint(timeoutMillis);
        }
    }

    /** Ends a pause. */
    record Resume(long stageId) implements ForRoot {
        static Resume decode(ByteReader reader) {
            return new Resume(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(stageId);
        }
    }

    /**
     * Ends a pause, and activates the stage and completes its operation if version is still the newest. The response's
     * value is the new version, or {@link #MOVED}.
     *
     * @param resultCounts the counts of the operation's result
     */
    record Switch(long stageId, long version, int[] chunkCounts, StitcherSwitch changes, Map<String, Long> resultCounts)
            implements AnySwitch {
        public static final long MOVED = 0;

        /** The version of a switch that changes no label, and is right after any version. No stage is open at version 0. */
        public static final long ANY_VERSION = 0;

        static Switch decode(ByteReader reader) {
            return new Switch(
                    reader.readVarint(),
                    reader.readVarint(),
                    Labels.decodeSequences(reader),
                    StitcherSwitch.decode(reader),
                    OperationResult.decode(reader).counts());
        }

        @Override
        public Switch labels() {
            return this;
        }

        public boolean canFollow(long newestVersion) {
            return version == newestVersion || version == ANY_VERSION;
        }

        @Override
        public void encode(ByteWriter writer) {
            Labels.encodeSequences(chunkCounts, writer.writeVarint(stageId).writeVarint(version));
            changes.encode(writer);
            new OperationResult(version + 1, resultCounts, List.of()).encode(writer);
        }
    }

    /** The switch of a removal. It also completes sharingResults and applies blocks, and has no effect if one of those operations has ended.
     *
     * @param inlineChunks for each shard, the chunks that follow those in its log
     */
    record SwitchRemoval(
            Switch labels, List<SharingResult> sharingResults, BlockChange blocks, List<List<byte[]>> inlineChunks)
            implements AnySwitch {
        /** The counts of a further removal's result. */
        public record SharingResult(long operationId, Map<String, Long> counts) {}

        static SwitchRemoval decode(ByteReader reader) {
            return new SwitchRemoval(
                    Switch.decode(reader),
                    reader.readList(in -> new SharingResult(
                            in.readVarint(), OperationResult.decode(in).counts())),
                    BlockChange.decode(reader),
                    reader.readList(in -> in.readList(ByteReader::readBytes)));
        }

        @Override
        public void encode(ByteWriter writer) {
            labels.encode(writer);
            writer.writeList(
                    sharingResults,
                    (sharing, out) -> new OperationResult(0, sharing.counts(), List.of())
                            .encode(out.writeVarint(sharing.operationId())));
            blocks.encode(writer);
            writer.writeList(
                    inlineChunks, (chunks, list) -> list.writeList(chunks, (chunk, out) -> out.writeBytes(chunk)));
        }
    }

    /**
     * Replaces the fence of an open stage in a new version, unless it has had one with this number or a higher one. Sent from cluster version 7.
     *
     * @param keyHashes for each shard, the hashes of its fenced keys
     */
    record SetFence(long stageId, int number, List<List<Long>> keyHashes) implements ForRoot {
        static SetFence decode(ByteReader reader) {
            return new SetFence(
                    reader.readVarint(),
                    reader.readVarint32(),
                    reader.readList(in -> in.readList(ByteReader::readLong)));
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(stageId)
                    .writeVarint(number)
                    .writeList(keyHashes, (hashes, list) -> list.writeList(hashes, (hash, out) -> out.writeLong(hash)));
        }
    }

    /** Expires each later report with a lookup from before the stage's fence. The response has a version after which no write names a fenced key. */
    record EnforceFence(long stageId) implements ForRoot {
        static EnforceFence decode(ByteReader reader) {
            return new EnforceFence(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(stageId);
        }
    }

    /**
     * The switch of a removal whose fence with fenceNumber is enforced. It can follow any version. The response's value is {@link Switch#MOVED} if
     * the totals of decrements are too old for the root's window.
     *
     * @param removal lacks the changes to the live labels. Its version is the one at which decrements were read.
     */
    record SwitchFenced(SwitchRemoval removal, int fenceNumber, List<Decrement> decrements) implements AnySwitch {
        /** A live component, and the nodes and bans that leave it. */
        public record Decrement(HeavyUpdate component, long nodeCount, long bannedCount) {}

        static SwitchFenced decode(ByteReader reader) {
            return new SwitchFenced(
                    SwitchRemoval.decode(reader),
                    reader.readVarint32(),
                    reader.readList(
                            in -> new Decrement(StreamMessage.decodeComponent(in), in.readVarint(), in.readVarint())));
        }

        @Override
        public Switch labels() {
            return removal.labels();
        }

        @Override
        public void encode(ByteWriter writer) {
            removal.encode(writer);
            writer.writeVarint(fenceNumber).writeList(decrements, (decrement, out) -> {
                StreamMessage.encodeComponent(decrement.component(), out);
                out.writeVarint(decrement.nodeCount()).writeVarint(decrement.bannedCount());
            });
        }
    }

    /** Logged by the root's leader. It raises the oldest version for a retention, unless another operation has a job. */
    record StartRetention(long operationId) implements ForRoot {
        static StartRetention decode(ByteReader reader) {
            return new StartRetention(reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(operationId);
        }
    }

    /**
     * Logged by a shard's leader after all edges, loads and removals up to oldestVersion. The first chunkCount chunks of
     * the stage baseId are the labels of baseVersion, and replace the deltas and the stages up to it.
     */
    record CommitRetention(long oldestVersion, long baseVersion, long baseId, int chunkCount) implements LoadRecord {
        public static final CommitRetention NONE = new CommitRetention(0, 0, 0, 0);

        /** The ids of bases are random numbers from here up, and so are above the id of every other stage. */
        public static final long MIN_BASE_ID = 1L << 61;

        public static CommitRetention decode(ByteReader reader) {
            return new CommitRetention(
                    reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readVarint32());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(oldestVersion)
                    .writeVarint(baseVersion)
                    .writeVarint(baseId)
                    .writeVarint(chunkCount);
        }
    }

    /** Logged by the root's leader. It drops the open stage if its attempt has ended. */
    record DropStage() implements ForRoot {
        @Override
        public void encode(ByteWriter writer) {}
    }
}
