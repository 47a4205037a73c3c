package io.stitchgraph.core.merge;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.DeltaEncoder;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;
import java.util.List;

/**
 * The reusable memory of one version on its way through three stages: {@link #decodeChanges}, {@link
 * Stitcher#stitchVersion} and {@link #encodeResult}. Only the second uses the stitcher's state, so
 * other threads may decode later versions and encode earlier ones meanwhile. One thread at a time may use a buffer.
 */
public final class VersionBuffer {
    final ChangeBatch changes;
    final DeltaWriter deltas;
    List<HeavyUpdate> heavyUpdates = List.of();

    private final Partitioner partitioner;
    private final DeltaEncoder encoder;

    public VersionBuffer(Partitioner partitioner) {
        this.partitioner = partitioner;
        changes = new ChangeBatch(partitioner);
        deltas = new DeltaWriter(changes.bytes);
        encoder = new DeltaEncoder(partitioner.getShardCount());
    }

    /**
     * Decodes the remaining {@code GraphChanges} of each reader, without advancing the readers. They replace the changes
     * of an earlier call.
     *
     * @throws CorruptDataException if reports is malformed
     */
    public void decodeChanges(List<ByteReader> reports) {
        changes.decodeChanges(reports);
    }

    /** Returns the effects of the version that was stitched since the last call, which are empty if none was. */
    public StitchResult encodeResult() {
        var result = new StitchResult(encoder.drainRecords(deltas), heavyUpdates, deltas.drainBanHashes(partitioner));
        heavyUpdates = List.of();
        return result;
    }
}
