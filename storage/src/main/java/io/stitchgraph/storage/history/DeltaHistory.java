package io.stitchgraph.storage.history;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.UnreadableDataException;
import io.stitchgraph.storage.file.ReadBuffer;
import io.stitchgraph.storage.history.ExtentIndex.Extent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The append-only file of one shard replica's delta blocks. Calls block and come from one serial worker.
 *
 * <p>Each {@link HistoryBatch} names the range of versions that it holds, so it is usable wherever it is and whatever
 * precedes it. Damage therefore costs only the batches that it hits. Their range becomes a {@link Gap}, which is repaired
 * by appending those blocks again. No intact batch is ever overwritten or cut off. Retention replaces the file with a {@link Suffix}, which begins after a <em>base</em>.
 */
public final class DeltaHistory implements AutoCloseable {
    public static final String FILE_NAME = "deltas";

    /** The last file that had no batch of this history. It may be the only copy of another one. */
    public static final String REJECTED_FILE_NAME = "deltas.rejected";

    private static final String TEMPORARY_FILE_NAME = "deltas.tmp";

    private static final int BUFFER_BYTES = 1 << 20;

    /** The blocks in (afterVersion, lastVersion] are missing. */
    public record Gap(long afterVersion, long lastVersion) {}

    /** A missing block, from a batch that passes its checksum once a bit is inverted. It needs confirmation by a peer. */
    public record CorrectedBlock(long previousVersion, DeltaBlock block) {}

    /** The result of {@link #verifyBlocksAfter}. */
    public record Verified(long lastVersion, long byteCount) {}

    private final Directory directory;
    private final String fileName;
    private final HistoryBatch.Codec codec;
    private ExtentIndex index = new ExtentIndex();
    private ChecksumIndex checksums = new ChecksumIndex();

    /** The extents that a read error has removed from the index. Unlike other bytes outside it, they are known to be of this history. */
    private final Set<Extent> unreadExtents = new LinkedHashSet<>();

    private DiskFile file;

    /** The end of the last batch. */
    private long fileBytes;

    /** The file's size at the last read error, or 0. An append to a block before it would have to read that block. */
    private long suspectBytes;

    private long lastBatchPosition;
    private long replayedVersion;
    private @Nullable DeltaBlock lastBlock;
    private List<Gap> gaps = List.of();
    private List<CorrectedBlock> correctedBlocks = List.of();
    private boolean hasRejectedFile;
    private boolean hasReadError;
    private boolean hasOnlyTornGaps;

    private DeltaHistory(Directory directory, String fileName, long binding) {
        this.directory = directory;
        this.fileName = fileName;
        codec = HistoryBatch.Codec.createBound(binding);
        file = directory.openFile(fileName);
    }

    /**
     * Passes the blocks before the first gap to replay, in order. All stored blocks are durable on return.
     *
     * @param binding identifies the cluster and the shard; batches with another one count as damaged
     * @throws IllegalStateException if an intact batch has another format version
     */
    public static DeltaHistory open(Directory directory, long binding, Consumer<DeltaBlock> replay) {
        return open(directory, binding, HistoryChecksum.EMPTY, replay);
    }

    /** Like the other overload, for a history that begins after the blocks whose checksum is base. */
    public static DeltaHistory open(
            Directory directory, long binding, HistoryChecksum base, Consumer<DeltaBlock> replay) {
        var history = new DeltaHistory(directory, FILE_NAME, binding);
        history.checksums = new ChecksumIndex(base);
        return history.recover(base.lastVersion(), replay);
    }

    /** A copy of the blocks after a base, in a file of its own until {@link #replaceFile}. */
    public final class Suffix {
        private final DeltaHistory copy;

        /** Every block up to this version has been copied, or is in a gap. */
        private long copiedVersion;

        private Suffix(String fileName, HistoryChecksum base) {
            directory.deleteEntry(fileName);
            copy = new DeltaHistory(directory, fileName, codec.binding());
            copy.checksums = new ChecksumIndex(base);
            copiedVersion = base.lastVersion();
        }

