# Edge store: our own sorted runs instead of RocksDB

The file format and the merge policy below were replaced by [packed files](edge-store-layout.md).

## Problem

Each replica stores every distinct edge with its first version, off the critical path but on the same cores and disk.
Three replicas that each take 800,000 edges/s should fit in 1.2 cores, which is 0.5 µs of CPU per edge with compaction
included. Disk use must be at most 50 bytes per distinct edge (goal 25), also when most of the stream repeats. The
first design named RocksDB unless something measured better.

## Method

`EdgeStoreBenchmark` and `DiskInterferenceBenchmark` in the server's tests. Keys have 24 bytes (a type prefix and random
hexadecimal digits), endpoints are uniform with 7.5 edges per node, there are three types, a version has 100 edges, and
a checkpoint follows every 32 MiB. CPU is the user and system time of the whole process, JIT and garbage collector
included, minus the generating thread. JDK 25, ZGC with a pretouched 2 GiB heap, a 32-vCPU AMD EPYC virtual machine that
other work kept at a load of 8 to 13, ext4 with `discard`, `fdatasync` p50 0.3 to 0.45 ms. Hubs were not measured.

## Options

20 million distinct edges. The first two rows ran alternately, three times each.

| Store | CPU, ns per edge | Bytes written per edge | Disk after ingest | Disk fully compacted |
| --- | --- | --- | --- | --- |
| Sorted runs (chosen) | 755, 647, 665 | 87 | 42.2 | 31.8 (at 10, 40 and 75 million) |
| RocksDB 11.8, vector memtable | 3,901, 3,877, 3,584 | 148 | 56 to 57 | 52.6 |
| RocksDB, skip list memtable | 5,102 | 145 | 57.7 | 52.6 |
| RocksDB, vector, Zstandard on the last level | 4,272 | 107 | 31.1 | 22.8 |

RocksDB had no write-ahead log and no filters, universal compaction, one JNI call per batch of 100 edges, and the
built-in `max` merge operator on the inverted version, so that a write needs no read. The vector memtable is its best
case, because a read must sort that memtable. The code is in "Add a RocksDB variant of the edge store benchmark"
(03ccc72), removed by the next commit.

The runs win on CPU by a factor of 5 to 6, and they run unchanged on the simulated disk. **They miss the CPU target**:
0.65 to 0.9 µs, or 1.6 to 2.2 cores for the three replicas.

| Sorted runs, other streams | CPU, ns per edge | Written per edge | Disk after ingest | Restore | Scan |
| --- | --- | --- | --- | --- | --- |
| 75 million distinct edges | 807 | 115 | 41.7 | 53 ms | 8.4 million edges/s |
| 50 million edges, 10 million distinct | 902 | 99 | 31.8 | 65 ms | 7.7 million edges/s |

## Design choices

- **The order is a 64-bit sort key**: 32 bits of the source's hash, then 32 bits from the target and type, then the
  bytes. Merges compare longs, and the block index finds a position inside a hub. Keys are not stored, because hashing
  again was about 3% of the samples in a profile.
- **Tiers of 8, plus a full merge that a sketch triggers.** The usual rule, to merge everything when the small runs reach
  a share of the largest, also rewrites a stream without repeats. Each run has a 256-byte distinct-count sketch, and
  everything is merged when the runs hold 1.5 edges per distinct edge. An idle store is compacted after 10 to 20 s.
- With only repeats, the peak of the complete files was 63 bytes per distinct edge at 800,000 edges/s. At full speed, with
  the merge worker saturated, it was 133. The output of a running merge comes on top.
- **Memory:** 16 bytes of index per 4 KiB block, and a Bloom filter of at most 4 MiB for each run.
- **A restore verifies all indexes and 64 MiB of blocks.** Reads and merges verify each block that they use, and one
  background pass reads the rest at 4 MiB/s. After that the server's scrubber covers them.

## CPU experiments

User time for 20 million edges, one run each, variants side by side.

