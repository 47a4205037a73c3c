# Writing and syncing the log

## Problem

A write waits for two log syncs in sequence, one in its shard and one in the root. The log overwrites preallocated
blocks, so what is left to choose is the system calls.

## Options

One thread wrote sequentially into four preallocated, zero-filled files, alternating between the modes: 1,500 writes for
each mode and size, three runs. The machine was a 32-core VM with ext4 on a virtio disk (write-back cache, no FUA) and
JDK 25, with builds running beside the test. Times are in microseconds, as the range of the three runs.

| Mode | 4 KiB p50 | 4 KiB p99 | 4 KiB CPU | 32 KiB p50 | 32 KiB p99 | 32 KiB CPU |
| --- | --- | --- | --- | --- | --- | --- |
| write + fdatasync | 131-143 | 291-315 | 63-69 | 114-145 | 234-297 | 56-69 |
| O_DSYNC | 126-142 | 261-311 | 60-65 | 112-145 | 244-284 | 55-68 |
| O_DIRECT + fdatasync | 115-133 | 257-306 | 51-56 | 103-131 | 240-266 | 45-54 |
| O_DIRECT and O_DSYNC | 113-130 | 289-290 | 49-54 | 102-128 | 214-251 | 43-52 |

## Choice

O_DIRECT + fdatasync. It saves 10 to 16 microseconds and a fifth of the CPU time at most, and keeps a log that is almost
never read out of the page cache.

O_DSYNC was expected to save a device round trip. It saves only the system call, 1 to 3 microseconds, because a device
without FUA still needs a separate flush. It would also make each write of a preallocation wait for a flush. On a device
with FUA it is worth measuring again.

Reads of a log file bypass the page cache too. Mixing buffered reads with direct writes could leave an outdated page for
a later recovery to read. A file system without direct I/O gets buffered writes.