        /** Copies and syncs about maxBytes. Returns true if the copy has all that the history has now. */
        public boolean copyBlocks(int maxBytes) {
            Extent next = index.findNextExtent(copiedVersion);
            if (next != null) {
                copiedVersion = Math.max(copiedVersion, next.afterVersion());
                List<DeltaBlock> blocks = readBlocksAfter(copiedVersion, maxBytes);
                copy.storeBlocks(copiedVersion, blocks);
                copiedVersion =
                        blocks.isEmpty() ? copiedVersion : blocks.getLast().version();
            }
            return index.findNextExtent(copiedVersion) == null;
        }

        /** Returns whether the copy has every block up to the history's last. A read error leaves a gap. */
        public boolean isComplete() {
            return copy.gaps.isEmpty() && copy.getLastVersion() >= getLastVersion();
        }

        /** Makes the copy this history's file, durably. */
        public void replaceFile() {
            file.close();
            copy.close();
            replaceHistory(directory, copy.fileName, hasReadError);
            file = directory.openFile(FILE_NAME);
            index = copy.index;
            checksums = copy.checksums;
            unreadExtents.clear();
            fileBytes = copy.fileBytes;
            suspectBytes = 0;
            lastBatchPosition = copy.lastBatchPosition;
            lastBlock = copy.lastBlock;
            gaps = copy.gaps;
            correctedBlocks = List.of();
            hasOnlyTornGaps = false;
            hasReadError = false;
        }

        public void close() {
            copy.close();
        }
    }

    public Suffix createSuffix(String fileName, HistoryChecksum base) {
        return new Suffix(fileName, base);
    }

    /**
     * Makes the file suffixName the history, after adding the blocks after base that only the present history has. That file is a
     * {@link Suffix} whose {@link Suffix#replaceFile} was interrupted, or else release 0.6.0 has appended some of the blocks to it
     * instead of to the history. It may be repeated after a crash.
     */
    public static void adoptSuffix(Directory directory, long binding, String suffixName, HistoryChecksum base) {
        boolean hasReadError;
        var suffix = new DeltaHistory(directory, suffixName, binding);
        suffix.checksums = new ChecksumIndex(base);
        try (suffix;
                DiskFile source = directory.openFile(FILE_NAME)) {
            suffix.recover(base.lastVersion(), _ -> {});
            var buffer = ReadBuffer.createZeroFilling(source, source.getSize(), BUFFER_BYTES);
            suffix.codec.scanBatches(
                    buffer, 0, source.getSize(), batch -> suffix.writeBlocks(batch.previousVersion(), batch.blocks()));
            suffix.file.sync();
            hasReadError = buffer.hasUnreadableBlockFrom(0);
        }
        replaceHistory(directory, suffixName, hasReadError);
    }

    /** A history with a read error may have more than its replacement, and is kept as rejected. */
    private static void replaceHistory(Directory directory, String newFileName, boolean hasReadError) {
        if (hasReadError && directory.listNames().contains(FILE_NAME)) {
            directory.replaceFile(FILE_NAME, REJECTED_FILE_NAME);
        }
        directory.replaceFile(newFileName, FILE_NAME);
    }

    /** Returns the version after which this history begins. */
    public long getBaseVersion() {
        return checksums.getBase().lastVersion();
    }

    /**
     * Opens a history without scanning the part that {@link #encodeState} described. Damage there is found when it is read.
     * The caller must {@link #recover} or close the result, which is null if the file does not end that part as state says.
     *
     * @throws UnreadableDataException if a read error hides whether it does
     */
    public static @Nullable DeltaHistory resume(Directory directory, long binding, ByteReader state) {
        var history = new DeltaHistory(directory, FILE_NAME, binding);
        try {
            history.decodeState(state);
            return history;
        } catch (CorruptDataException | DamagedEntryException failure) {
            history.close();
            if (failure instanceof UnreadableDataException) {
                throw failure;
            }
            return null;
        }
    }

