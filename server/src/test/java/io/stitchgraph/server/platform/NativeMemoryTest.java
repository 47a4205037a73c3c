package io.stitchgraph.server.platform;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NativeMemoryTest {
    @TempDir
    Path path;

    @Test
    void returnsZeroFilledWritableSegments() {
        var memory = new NativeMemory(path);
        assertThat(memory.allocate(0).byteSize()).isZero();
        for (int size : List.of(8, 5000, 5 << 20)) {
            for (MemorySegment segment : List.of(memory.allocate(size), memory.allocatePageable(size))) {
                assertThat(segment.mismatch(MemorySegment.ofArray(new byte[size])))
                        .isEqualTo(-1);
                segment.set(JAVA_LONG, size - 8, 42);
                assertThat(segment.get(JAVA_LONG, size - 8)).isEqualTo(42);
            }
        }
        assertThat(path).isEmptyDirectory();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void discardsOnlyThePagesInsideASegment() {
        var memory = new NativeMemory(path);
        int size = 4 << 20;
        MemorySegment resident = memory.allocate(size).fill((byte) -1);
        MemorySegment pageable = memory.allocatePageable(size).fill((byte) -1);

        memory.discard(resident.asSlice(8, size - 16));
        memory.discardPageable(pageable.asSlice(8, size - 16));

        for (MemorySegment segment : List.of(resident, pageable)) {
            assertThat(segment.get(JAVA_LONG, 0)).isEqualTo(-1);
            assertThat(segment.get(JAVA_LONG, size / 2)).isZero();
            assertThat(segment.get(JAVA_LONG, size - 8)).isEqualTo(-1);
        }
    }

    @Test
    void returnsDisjointZeroFilledSlicesOfPrefaultedChunks() throws InterruptedException {
        var pages = new PrefaultedPages();
        int size = (640 << 10) + 8;
        for (int index = 0; index < 40; index++) {
            MemorySegment segment;
            while ((segment = pages.allocate(size)) == null) {
                Thread.sleep(1);
            }
            assertThat(segment.mismatch(MemorySegment.ofArray(new byte[size]))).isEqualTo(-1);
            segment.fill((byte) 1);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void releasesUnreachableSliceBesideReachableOnes() throws InterruptedException {
        var pages = new PrefaultedPages();
        int size = 1 << 20;
        MemorySegment released;
        while ((released = pages.allocate(size)) == null) {
            Thread.sleep(1);
        }
        MemorySegment kept = Objects.requireNonNull(pages.allocate(size)).fill((byte) 1);
        MemorySegment alias = createAlias(released.fill((byte) 1));
        released = null;
        while (alias.get(JAVA_LONG, size / 2) != 0) {
            System.gc();
            Thread.sleep(10);
        }
        assertThat(kept.toArray(JAVA_LONG)).containsOnly(0x0101010101010101L);
    }

    /** The segments are not touched, so they take no memory. */
    @Test
    void startsOneCollectionWhenAllocationsApproachTheBudget() throws InterruptedException {
        var collectionCount = new Semaphore(0);
        var trigger = new CollectionTrigger(160 << 20, collectionCount::release);
        List<MemorySegment> segments = new ArrayList<>();
        segments.add(trigger.trackSegment(Libc.mapAnonymous(140 << 20)));
        assertThat(collectionCount.tryAcquire(100, TimeUnit.MILLISECONDS)).isFalse();

        segments.add(trigger.trackSegment(Libc.mapAnonymous(1 << 20)));
        collectionCount.acquire();

        segments.add(trigger.trackSegment(Libc.mapAnonymous(10 << 20)));
        assertThat(collectionCount.tryAcquire(100, TimeUnit.MILLISECONDS)).isFalse();
        assertThat(segments).allMatch(segment -> segment.scope().isAlive());
    }

    /** Returns a view that does not keep segment reachable. */
    @SuppressWarnings("restricted")
    private static MemorySegment createAlias(MemorySegment segment) {
        return MemorySegment.ofAddress(segment.address()).reinterpret(segment.byteSize());
    }

    @Test
    void allocatesMoreThanDirectMemoryLimit() {
        long size = Runtime.getRuntime().maxMemory() + (1 << 20);
        assertThat(new NativeMemory(path).allocate(size).get(JAVA_LONG, 0)).isZero();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void unmapsSegmentOnlyWhenUnreachable() throws Exception {
        MemorySegment slice = new NativeMemory(path).allocatePageable(4096).asSlice(8);
        System.gc();
        assertThat(isScratchFileMapped()).isTrue();
        assertThat(slice.get(JAVA_LONG, 0)).isZero();
        slice = null;
        while (isScratchFileMapped()) {
            System.gc();
            Thread.sleep(10);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void sharesMappingsBetweenDisjointPageableSegments() throws IOException {
        var memory = new NativeMemory(path);
        List<MemorySegment> segments =
                Stream.generate(() -> memory.allocatePageable(4100)).limit(2000).toList();

        assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                .filteredOn(line -> line.contains(path.toString()))
                .hasSizeBetween(1, 100);
        for (MemorySegment segment : segments) {
            assertThat(segment.get(JAVA_LONG, 0)).isZero();
            segment.fill((byte) 1);
        }
    }

    @Test
    void reportsUnusableScratchDirectory() {
        assertThatThrownBy(() -> new NativeMemory(path.resolve("absent")).allocatePageable(8))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("absent");
    }

    private boolean isScratchFileMapped() throws IOException {
        return Files.readString(Path.of("/proc/self/maps")).contains(path.toString());
    }
}
