package io.stitchgraph.tools.merge;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.core.merge.VersionBuffer;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.server.platform.NativeMemory;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeltaCheckerTest {
    private static final int VERSION_COUNT = 4;

    private final Partitioner partitioner = new Partitioner(1, 200);

    @ParameterizedTest
    @CsvSource({"NEW, 0", "ATTACH, 40", "MIXED, 0"})
    void acceptsTheStitchersDeltasAndRejectsAnyChangedByte(Shape shape, int maxKeyBytes, @TempDir Path directory) {
        int[] byteCount = new int[1];
        assertThatCode(() -> checkVersions(shape, maxKeyBytes, directory, bytes -> byteCount[0] += bytes.length))
                .doesNotThrowAnyException();
        for (int changedIndex = 0; changedIndex < byteCount[0]; changedIndex++) {
            int[] index = {changedIndex};
            Consumer<byte[]> changeByte = bytes -> {
                if (index[0] >= 0 && index[0] < bytes.length) {
                    bytes[index[0]]++;
                }
                index[0] -= bytes.length;
            };
            assertThatThrownBy(
                    () -> checkVersions(shape, maxKeyBytes, directory, changeByte), "index=%d", changedIndex);
        }
    }

    /** Passes the last version's deltas to modifier, except at a heavy component's home: its shards are not checked. */
    private void checkVersions(Shape shape, int maxKeyBytes, Path directory, Consumer<byte[]> modifier) {
        var stitcher = new Stitcher(partitioner, 1000, 100, new NativeMemory(directory));
        var generator = new PairGenerator(partitioner, 0, shape, maxKeyBytes, 2);
        var checker = new DeltaChecker(partitioner, generator);
        for (int version = 1; version <= VERSION_COUNT; version++) {
            PairGenerator.Report report = generator.generateReport(12);
            checker.expectReport(report.keyHashSum(), report.componentSum(), version);
            var changes = new ByteReader(report.changes().toByteArray());
            var buffer = new VersionBuffer(partitioner);
            buffer.decodeChanges(List.of(changes));
            stitcher.stitchVersion(version, buffer);
            for (ShardDeltas deltas : buffer.encodeResult().shardDeltas()) {
                if (version == VERSION_COUNT && deltas.shardId() != Labels.getHomeShard(generator.getHeavyLabel())) {
                    modifier.accept(deltas.deltas());
                }
                checker.checkDeltas(deltas.shardId(), version, new ByteReader(deltas.deltas()));
            }
        }
        DeltaChecker.verifyTotals(List.of(checker));
    }
}