    /** Finishes opening like {@link #open}, with a replay of the blocks after afterVersion. Returns this history. */
    public DeltaHistory recover(long afterVersion, Consumer<DeltaBlock> replay) {
        try {
            replayedVersion = afterVersion;
            recoverFile(replay);
            directory.sync();
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
        return this;
    }

    /**
     * Replaces a file of format version 1, which has no binding, with a bound copy of its intact batches. Atomic. If
     * isOwnBlock rejects any block, the file stays unbound, so {@link #open} rejects it.
     */
    public static void bindFile(Directory directory, long binding, Predicate<DeltaBlock> isOwnBlock) {
        directory.deleteEntry(TEMPORARY_FILE_NAME);
        try (DiskFile source = directory.openFile(FILE_NAME);
                var target = new DeltaHistory(directory, TEMPORARY_FILE_NAME, binding)) {
            var buffer = ReadBuffer.createZeroFilling(source, source.getSize(), BUFFER_BYTES);
            boolean[] isOwnFile = {true};
            HistoryBatch.Codec.UNBOUND.scanBatches(buffer, 0, source.getSize(), batch -> {
                isOwnFile[0] = isOwnFile[0] && batch.blocks().stream().allMatch(isOwnBlock);
                if (isOwnFile[0]) {
                    target.writeBlocks(batch.previousVersion(), batch.blocks());
                }
            });
            if (buffer.hasUnreadableBlockFrom(0)) {
                throw new IllegalStateException(
                        "a file history/SHARD/" + FILE_NAME
                                + " of release 0.3.0 has an unreadable block. Start again, or delete that file if the error persists and the shard's other replicas are intact");
            }
            target.file.sync();
            if (isOwnFile[0] && target.fileBytes > 0) {
                directory.renameEntry(TEMPORARY_FILE_NAME, FILE_NAME);
            }
        }
        directory.deleteEntry(TEMPORARY_FILE_NAME);
        directory.sync();
    }

    /** Returns the block of the highest version that has been stored, which may follow a gap. */
    public @Nullable DeltaBlock getLastBlock() {
        return lastBlock;
    }

    /** Returns the version of {@link #getLastBlock}, or else that of the base. */
    public long getLastVersion() {
        return lastBlock == null ? getBaseVersion() : lastBlock.version();
    }

    /** Returns the checksum of the longest prefix for which {@link #computeChecksum} reads nothing. */
    public HistoryChecksum getLastChecksum() {
        return checksums.getLast();
    }

    /** Returns the checksum of the stored blocks up to version, or null if that needs blocks of a gap. */
    public @Nullable HistoryChecksum computeChecksum(long version) {
        return version < getBaseVersion() ? null : extendChecksum(checksums.findFloor(version), version);
    }

    private @Nullable HistoryChecksum extendChecksum(HistoryChecksum prefix, long version) {
        HistoryChecksum checksum = prefix;
        long readVersion = checksum.lastVersion();
        while (readVersion < Math.min(version, getLastVersion())) {
            List<DeltaBlock> blocks = readBlocksAfter(readVersion, BUFFER_BYTES);
            if (blocks.isEmpty()) {
                return null;
            }
            checksums.addBlocks(readVersion, blocks);
            checksum = checksum.addBlocks(blocks, version);
            readVersion = blocks.getLast().version();
        }
        return checksum;
    }

    /** Returns the ranges before {@link #getLastVersion} that are known to be missing, in order. Immutable. */
    public List<Gap> getGaps() {
        return gaps;
    }

    /** Returns whether the gaps come from a write that a power loss interrupted, so that no synced block is missing. */
    public boolean hasOnlyTornGaps() {
        return hasOnlyTornGaps;
    }

    /** Immutable. */
    public List<CorrectedBlock> getCorrectedBlocks() {
        return correctedBlocks;
    }

    /** Stores those of {@link #getCorrectedBlocks} that isConfirmed accepts. */
    public void storeCorrectedBlocks(Predicate<CorrectedBlock> isConfirmed) {
        List<CorrectedBlock> confirmed =
                correctedBlocks.stream().filter(isConfirmed).toList();
        for (int start = 0, end = 1; start < confirmed.size(); end++) {
            if (end == confirmed.size()
                    || confirmed.get(end).previousVersion()
                            != confirmed.get(end - 1).block().version()) {
                storeBlocks(
                        confirmed.get(start).previousVersion(),
                        confirmed.subList(start, end).stream()
                                .map(CorrectedBlock::block)
                                .toList());
                start = end;
            }
        }
    }

    /** Returns whether {@link #open} has renamed the file to {@link #REJECTED_FILE_NAME}. */
    public boolean hasRejectedFile() {
        return hasRejectedFile;
    }

    /** Returns whether the device has failed a read of this file since it was opened. */
    public boolean hasReadError() {
        return hasReadError;
    }

    /** Throws {@link UnreadableDataException} if {@link #hasReadError} is true. */
    public void requireNoReadError() {
        if (hasReadError) {
            throw new UnreadableDataException("file " + FILE_NAME + " has an unreadable block");
        }
    }

    public long getDiskBytes() {
        return Math.max(fileBytes, suspectBytes);
    }

    /** Stores the consecutive blocks that follow afterVersion, except those that it has. They are durable on return. */
    public void storeBlocks(long afterVersion, List<DeltaBlock> blocks) {
        long previousVersion = afterVersion;
        for (DeltaBlock block : blocks) {
            if (block.version() <= previousVersion) {
                throw new IllegalArgumentException(
                        "version=%d must exceed previousVersion=%d".formatted(block.version(), previousVersion));
            }
            previousVersion = block.version();
        }
        boolean changesGaps = !gaps.isEmpty() || afterVersion > getLastVersion();
        long previousFileBytes = fileBytes;
        writeBlocks(afterVersion, blocks);
        if (fileBytes > previousFileBytes) {
            file.sync();
        }
        if (changesGaps) {
            gaps = index.listGaps(getBaseVersion(), getLastVersion());
        }
        if (!correctedBlocks.isEmpty()) {
            updateCorrectedBlocks(List.of());
        }
    }

    /**
     * Returns the consecutive blocks that follow version and fit in maxBytes as {@link DeltaBlock#encode} writes them,
     * and at least one if any follows. They end at a gap, including one that this call finds.
     */
    public List<DeltaBlock> readBlocksAfter(long version, int maxBytes) {
        List<DeltaBlock> blocks = new ArrayList<>();
        long totalBytes = 0;
        long readVersion = version;
        for (Extent extent = index.findExtent(version); extent != null; extent = index.findExtent(readVersion)) {
            List<DeltaBlock> extentBlocks = readExtent(file, extent);
            if (extentBlocks == null) {
                continue;
            }
            for (DeltaBlock block : extentBlocks) {
                if (block.version() > readVersion) {
                    int length = block.deltas().length;
                    totalBytes += countVarintBytes(block.version()) + countVarintBytes(length) + (long) length;
                    if (totalBytes > maxBytes && !blocks.isEmpty()) {
                        return blocks;
                    }
                    blocks.add(block);
                }
            }
            readVersion = extent.lastVersion();
        }
        return blocks;
    }

    /**
     * Passes the blocks in (afterVersion, lastVersion] to visitor, newest first, until it returns true. Returns false if a
     * gap came first, including one that this call finds. lastVersion must not exceed {@link #getLastVersion}.
     */
    public boolean visitBlocksBackward(long afterVersion, long lastVersion, Predicate<DeltaBlock> visitor) {
        long version = lastVersion;
        while (version > afterVersion) {
            Extent extent = index.findExtent(version - 1);
            if (extent == null) {
                return false;
            }
            List<DeltaBlock> blocks = readExtent(file, extent);
            if (blocks != null) {
                for (DeltaBlock block : blocks.reversed()) {
                    if (block.version() <= afterVersion || (block.version() <= version && visitor.test(block))) {
                        return true;
                    }
                }
                version = extent.afterVersion();
            }
        }
        return true;
    }

    /** Verifies about maxBytes of the blocks after version as the device has them, and turns damage into gaps. */
    public Verified verifyBlocksAfter(long version, int maxBytes) {
        long verifiedVersion = version;
        long byteCount = 0;
        try (DiskFile directFile = directory.openLogFile(FILE_NAME)) {
            while (byteCount < maxBytes) {
                Extent extent = index.findNextExtent(verifiedVersion);
                if (extent == null) {
                    return new Verified(getLastVersion(), byteCount);
                }
                readExtent(directFile, extent);
                byteCount += extent.endPosition() - extent.position();
                verifiedVersion = extent.lastVersion();
            }
        }
        return new Verified(verifiedVersion, byteCount);
    }

    /**
     * Reads the bytes outside the index again, because a read error may be transient. Bytes that were never indexed may be from an
     * abandoned history, so their batches are kept only if they reproduce a known checksum.
     */
    public void rescanHoles() {
        unreadExtents.removeIf(this::restoreExtent);
        var previousExtents = new ByteWriter();
        index.encode(previousExtents);
        var addedVersions = new LongSummaryStatistics();
        index.visitHoles(fileBytes, (position, holeEndPosition) -> {
            try (DiskFile directFile = directory.openLogFile(FILE_NAME)) {
                long endPosition = Math.min(holeEndPosition, directFile.getSize());
                var buffer = ReadBuffer.createZeroFilling(directFile, endPosition, BUFFER_BYTES);
                codec.scanBatches(buffer, position, endPosition, batch -> {
                    if (batch.getLastVersion() <= checksums.getLast().lastVersion()
                            && !hasVersions(batch.previousVersion(), batch.getLastVersion())) {
                        index.addBatch(batch);
                        addedVersions.accept(batch.previousVersion());
                        addedVersions.accept(batch.getLastVersion());
                    }
                });
            } catch (CorruptDataException | DamagedEntryException _) {
                // The gap stays.
            }
        });
        if (addedVersions.getCount() > 0) {
            HistoryChecksum expected = checksums.findCeiling(addedVersions.getMax());
            if (!expected.equals(extendChecksum(checksums.findFloor(addedVersions.getMin()), expected.lastVersion()))) {
                index.decodeExtents(new ByteReader(previousExtents.toByteArray()));
            }
        }
        gaps = index.listGaps(getBaseVersion(), getLastVersion());
        updateCorrectedBlocks(List.of());
    }

    @Override
    public void close() {
        file.close();
    }

    /** Returns what {@link #resume} needs. The history must not be empty. */
    public ByteWriter encodeState() {
        var state = new ByteWriter()
                .writeVarint(lastBatchPosition)
                .writeVarint(fileBytes)
                .writeVarint(getLastVersion());
        index.encode(state);
        checksums.encode(state);
        if (getBaseVersion() > 0) {
            state.writeVarint(getBaseVersion()).writeLong(checksums.getBase().value());
        }
        return state;
    }

    private void decodeState(ByteReader state) {
        lastBatchPosition = state.readVarint();
        fileBytes = state.readVarint();
        long lastVersion = state.readVarint();
        index.decodeExtents(state);
        // A snapshot of format version 1 ends here.
        if (state.hasRemaining()) {
            checksums.decodeChecksums(state);
        }
        if (state.hasRemaining()) {
            checksums.setBase(new HistoryChecksum(state.readVarint(), state.readLong()));
        }
        long endPosition = codec.readBatch(new ReadBuffer(file, file.getSize(), 0), lastBatchPosition)
                .endPosition();
        List<DeltaBlock> blocks = endPosition == fileBytes ? readBlocksAfter(lastVersion - 1, 0) : List.of();
        requireNoReadError();
        if (blocks.isEmpty()) {
            throw new CorruptDataException("the history lacks lastVersion=%d or a batch that ends at position=%d"
                    .formatted(lastVersion, fileBytes));
        }
        lastBlock = blocks.getFirst();
    }

    private void replayIndexedBlocks(Consumer<DeltaBlock> replayBlock) {
        while (index.findExtent(replayedVersion) != null) {
            readBlocksAfter(replayedVersion, BUFFER_BYTES).forEach(replayBlock);
        }
    }

    private void recoverFile(Consumer<DeltaBlock> replay) {
        Consumer<DeltaBlock> replayBlock = block -> {
            replay.accept(block);
            replayedVersion = block.version();
        };
        replayIndexedBlocks(replayBlock);
        long storedBytes = file.getSize();
        var buffer = ReadBuffer.createZeroFilling(file, storedBytes, BUFFER_BYTES);
        var scan = new HistoryScan(codec, buffer, fileBytes);
        scan.scanBatches(storedBytes, this::getLastVersion, batch -> {
            addBatch(batch);
            if (batch.previousVersion() == replayedVersion) {
                batch.blocks().forEach(replayBlock);
            }
        });
        boolean hasCorrectedTail = scan.getCorrectedBatches().stream().anyMatch(batch -> batch.position() >= fileBytes);
        hasReadError |= buffer.hasUnreadableBlockFrom(0);
        if (hasCorrectedTail || buffer.hasUnreadableBlockFrom(fileBytes)) {
            // A peer may confirm the correction, and a read error may be transient, so the tail is kept.
            suspectBytes = storedBytes;
        } else if (fileBytes == 0 && storedBytes > 0 && !scan.isTornFirstWrite(storedBytes)) {
            hasRejectedFile = true;
            directory.renameEntry(fileName, REJECTED_FILE_NAME);
            reopenFile();
        } else if (fileBytes < storedBytes) {
            file.truncate(fileBytes);
        }
        // After a process crash, batches can be readable from the page cache without being durable.
        file.sync();
        // The batches that follow a repaired gap precede its repair in the file.
        replayIndexedBlocks(replayBlock);
        // This reads only what follows a repaired gap, or what a snapshot without checksums has skipped.
        computeChecksum(getLastVersion());
        gaps = index.listGaps(getBaseVersion(), getLastVersion());
        hasOnlyTornGaps = !gaps.isEmpty() && scan.isTornGap(gaps.getFirst());
        updateCorrectedBlocks(scan.getCorrectedBatches());
    }

    /** Adds the blocks of newBatches, and removes every block that is not missing. */
    private void updateCorrectedBlocks(List<HistoryBatch> newBatches) {
        List<CorrectedBlock> blocks = new ArrayList<>(correctedBlocks);
        for (HistoryBatch batch : newBatches) {
            long previousVersion = batch.previousVersion();
            for (DeltaBlock block : batch.blocks()) {
                blocks.add(new CorrectedBlock(previousVersion, block));
                previousVersion = block.version();
            }
        }
        blocks.removeIf(corrected ->
                hasVersions(corrected.previousVersion(), corrected.block().version()));
        correctedBlocks = List.copyOf(blocks);
    }

    private void writeBlocks(long afterVersion, List<DeltaBlock> blocks) {
        if (afterVersion < getBaseVersion()) {
            writeBlocks(
                    getBaseVersion(),
                    blocks.stream()
                            .filter(block -> block.version() > getBaseVersion())
                            .toList());
            return;
        }
        var output = new ByteWriter();
        List<HistoryBatch> batches = new ArrayList<>();
        for (int start = 0; start < blocks.size(); ) {
            long previousVersion =
                    start == 0 ? afterVersion : blocks.get(start - 1).version();
            int end = start;
            for (long byteCount = 0; end < blocks.size() && byteCount < HistoryBatch.BATCH_BYTES; end++) {
                byteCount += HistoryBatch.countBlockBytes(blocks.get(end));
            }
            if (!hasVersions(previousVersion, blocks.get(end - 1).version())) {
                batches.add(
                        codec.encodeBatch(previousVersion, blocks.subList(start, end), output, getAppendPosition()));
            }
            start = end;
            if (!batches.isEmpty() && (output.getLength() >= ExtentIndex.EXTENT_BYTES || end == blocks.size())) {
                file.write(getAppendPosition(), ByteBuffer.wrap(output.getArray(), 0, output.getLength()));
                batches.forEach(this::addBatch);
                batches.clear();
                output.truncate(0);
            }
        }
    }

    private long getAppendPosition() {
        return Math.max(fileBytes, Math.ceilDiv(suspectBytes, Directory.BLOCK_SIZE) * Directory.BLOCK_SIZE);
    }

    private boolean hasVersions(long afterVersion, long lastVersion) {
        Extent extent = index.findExtent(afterVersion);
        while (extent != null && extent.lastVersion() < lastVersion) {
            extent = index.findExtent(extent.lastVersion());
        }
        return extent != null;
    }

    private void addBatch(HistoryBatch batch) {
        index.addBatch(batch);
        checksums.addBlocks(batch.previousVersion(), batch.blocks());
        if (batch.endPosition() > fileBytes) {
            lastBatchPosition = batch.position();
            fileBytes = batch.endPosition();
        }
        if (batch.getLastVersion() > getLastVersion()) {
            lastBlock = batch.blocks().getLast();
        }
    }

    /** Returns the blocks of extent. If it is damaged, keeps only its intact batches in the index and returns null. */
    private @Nullable List<DeltaBlock> readExtent(DiskFile source, Extent extent) {
        long endPosition = Math.min(extent.endPosition(), source.getSize());
        List<HistoryBatch> batches = new ArrayList<>();
        var buffer = ReadBuffer.createZeroFilling(source, endPosition, 2 * ExtentIndex.EXTENT_BYTES);
        var scan = new HistoryScan(codec, buffer, extent.position());
        try {
            scan.scanBatches(endPosition, this::getLastVersion, batches::add);
        } catch (CorruptDataException | DamagedEntryException _) {
            // The batches that cannot be read become a gap below.
        }
        List<DeltaBlock> blocks = new ArrayList<>();
        long version = extent.afterVersion();
        for (HistoryBatch batch : batches) {
            if (batch.previousVersion() <= version) {
                for (DeltaBlock block : batch.blocks()) {
                    if (block.version() > version && block.version() <= extent.lastVersion()) {
                        blocks.add(block);
                    }
                }
                version = Math.max(version, batch.getLastVersion());
            }
        }
        if (version >= extent.lastVersion()) {
            return blocks;
        }
        if (buffer.hasUnreadableBlockFrom(0)) {
            suspectBytes = getDiskBytes();
            hasReadError = true;
            unreadExtents.add(extent);
        }
        index.removeExtent(extent);
        batches.stream()
                .filter(batch -> batch.getLastVersion() > extent.afterVersion()
                        && batch.previousVersion() < extent.lastVersion())
                .forEach(this::addBatch);
        gaps = index.listGaps(getBaseVersion(), getLastVersion());
        hasOnlyTornGaps = false;
        updateCorrectedBlocks(scan.getCorrectedBatches());
        // The name may now belong to another file, which is where the repair must go.
        reopenFile();
        directory.sync();
        return null;
    }

    /** Indexes the missing batches of an extent that a read error has removed. Returns false while a retry may find more. */
    private boolean restoreExtent(Extent extent) {
        if (hasVersions(extent.afterVersion(), extent.lastVersion())) {
            return true;
        }
        try (DiskFile directFile = directory.openLogFile(FILE_NAME)) {
            long endPosition = Math.min(extent.endPosition(), directFile.getSize());
            var buffer = ReadBuffer.createZeroFilling(directFile, endPosition, 2 * ExtentIndex.EXTENT_BYTES);
            codec.scanBatches(buffer, extent.position(), endPosition, batch -> {
                if (batch.getLastVersion() > extent.afterVersion()
                        && batch.previousVersion() < extent.lastVersion()
                        && !hasVersions(batch.previousVersion(), batch.getLastVersion())) {
                    index.addBatch(batch);
                }
            });
            return !buffer.hasUnreadableBlockFrom(0);
        } catch (CorruptDataException | DamagedEntryException _) {
            return false;
        }
    }

    private void reopenFile() {
        file.close();
        file = directory.openFile(fileName);
    }

    private static int countVarintBytes(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }
}
