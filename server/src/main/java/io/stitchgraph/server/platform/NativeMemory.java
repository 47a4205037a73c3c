package io.stitchgraph.server.platform;

import com.sun.management.OperatingSystemMXBean;
import io.stitchgraph.platform.Memory;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/**
 * Memory from mmap. Unlike {@link Arena#allocate}, the caller does not touch the pages, and they do not count against
 * MaxDirectMemorySize. A segment is unmapped after the garbage collection that finds it unreachable. Thread-safe.
 */
public final class NativeMemory implements Memory {
    /** Only a structure that keeps growing asks for this much, so a small server reserves nothing. */
    private static final long MIN_PREFAULTED_BYTES = 256 << 10;

    private static final long MAX_SCRATCH_FILE_BYTES = 64 << 20;

    private final Path scratchDirectory;
    private final long maxHeapBytes = Runtime.getRuntime().maxMemory();
    private final long maxIndexBytes;
    private final CollectionTrigger collectionTrigger;
    private final PrefaultedPages prefaultedPages = new PrefaultedPages();
    private MemorySegment unusedScratch = MemorySegment.NULL;
    private long scratchBytes;

    public NativeMemory(Path scratchDirectory) {
        this(scratchDirectory, 1);
    }

    /** The label indexes get what the budget leaves of this server's share of the machine or container. */
    public NativeMemory(Path scratchDirectory, int serverCountOnMachine) {
        this.scratchDirectory = scratchDirectory;
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long shareBytes = system.getTotalMemorySize() / serverCountOnMachine;
        long defaultBytes = getBudget().computeIndexBytes(shareBytes);
        maxIndexBytes = Math.max(1, Long.getLong("stitchgraph.indexMebibytes", defaultBytes >> 20)) << 20;
        collectionTrigger = new CollectionTrigger(maxIndexBytes, System::gc);
    }

    @Override
    public MemorySegment allocate(long byteCount) {
        MemorySegment prefaulted = byteCount < MIN_PREFAULTED_BYTES || byteCount >= Libc.HUGE_PAGE_BYTES
                ? null
                : prefaultedPages.allocate(byteCount);
        return prefaulted != null ? collectionTrigger.trackSegment(prefaulted) : allocateUnshared(byteCount);
    }

    @Override
    public MemorySegment allocateUnshared(long byteCount) {
        return collectionTrigger.trackSegment(
                byteCount >= Libc.HUGE_PAGE_BYTES
                        ? Libc.mapHugePages(byteCount)
                        : Libc.mapAnonymous(Math.max(byteCount, 1)).asSlice(0, byteCount));
    }

    /**
     * The kernel does not merge the mappings of different files, and vm.max_map_count limits their number. So segments
     * share scratch files, which grow with the total. A file is released with its last segment.
     */
    @Override
    public synchronized MemorySegment allocatePageable(long byteCount) {
        long alignedBytes = Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES;
        if (alignedBytes > unusedScratch.byteSize()) {
            long fileBytes = Math.max(alignedBytes, Math.min(scratchBytes / 8, MAX_SCRATCH_FILE_BYTES));
            unusedScratch = isDiskNearlyFull(fileBytes)
                    ? Libc.mapAnonymous(fileBytes)
                    : FileCalls.call(
                            "create a scratch file in",
                            scratchDirectory,
                            () -> Libc.mapScratchFile(scratchDirectory, fileBytes));
            scratchBytes += fileBytes;
        }
        MemorySegment segment = unusedScratch.asSlice(0, byteCount);
        unusedScratch = unusedScratch.asSlice(alignedBytes);
        return segment;
    }

    @Override
    public void releaseUnreachable() {
        collectionTrigger.startCollection();
    }

    @Override
    public void discard(MemorySegment segment) {
        Libc.adviseWholePages(segment, Libc.MADV_DONTNEED);
    }

    @Override
    public void discardPageable(MemorySegment segment) {
        Libc.adviseWholePages(segment, Libc.MADV_REMOVE);
    }

    @Override
    public long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    @Override
    public long getMaxIndexBytes() {
        return maxIndexBytes;
    }

    /** The caller is the event loop or a start, and neither can wait for disk space. */
    private boolean isDiskNearlyFull(long fileBytes) {
        File directory = scratchDirectory.toFile();
        return directory.isDirectory() && directory.getUsableSpace() < fileBytes + MAX_SCRATCH_FILE_BYTES;
    }
}
