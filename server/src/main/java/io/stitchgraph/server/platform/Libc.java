package io.stitchgraph.server.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The C library's memory mapping, scheduling, umask and strerror calls, on 64-bit Linux and macOS. Addresses are passed as integers. Thread-safe. */
@SuppressWarnings("restricted")
final class Libc {
    static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    static final long HUGE_PAGE_BYTES = 2 << 20;

    /** Frees private pages. */
    static final int MADV_DONTNEED = 4;

    /** Frees the pages and disk blocks of a shared mapping. */
    static final int MADV_REMOVE = 9;

    /** A multiple of the page size on every supported processor. */
    private static final long MAX_PAGE_BYTES = 64 << 10;

    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_SHARED = 0x1;
    private static final int MAP_PRIVATE_ANONYMOUS = IS_LINUX ? 0x22 : 0x1002;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final long MAP_FAILED = -1;

    private static final MethodHandle MMAP =
            linkFunction("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MUNMAP = linkFunction("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle MADVISE = linkFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle MEMSET = linkFunction("memset", JAVA_LONG, ADDRESS, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MKSTEMP = linkFunction("mkstemp", JAVA_INT, ADDRESS);
    private static final MethodHandle UNLINK = linkFunction("unlink", JAVA_INT, ADDRESS);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);
    private static final MethodHandle RESERVE_BLOCKS = IS_LINUX
            ? linkFunction("posix_fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG)
            : linkFunction("ftruncate", JAVA_INT, JAVA_INT, JAVA_LONG);

    private static final @Nullable Long SYS_SCHED_SETATTR =
            IS_LINUX ? Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch")) : null;
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_BATCH = 3;
    private static final int SCHED_ATTR_BYTES = 48;
    private static final long SCHED_FLAG_RESET_ON_FORK = 0x1;
    private static final int PRIO_PROCESS = 0;
    private static final int CPU_SET_WORDS = 16;
    private static final MethodHandle SYSCALL =
            linkFunction("syscall", JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG);
    private static final MethodHandle GETPRIORITY = linkFunction("getpriority", JAVA_INT, JAVA_INT, JAVA_INT);

    private Libc() {}

    /**
     * Asks for a time slice for the calling thread, but not for the threads that it creates. It needs no privilege, and
     * has no effect before Linux 6.12.
     */
    static void requestTimeSlice(long sliceNanos) {
        setScheduling(SCHED_OTHER, 0, sliceNanos);
    }

    /** Makes the calling thread a batch thread, which preempts no other, and raises its nice value. Linux only. */
    static void lowerPriority(int niceIncrement) {
        setScheduling(SCHED_BATCH, niceIncrement, 0);
    }

    private static void setScheduling(int policy, int niceIncrement, long sliceNanos) {
        if (SYS_SCHED_SETATTR == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            // struct sched_attr: size, policy, flags, nice, priority, runtime, deadline, period.
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
            attributes.set(JAVA_INT, 4, policy);
            attributes.set(JAVA_LONG, 8, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_INT, 16, (int) callFunction(GETPRIORITY, PRIO_PROCESS, 0) + niceIncrement);
            attributes.set(JAVA_LONG, 24, sliceNanos);
            callFunction(SYSCALL, SYS_SCHED_SETATTR, 0L, attributes, 0L);
        }
    }

    /** Sets the permission bits that files and directories of this process are created without. */
    static void setUmask(int mask) {
        callFunction(linkFunction("umask", JAVA_INT, JAVA_INT), mask);
    }

    /** Returns the text of an errno value in this process's locale, as the JDK's exceptions have it. */
    static String describeError(int errorNumber) {
        long address = callFunction(linkFunction("strerror", JAVA_LONG, JAVA_INT), errorNumber);
        long length = callFunction(linkFunction("strlen", JAVA_LONG, JAVA_LONG), address);
        return new String(
                MemorySegment.ofAddress(address).reinterpret(length).toArray(JAVA_BYTE),
                Charset.forName(System.getProperty("native.encoding"), Charset.defaultCharset()));
    }

    /** Returns the processors on which the calling thread may run. */
    static BitSet readAffinity() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, CPU_SET_WORDS);
            if (!IS_LINUX || callAffinityFunction("sched_getaffinity", 0, mask) != 0) {
                throw new IOException("processor affinity needs Linux and at most 1024 processors");
            }
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    /** Confines the thread with the given kernel id, or the calling thread if it is 0. Linux only. */
    static void setAffinity(int threadId, BitSet processors) {
        try (Arena arena = Arena.ofConfined()) {
            long[] words = Arrays.copyOf(processors.toLongArray(), CPU_SET_WORDS);
            callAffinityFunction("sched_setaffinity", threadId, arena.allocateFrom(JAVA_LONG, words));
        }
    }

    /** Maps zero-filled private memory that is unmapped when the segment becomes unreachable. */
    static MemorySegment mapAnonymous(long byteCount) {
        return mapMemory(byteCount, MAP_PRIVATE_ANONYMOUS, -1);
    }

    /** Like {@link #mapAnonymous}, and asks for transparent huge pages. The kernel may ignore or reject the advice. */
    static MemorySegment mapHugePages(long byteCount) {
        // Only an aligned range can become a huge page. The padding is never touched.
        MemorySegment mapping = mapAnonymous(byteCount + HUGE_PAGE_BYTES);
        MemorySegment segment = mapping.asSlice(Math.floorMod(-mapping.address(), HUGE_PAGE_BYTES), byteCount);
        if (IS_LINUX) {
            callFunction(MADVISE, segment.address(), segment.byteSize(), MADV_HUGEPAGE);
        }
        return segment;
    }

    /** Applies advice to the pages that lie wholly inside segment. Linux only. */
    static void adviseWholePages(MemorySegment segment, int advice) {
        long start = Math.ceilDiv(segment.address(), MAX_PAGE_BYTES) * MAX_PAGE_BYTES;
        long end = (segment.address() + segment.byteSize()) & -MAX_PAGE_BYTES;
        try {
            if (IS_LINUX && start < end) {
                callFunction(MADVISE, start, end - start, advice);
            }
        } finally {
            Reference.reachabilityFence(segment);
        }
    }

    /** Returns a slice of chunk whose pages are freed when it becomes unreachable, even if other slices are in use. */
    static MemorySegment sliceReleasable(MemorySegment chunk, long offset, long byteCount) {
        return chunk.asSlice(offset, byteCount).reinterpret(Arena.ofAuto(), _ -> {
            // Otherwise khugepaged would fill the range again. Advice for the whole chunk splits no mapping.
            adviseWholePages(chunk, MADV_NOHUGEPAGE);
            adviseWholePages(chunk.asSlice(offset, byteCount), MADV_DONTNEED);
        });
    }

    /** Makes the pages of a zero-filled segment resident. A native call, so that its page faults delay no safepoint. */
    static MemorySegment populate(MemorySegment segment) {
        callFunction(MEMSET, segment, 0, segment.byteSize());
        return segment;
    }

    /** Maps a new, unlinked file in directory. Its blocks are reserved, so a full disk fails here and not in a store. */
    static MemorySegment mapScratchFile(Path directory, long byteCount) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment template =
                    arena.allocateFrom(directory.resolve("scratch-XXXXXX").toString());
            int descriptor = (int) callFunction(MKSTEMP, template);
            if (descriptor < 0) {
                throw new IOException("mkstemp failed");
            }
            try {
                callFunction(UNLINK, template);
                long result = IS_LINUX
                        ? callFunction(RESERVE_BLOCKS, descriptor, 0L, byteCount)
                        : callFunction(RESERVE_BLOCKS, descriptor, byteCount);
                if (result != 0) {
                    throw new IOException("no space for byteCount=%d (error %d)".formatted(byteCount, result));
                }
                return mapMemory(byteCount, MAP_SHARED, descriptor);
            } finally {
                callFunction(CLOSE, descriptor);
            }
        }
    }

    private static MemorySegment mapMemory(long byteCount, int flags, int descriptor) {
        long address = callFunction(MMAP, 0L, byteCount, PROT_READ_WRITE, flags, descriptor, 0L);
        if (address == MAP_FAILED) {
            throw new OutOfMemoryError(
                    "mmap of byteCount=" + byteCount + " failed: memory or vm.max_map_count is exhausted");
        }
        // The only files that are mapped are scratch files.
        long fileBytes = descriptor < 0 ? 0 : byteCount;
        UnlinkedFiles.addBytes(fileBytes);
        return MemorySegment.ofAddress(address).reinterpret(byteCount, Arena.ofAuto(), _ -> {
            callFunction(MUNMAP, address, byteCount);
            UnlinkedFiles.addBytes(-fileBytes);
        });
    }

    private static long callAffinityFunction(String name, int threadId, MemorySegment mask) {
        return callFunction(
                linkFunction(name, JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), threadId, mask.byteSize(), mask);
    }

    private static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
    }

    private static long callFunction(MethodHandle function, Object... arguments) {
        try {
            return ((Number) function.invokeWithArguments(arguments)).longValue();
        } catch (Throwable failure) {
            throw new IllegalStateException("native call of type " + function.type() + " failed", failure);
        }
    }
}
