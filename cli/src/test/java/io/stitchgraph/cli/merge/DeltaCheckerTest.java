package io.stitchgraph.cli.merge;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.ShardDeltas;
import io.stitchgraph.core.Stitcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.server.platform.NativeMemory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeltaCheckerTest {
    private final Partitioner partitioner = new Partitioner(1, 200);

    @Test
    void acceptsTheStitchersDeltasAndRejectsAnyChangedByte(@TempDir Path directory) {
        var changes = new ByteWriter();
        long keyHashSum = DeltaChecker.writePair(changes, 1) + DeltaChecker.writePair(changes, 2);
        List<ShardDeltas> deltas = new Stitcher(partitioner, 1000, 100, new NativeMemory(directory))
                .stitchVersion(1, List.of(new ByteReader(changes.toByteArray())))
                .shardDeltas();
        assertThatCode(() -> checkDeltas(deltas, keyHashSum)).doesNotThrowAnyException();
        assertThatThrownBy(() -> checkDeltas(deltas.subList(1, deltas.size()), keyHashSum));
        for (ShardDeltas shardDeltas : deltas) {
            byte[] bytes = shardDeltas.deltas();
            for (int index = 0; index < bytes.length; index++) {
                bytes[index]++;
                assertThatThrownBy(() -> checkDeltas(deltas, keyHashSum), "index=%d", index);
                bytes[index]--;
            }
        }
    }

    private void checkDeltas(List<ShardDeltas> deltas, long keyHashSum) {
        var checker = new DeltaChecker(partitioner);
        checker.expectPairs(keyHashSum, 1);
        deltas.forEach(shard -> checker.checkDeltas(shard.shardId(), 1, new ByteReader(shard.deltas())));
        DeltaChecker.verifyTotals(List.of(checker));
    }
}
