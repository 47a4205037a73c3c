package io.stitchgraph.core.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class PagedArenaTest {
    @Test
    void reportsFullShareExactlyWhenNoPageIsLeft() {
        var arena = new PagedArena(_ -> MemorySegment.NULL);
        while (arena.getLimitShare() < 1) {
            arena.commitRecord(PagedArena.getPageLimit(arena.reserveRecord(1, 0)));
        }

        assertThat(arena.getAllocatedBytes()).isGreaterThan(127L << 30);
        assertThatThrownBy(() -> arena.reserveRecord(1, 0)).hasMessageContaining("the arena is full");
    }
}
