package io.stitchgraph.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.merge.StitchResult;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.core.merge.VersionBuffer;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A root replays its log after an upgrade, so the same changes must give the same deltas as in release 0.1.0, byte for
 * byte. The checksums come from that release. The input mixes the stitcher's fast paths with its general one. As in a
 * burst, each version is decoded before the one ahead of it is stitched, and the buffers are reused.
 */
class ReleasedDeltasTest {
    private static final int RECENT_KEY_COUNT = 1000;

    private final Random random = new Random(1);
    private int keyCount;

    @ParameterizedTest
    @CsvSource({
        "1, 100, 3854329063",
        "5, 2, 2480342344",
        "12, 3, 2023144830",
        "200, 100, 2469176275",
        "4096, 100, 2422458968"
    })
    void writesTheDeltasOfTheFirstRelease(int shardCount, int heavyThreshold, long expectedChecksum) {
        assertThat(computeChecksum(shardCount, heavyThreshold)).isEqualTo(expectedChecksum);
    }

    long computeChecksum(int shardCount, int heavyThreshold) {
        var partitioner = new Partitioner(1, shardCount);
        var stitcher = new Stitcher(partitioner, 20_000, heavyThreshold, TestGraph.MEMORY);
        var output = new ByteWriter();
        var buffers = List.of(new VersionBuffer(partitioner), new VersionBuffer(partitioner));
        buffers.getLast().decodeChanges(List.of(new ByteReader(createChanges())));
        for (int version = 1; version <= 300; version++) {
            buffers.get((version + 1) % 2).decodeChanges(List.of(new ByteReader(createChanges())));
            stitcher.stitchVersion(version, buffers.get(version % 2), /* rotatesSummaries= */ false);
            StitchResult result = buffers.get(version % 2).encodeResult();
            result.shardDeltas()
                    .forEach(deltas -> output.writeVarint(deltas.shardId()).writeBytes(deltas.deltas()));
            output.writeString(result.heavyUpdates() + " " + stitcher.getLargestComponents());
            output.writeVarint(stitcher.getWindowFloor()).writeVarint(stitcher.getNodeCount());
            output.writeVarint(stitcher.getComponentCount());
        }
        var checksum = new CRC32C();
        checksum.update(output.getArray(), 0, output.getLength());
        return checksum.getValue();
    }

    private byte[] createChanges() {
        var changes = new ByteWriter();
        int recentPercent = random.nextInt(3) * 10;
        for (int pairCount = random.nextInt(600); pairCount > 0; pairCount--) {
            Endpoint source = createEndpoint(keyCount++);
            boolean isRecent = random.nextInt(100) < recentPercent;
            int targetId = isRecent ? keyCount - 1 - random.nextInt(Math.min(keyCount, RECENT_KEY_COUNT)) : keyCount++;
            GraphChanges.writePair(changes, source, createEndpoint(targetId));
            if (random.nextInt(100) == 0) {
                GraphChanges.writeBanChange(changes, source, true);
            }
        }
        return changes.toByteArray();
    }

    /** A few keys are longer than the fast path takes. */
    private static Endpoint createEndpoint(int keyId) {
        int length = keyId % 61 == 0 ? 33 + keyId % 224 : 4 + keyId % 29;
        byte[] key = Arrays.copyOf(new ByteWriter().writeInt(keyId).toByteArray(), length);
        key[length - 1] += (byte) (length > Integer.BYTES ? keyId : 0);
        return new Endpoint(key, Labels.NONE, null);
    }
}
