package io.stitchgraph.protocol.job;

import io.stitchgraph.protocol.job.model.JobFailure;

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

    /** Data that can be spilled leaves half of the memory to data that cannot. */
    synchronized boolean shouldSpill(long byteCount) {
        return usedMemoryBytes + byteCount > maxMemoryBytes / 2 && byteCount <= spareDiskBytes;
    }

    synchronized void reserveDisk(long byteCount) {
        spareDiskBytes -= byteCount;
    }

    synchronized void requireFreeMemory(long byteCount) {
        if (usedMemoryBytes + byteCount > maxMemoryBytes) {
            throw new JobException(
                    JobFailure.Cause.CAPACITY,
                    "the job needs at least %d MiB, but the label indexes leave %d MiB of memory. Add memory or servers"
                            .formatted(Math.ceilDiv(usedMemoryBytes + byteCount, 1 << 20), maxMemoryBytes >> 20));
        }
    }

    synchronized void reserveMemory(long byteCount) {
        requireFreeMemory(byteCount);
        usedMemoryBytes += byteCount;
    }

    synchronized void releaseMemory(long byteCount) {
        usedMemoryBytes -= byteCount;
    }
}
