package io.stitchgraph.protocol.job;

/** The memory and disk space that all workers of one server share. Thread-safe. */
final class JobBudget {
    private long maxMemoryBytes;
    private long usedMemoryBytes;
    private long spareDiskBytes;

    /** newSpareDiskBytes is what remains after the spills so far. */
    synchronized void setLimits(long newMaxMemoryBytes, long newSpareDiskBytes) {
        maxMemoryBytes = newMaxMemoryBytes;
        spareDiskBytes = newSpareDiskBytes;
    }

    synchronized long getUsedMemoryBytes() {
        return usedMemoryBytes;
    }

    synchronized long getFreeMemoryBytes() {
        return Math.max(0, maxMemoryBytes - usedMemoryBytes);
    }

    /** Data that can be spilled leaves half of the memory to data that cannot. */
    synchronized boolean shouldSpill(long byteCount) {
        return usedMemoryBytes + byteCount > maxMemoryBytes / 2 && byteCount <= spareDiskBytes;
    }

    synchronized void reserveDisk(long byteCount) {
        spareDiskBytes -= byteCount;
    }

    synchronized void reserveMemory(long byteCount) {
        if (usedMemoryBytes + byteCount > maxMemoryBytes) {
            throw new JobException(
                    JobFailure.Cause.CAPACITY,
                    "the job needs more than the %d MiB of memory that the label indexes leave, and %d MiB of disk are spare. Add memory or servers"
                            .formatted(maxMemoryBytes >> 20, spareDiskBytes >> 20));
        }
        usedMemoryBytes += byteCount;
    }

    synchronized void releaseMemory(long byteCount) {
        usedMemoryBytes -= byteCount;
    }
}
