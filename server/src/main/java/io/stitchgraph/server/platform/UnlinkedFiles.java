package io.stitchgraph.server.platform;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the disk space of this process's files that have no name, which no directory listing shows. Thread-safe. */
final class UnlinkedFiles {
    private static final AtomicLong BYTE_COUNT = new AtomicLong();

    private UnlinkedFiles() {}

    /** A negative byteCount records that space has been released. */
    static void addBytes(long byteCount) {
        BYTE_COUNT.addAndGet(byteCount);
    }

    static long getByteCount() {
        return BYTE_COUNT.get();
    }
}
