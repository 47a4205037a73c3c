package io.stitchgraph.server.warmup;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the heap resident on a thread of its own. The JVM does that for -Xms before it runs any code, which takes about
 * a second for each GiB. Left to the requests, each new heap page would stall one. The JVM needs -XX:-ZUncommit to keep
 * the memory. journal/jit-warm-up.md has the measurements.
 */
public final class HeapPreallocation {
    private static final int CHUNK_BYTES = 16 << 20;

    /** Keeps an array with its header within CHUNK_BYTES. */
    private static final int HEADER_BYTES = 64;

    private HeapPreallocation() {}

    /** Returns the started thread. It takes at most half of the heap's limit, and frees all of it before it ends. */
    public static Thread startThread(long byteCount) {
        long chunkCount = Math.min(byteCount, Runtime.getRuntime().maxMemory() / 2) / CHUNK_BYTES;
        return Thread.ofPlatform().name("heap-preallocation").daemon().start(() -> {
            if (chunkCount > 0) {
                allocateChunks(chunkCount);
                System.gc();
            }
        });
    }

    /** The references are soft, so that a recovery which needs the memory gets it. */
    private static void allocateChunks(long chunkCount) {
        List<SoftReference<byte[]>> chunks = new ArrayList<>();
        while (chunks.size() < chunkCount) {
            chunks.add(new SoftReference<>(new byte[CHUNK_BYTES - HEADER_BYTES]));
        }
    }
}
