package io.stitchgraph.workload.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StringTableTest {
    private static final int KEY_COUNT = 500_000;

    @Test
    void keepsIndexesWithoutRehashingAllStringsAtOnce() {
        var table = new StringTable();
        for (int round = 0; round < 2; round++) {
            assertThat(LongStream.range(0, KEY_COUNT).filter(index -> table.add("key:" + index) != index))
                    .isEmpty();
        }
        assertThat(table.get(123_456)).isEqualTo("key:123456");
        assertThat(table.getMaxRehashCount()).isLessThan(KEY_COUNT / 1000);
    }
}