| Change | Sorting | Flushing and merging | Kept |
| --- | --- | --- | --- |
| First version | 3.44 s | 7.70 s | |
| A hint table for the type lookup in place of a linear search | 3.40 s | 7.58 s | No |
| A sorted chunk as one memory stream in place of four arrays | 3.81 s | 6.53 s | Yes |
| A tree of losers without branches | 3.80 s | 6.70 s | No |
| Copying records in input order (scatter) in place of sorted order (gather) | 2.56 s | 6.65 s | Yes |
| Chunks of 512 KiB in place of 1 MiB | 2.59 s | 7.24 s | No |

The guess that branch mispredictions dominate was wrong: both gains came from cache misses. What remains is spread over
the tree, the block encoder and short array copies and comparisons, at about 190 ns for each pass over an edge. The next
step would be fewer passes, with larger flushes or a larger fan-in, which costs memory or read time.

The first runs showed 1.4 to 1.8 µs per edge at 40 million edges, with much system time. System time for the same writes
ranged from 1.1 to 6.9 s between runs, mostly in the kernel's page allocation, so compare only neighboring runs.

## Compression

Zstandard level 1 on 4 KiB of keys, measured alone:

| Keys | Size | Compress | Decompress | Disk per edge (extrapolated) |
| --- | --- | --- | --- | --- |
| Prefix and hexadecimal | 44% | 4.6 ns/byte | 2.5 ns/byte | 17 bytes |
| 24 random characters of 62 | 76% | 2.4 ns/byte | 1.5 ns/byte | 25 bytes |

That would reach the disk goal, but adds 100 to 190 ns per edge for each compressed pass and 6 to 10 µs for each block
that a read touches. CPU is the target that is missed, so it was not built. A block keeps its keys apart from its flags
and versions, so compressing only the largest run would be a local change.

## Reads and the write-ahead log

At 800,000 edges/s, reading all edges of 1,000 sources from one store took p50 13 ms and p99 27 ms (two runs, up to 30
million edges), and p50 19 ms and p99 47 ms with mostly repeats beside other benchmarks. A source costs one block read in
each run that holds it. A component's sources are spread over the shards, which read in parallel. During the first two
runs, a 4 KiB overwrite and sync of a log took p50 0.29 ms, p99 1.7 ms, p99.9 3.2 and 4.0 ms, and at most 17 ms.

The same log sync beside a plain writer, two runs:

| Concurrent work | p99, ms | Maximum, ms |
| --- | --- | --- |
| None | 1.8, 2.0 | 2.6, 2.7 |
| Append 512 MiB, sync every 1 MiB | 2.2, 1.9 | 3.1, 4.4 |
| Sync every 2 MiB (chosen) | 2.0, 1.4 | 2.4, 3.4 |
| Sync every 8 MiB | 3.7, 4.1 | 5.5, 4.4 |
| One sync at the end | 83, 23 | 83, 23 |
| Delete a file of 2 GiB | 3.7, 0.8 | 29, 23 |

**Deletion is not paced.** Dropping the last link of a large run stalls the log once, for about 25 ms at 2 GiB. Pacing was
tried on the same file system while other work kept the disk busy: unlink a file of 2 GiB, then truncate it in steps, with
a sync and a pause of 10 ms after each. A second process synced a log for 2.5 s. Two runs, in milliseconds:

| | Log sync p99 | Longest |
| --- | --- | --- |
| No deletion | 4.8, 3.6 | 8.0, 6.8 |
| At once | 5.1, 5.0 | 17, 9.3 |
| Steps of 16 MiB | 6.7, 6.2 | 9.3, 16 |
| Steps of 64 MiB | 12, 8.6 | 18, 17 |

Steps replaced one stall with many shorter ones, which raised the p99 and did not reliably lower the maximum. They would
also need a process-wide count of open files and a lock around links, so that no reader's file is truncated. The commit
"Free large deleted files in steps" (21e081f) has that code, and the next one removes it. A quiet disk may favor it more.
