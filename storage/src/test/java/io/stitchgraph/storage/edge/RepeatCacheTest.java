package io.stitchgraph.storage.edge;

import static io.stitchgraph.storage.edge.StoreFixture.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.storage.edge.StoreFixture.TextEdge;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The search of files does not see unflushed edges, so only the table can find their repeats. */
class RepeatCacheTest {
    private final StoreFixture fixture = new StoreFixture(1, StoreLimits.DEFAULT);
    private final List<TextEdge> edges = createEdges(0, 20);

    @Test
    void findsNearlyAllRepeatsWithoutFilesWhileItGrows() {
        for (int index = 0; index < 100; index++) {
            byte[] batch = createBatch(1 + index, createEdges(index * 500, 500));
            assertThat(shipBatch(batch)).isEqualTo(batch);
        }

        byte[] repeats = createBatch(200, createEdges(0, 50_000));

        assertThat(fixture.dropRepeats(repeats).length).isLessThan(repeats.length / 50);
    }

    /** A deposed leader's batch is never logged, and its origin sends it again. */
    @Test
    void keepsEntriesThatWereSearchedButNeverAdded() {
        byte[] batch = createBatch(1, edges);
        fixture.dropRepeats(batch);

        assertThat(fixture.dropRepeats(batch)).isEqualTo(batch);
    }

    @Test
    void keepsEntriesThatARestoreHasDiscarded() {
        fixture.writeCheckpoint("empty");
        byte[] batch = shipBatch(createBatch(1, edges));

        assertThat(fixture.restoreCheckpoint("empty")).isNull();

        assertThat(fixture.dropRepeats(batch)).isEqualTo(batch);
    }

    @Test
    void keepsAnEarlierVersion() {
        shipBatch(createBatch(5, edges));

        assertThat(fixture.dropRepeats(createBatch(4, edges))).isEqualTo(createBatch(4, edges));
        assertThat(fixture.dropRepeats(createBatch(6, edges))).isEmpty();
    }

    @Test
    void keepsOnlyTheFirstRepeatOfARemovedEdge() {
        shipBatch(createBatch(1, edges));
        fixture.store.addRemoval(new Removal(
                2, List.of(new RemovalRule.Edges(List.of(edges.getFirst().toEdge())))));

        assertThat(shipBatch(createBatch(3, edges))).isEqualTo(createBatch(3, edges.subList(0, 1)));
        assertThat(shipBatch(createBatch(4, edges))).isEmpty();
    }

    /** A slot has 32 bits for a version. */
    @Test
    void confusesNoVersionsAcrossAGap() {
        long gap = 1L << 44;
        shipBatch(createBatch(5, edges));
        List<TextEdge> laterEdges = createEdges(100, 20);
        shipBatch(createBatch(gap + 5, laterEdges));

        assertThat(shipBatch(createBatch(gap + 6, laterEdges))).isEmpty();
        assertThat(shipBatch(createBatch(6, laterEdges))).isEqualTo(createBatch(6, laterEdges));
    }

    @Test
    void readsABlockOnlyForTheFirstRepeatOfAnOlderEdge() {
        fixture.addBatch(createBatch(1, edges));
        fixture.writeCheckpoint("checkpoint");
        assertThat(shipBatch(createBatch(2, edges))).isEmpty();
        fixture.runFor(Duration.ofSeconds(2));
        long readCount = fixture.server.getDisk().getReadCount();

        assertThat(shipBatch(createBatch(3, edges))).isEmpty();

        assertThat(fixture.server.getDisk().getReadCount()).isEqualTo(readCount);
    }

    @Test
    void growsOnlyWithinTheBudget() {
        fixture.cacheBudget.setSpareBytes(100_000);
        byte[] batch = createBatch(1, createEdges(0, 20_000));

        assertThat(shipBatch(batch)).isEqualTo(batch);

        assertThat(fixture.cacheBudget.getUsedBytes()).isBetween(25_000L, 50_000L);
        byte[] newEdges = createBatch(2, createEdges(20_000, 20_000));
        assertThat(fixture.dropRepeats(newEdges)).isEqualTo(newEdges);
    }

    /** Returns what the store has added. */
    private byte[] shipBatch(byte[] batch) {
        byte[] newEntries = fixture.dropRepeats(batch);
        fixture.addBatch(newEntries);
        return newEntries;
    }

    private static List<TextEdge> createEdges(int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> new TextEdge("account:" + index, "card:" + index, "paid_with"))
                .toList();
    }
}
