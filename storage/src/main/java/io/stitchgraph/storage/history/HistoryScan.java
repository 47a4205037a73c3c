package io.stitchgraph.storage.history;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.storage.file.Checksums;
import io.stitchgraph.storage.file.ReadBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One scan of a part of a delta history, which also examines the <em>holes</em>: the bytes outside its intact batches. */
final class HistoryScan {
    private static final long NOT_TORN = Long.MAX_VALUE;

    private final HistoryBatch.Codec codec;
    private final ReadBuffer buffer;
    private final List<HistoryBatch> correctedBatches = new ArrayList<>();
    private long scannedPosition;
    private boolean isAtEndOfWrite;
    private long tornAfterVersion = NOT_TORN;

    HistoryScan(HistoryBatch.Codec codec, ReadBuffer buffer, long startPosition) {
        this.codec = codec;
        this.buffer = buffer;
        scannedPosition = startPosition;
    }

    /** lastVersion supplies the highest version before the next batch that visitor receives. */
    void scanBatches(long endPosition, LongSupplier lastVersion, Consumer<HistoryBatch> visitor) {
        codec.scanBatches(buffer, scannedPosition, endPosition, batch -> {
            // Only the last batch of a write is not full, and the next write follows a sync.
            if (isAtEndOfWrite) {
                tornAfterVersion = NOT_TORN;
            }
            if (batch.position() > scannedPosition) {
                tornAfterVersion =
                        isUnwritten(batch.position()) ? Math.min(tornAfterVersion, lastVersion.getAsLong()) : NOT_TORN;
                correctBatches(batch.position());
            }
            isAtEndOfWrite = !batch.isFull();
            scannedPosition = batch.endPosition();
            visitor.accept(batch);
        });
        correctBatches(endPosition);
    }

    /** Returns the batches in holes that pass their checksums after {@link Checksums#correctBit}. */
    List<HistoryBatch> getCorrectedBatches() {
        return correctedBatches;
    }

    /** Returns whether a power loss during the file's last write explains gap and all later gaps. */
    boolean isTornGap(DeltaHistory.Gap gap) {
        return gap.afterVersion() >= tornAfterVersion;
    }

    /** Returns whether a power loss during the first write explains a file of fileBytes without an intact batch. */
    boolean isTornFirstWrite(long fileBytes) {
        if (fileBytes < HistoryBatch.HEADER_BYTES) {
            return true;
        }
        long endPosition = codec.readEndPosition(buffer, 0);
        return endPosition > fileBytes || isUnwritten(Math.max(endPosition, HistoryBatch.HEADER_BYTES));
    }

    private boolean isUnwritten(long holeEndPosition) {
        return buffer.hasZeroSector(scannedPosition, holeEndPosition) && !buffer.hasUnreadableBlockFrom(0);
    }

    /** Zeroed sectors are the one kind of damage that replicas are likely to share, so their results could agree. */
    private void correctBatches(long holeEndPosition) {
        try {
            for (long position = scannedPosition; position < holeEndPosition; ) {
                HistoryBatch batch = codec.readBatch(buffer, position, Checksums::correctBit);
                if (buffer.hasZeroSector(position, batch.endPosition())) {
                    return;
                }
                correctedBatches.add(batch);
                position = batch.endPosition();
            }
        } catch (CorruptDataException | IllegalStateException _) {
            // The rest of the hole has other damage, which a wrong correction can turn into an unknown format version.
        }
    }
}
