package io.stitchgraph.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NewPairTableTest {
    private static final int LAST_SHARD = Partitioner.MAX_SHARD_COUNT - 1;

    private final NewPairTable table = new NewPairTable(Partitioner.MAX_SHARD_COUNT);

    @Test
    void findsOnlyTheAddedSequenceNumbers() {
        table.addPair(Labels.createLabel(7, 50), 0);
        table.addPair(Labels.createLabel(7, 150), LAST_SHARD);

        assertThat(table.findSecondShard(Labels.createLabel(7, 50))).isZero();
        assertThat(table.findSecondShard(Labels.createLabel(7, 150))).isEqualTo(LAST_SHARD);
        for (int sequence : new int[] {1, 49, 51, 149, 151, Integer.MAX_VALUE}) {
            assertThat(table.findSecondShard(Labels.createLabel(7, sequence))).isEqualTo(NewPairTable.ABSENT);
        }
        assertThat(table.findSecondShard(Labels.createLabel(8, 50))).isEqualTo(NewPairTable.ABSENT);
    }

    @Test
    void snapshotOmitsLaterPairs() {
        List<Long> expectedLabels = List.of(Labels.createLabel(1, 5), Labels.createLabel(1, 7));
        expectedLabels.forEach(label -> table.addPair(label, 2));
        NewPairTable snapshot = table.captureSnapshot();
        table.addPair(Labels.createLabel(1, 8), 2);
        table.addPair(Labels.createLabel(2, 1), 2);

        List<Long> labels = new ArrayList<>();
        snapshot.visitPairs((_, label, _, _) -> labels.add(label));
        assertThat(labels).isEqualTo(expectedLabels);
    }
}
