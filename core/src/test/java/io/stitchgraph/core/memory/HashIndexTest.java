package io.stitchgraph.core.memory;

import static io.stitchgraph.core.memory.PagedArena.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.testkit.HeapMemory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record is its own hash. */
final class HashIndexTest {
    private static final int ENTRY_COUNT = 100_000;

    private final HeapMemory memory = new HeapMemory();
    private final PagedArena records = new PagedArena(memory::allocate);
    private final LongArrayList addresses = new LongArrayList();
    private final SplittableRandom random = new SplittableRandom(1);
    private int rehashCount;
    private final HashIndex index = new HashIndex(memory, new Prefetcher(), records, address -> {
        rehashCount++;
        return readHash(address);
    });

    /** The masks leave all bits, 4 of the 64 home buckets, and one tag. */
    @ParameterizedTest
    @ValueSource(longs = {-1L, ~0b11_1100L, ~0xFF00_0000L})
    void findsEachEntryExactlyOnceAfterSplits(long hashMask) {
        insertEntries(hash -> hash & hashMask);

        checkEntries();
    }

    @Test
    void findsEachEntryWhenTablesHaveVeryDifferentDepths() {
        insertEntries(hash -> hash >>> random.nextInt(10));

        checkEntries();
    }

    @Test
    void splitsWithoutReadingMostRecords() {
        insertEntries(hash -> hash);

        // Without split hints, each entry is hashed again about 1.4 times.
        assertThat(rehashCount).isBetween(1, ENTRY_COUNT / 2);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1L, ~0b11_1100L})
    void returnsToAboutItsSizeAfterHiddenEntriesAreRemoved(long hashMask) {
        insertEntries(hash -> hash & hashMask);
        int tableCount = index.getTableCount();
        for (int count = 0; count < 4 * ENTRY_COUNT; count++) {
            insertEntry(random.nextLong() & hashMask, PagedArena.HIDDEN_VERSION);
            if (count % 1000 == 0) {
                addresses.add(insertEntry(random.nextLong() & hashMask, 0));
            }
        }
        IntStream.range(0, index.getTableCount())
                .forEach(table ->
                        index.replaceEntries(table, address -> records.isHidden(address) ? PagedArena.NULL : address));
        while (index.undoLastSplit()) {
            assertThat(index.getTableCount()).isGreaterThanOrEqualTo(tableCount);
        }

        assertThat(index.getTableCount()).isLessThan(tableCount * 11 / 10);
        checkEntries();
        insertEntries(hash -> hash & hashMask);
        checkEntries();
    }

    private long insertEntry(long hash, long version) {
        long address = records.reserveRecord(Long.BYTES, version);
        records.getPage(address).set(Segments.LONG, PagedArena.getOffset(address), hash);
        records.commitRecord(PagedArena.getOffset(address) + Long.BYTES);
        index.insertEntry(hash, address);
        return address;
    }

    private void insertEntries(LongUnaryOperator transformHash) {
        for (int count = 0; count < ENTRY_COUNT; count++) {
            addresses.add(insertEntry(transformHash.applyAsLong(random.nextLong()), 0));
        }
    }

    private void checkEntries() {
        assertThat(addresses.longStream().filter(address -> countMatches(address) != 1))
                .isEmpty();
    }

    private int countMatches(long address) {
        int matchCount = 0;
        for (long candidate = index.findFirstCandidate(readHash(address));
                candidate != NULL;
                candidate = index.findNextCandidate()) {
            matchCount += candidate == address ? 1 : 0;
        }
        return matchCount;
    }

    private long readHash(long address) {
        return records.getPage(address).get(Segments.LONG, PagedArena.getOffset(address));
    }
}
