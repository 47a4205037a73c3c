package io.stitchgraph.protocol.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockListTest {
    /** Each stands for that many keys, so that a copy needs several pages. */
    private static final int KEYS_PER_RANGE = 3000;

    private static final int RANGE_COUNT = 8;

    private final BlockHasher hasher = new BlockHasher();

    /** The copies fetch single pages at random times, so a purge finds them current, behind and in the middle of a fetch. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsEveryRetainedVersionInRootAndCopies(long seed) {
        var random = new SplittableRandom(seed);
        List<Set<Integer>> expectedByVersion = new ArrayList<>(List.of(Set.of()));
        List<BlockList> copies = new ArrayList<>(List.of(BlockList.EMPTY, BlockList.EMPTY, BlockList.EMPTY));
        BlockList list = BlockList.EMPTY;
        int oldestVersion = 0;
        for (int version = 1; version <= 80; version++) {
            Set<Integer> expected = new HashSet<>(expectedByVersion.getLast());
            int range = random.nextInt(RANGE_COUNT);
            if (random.nextInt(5) == 0) {
                oldestVersion = random.nextInt(oldestVersion, version);
                list = list.withRetention(oldestVersion, version);
                var writer = new ByteWriter();
                list.encode(writer);
                BlockList decoded = BlockList.decode(new ByteReader(writer.toByteArray()));
                assertThat(decoded.getPurgedVersion()).isEqualTo(list.getPurgedVersion());
                assertThat(decoded.getGroups()).containsExactlyInAnyOrderElementsOf(list.getGroups());
            } else if (expected.add(range)) {
                BlockList secretSource = random.nextInt(3) == 0 ? BlockList.EMPTY : list;
                list = list.withChange(version, secretSource.createBlock(createKeys(range), random));
            } else {
                expected.remove(range);
                list = list.withChange(version, list.createUnblock(createKeys(range)));
            }
            expectedByVersion.add(expected);
            checkVersions(list, expectedByVersion, oldestVersion);
            for (int index = 0; index < copies.size(); index++) {
                if (random.nextInt(index + 1) == 0) {
                    copies.set(index, fetchPage(list, version, copies.get(index)));
                }
                if (copies.get(index).getVersion() == list.getVersion()) {
                    assertThat(copies.get(index).getGroups()).containsExactlyInAnyOrderElementsOf(list.getGroups());
                    checkVersions(copies.get(index), expectedByVersion, oldestVersion);
                }
            }
        }
        assertThat(list.getPurgedVersion()).isPositive();
    }

    @Test
    void freesEndedBlocksInRootAndCopy() {
        BlockList list =
                BlockList.EMPTY.withChange(1, BlockList.EMPTY.createBlock(createKeys(0), new SplittableRandom(1)));
        list = list.withChange(2, list.createUnblock(createKeys(0)));
        BlockList copy = fetchPage(list, 2, BlockList.EMPTY);

        assertThat(list.withRetention(1, 3)).isSameAs(list);
        BlockList purged = list.withRetention(2, 3);

        assertThat(List.of(purged, fetchPage(purged, 3, copy)))
                .allMatch(result -> result.getVersion() == 3 && result.getMemoryBytes() < 1000);
        assertThat(purged.withRetention(3, 4)).isSameAs(purged);
    }

    private void checkVersions(BlockList list, List<Set<Integer>> expectedByVersion, int oldestVersion) {
        for (int range = 0; range < RANGE_COUNT; range++) {
            int checkedRange = range;
            for (int fromVersion = oldestVersion; fromVersion < expectedByVersion.size(); fromVersion++) {
                int toVersion = Math.min(fromVersion + fromVersion % 3, expectedByVersion.size() - 1);
                assertThat(list.containsKey(createKey(range, 0), fromVersion, toVersion, hasher))
                        .isEqualTo(expectedByVersion.subList(fromVersion, toVersion + 1).stream()
                                .anyMatch(ranges -> ranges.contains(checkedRange)));
            }
        }
    }

    private static BlockList fetchPage(BlockList list, long rootVersion, BlockList copy) {
        var writer = new ByteWriter();
        BlockPage.create(list, rootVersion, copy.getEntries().size(), copy.getVersion())
                .encode(writer);
        BlockList result =
                BlockPage.decode(new ByteReader(writer.toByteArray())).applyTo(copy);
        return result == null ? BlockList.EMPTY : result;
    }

    private static List<byte[]> createKeys(int range) {
        return IntStream.range(0, KEYS_PER_RANGE)
                .mapToObj(index -> createKey(range, index))
                .toList();
    }

    private static byte[] createKey(int range, int index) {
        return ("ip:" + range + "." + index).getBytes(UTF_8);
    }
}
