# Applying deltas

**Problem.** With six servers at 300,000 edges/s, the scenarios `new-nodes` and `mostly-merges` had a write p99 of 59 and
102 ms in release 0.2.0, against 8 ms for default traffic. A profile of three servers under `mostly-merges` put 24% of the
protocol loop in applying deltas and 10% in lookups. Of those 34 points, 6 were the search of the hash index's directory, and
4 were table splits.

## A cheaper index

`LabelIndexBenchmark` (in core's tests) replays 4 million edges of `stitchgraph generate` on six shards, with 180 edges a
version and the level 2 cache overwritten in between. It used the servers' JVM options. Four variants ran at a time on a
32-vCPU AMD EPYC VM whose other cores were busy, so equal runs differ by a third or more. Each cell has the fastest and the
slowest of three or four runs, in ns for each edge, and each row includes the rows above it.

| Change | `mostly-merges`: deltas | Node lookups | `new-nodes`: deltas | Node lookups |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | 1,196 to 1,588 | 861 to 1,157 | 1,833 to 1,978 | 822 to 867 |
| A flat directory | 970 to 1,401 | 649 to 924 | 1,499 to 2,364 | 576 to 897 |
| Three prefetch steps for all structures together, each load beside its address computation | 1,046 to 1,380 | 794 to 964 | 1,532 to 2,120 | 602 to 773 |
| Split hints | 898 to 1,085 | 782 to 909 | 1,418 to 1,860 | 677 to 856 |
| All loads of a step in one short loop (`Prefetcher`) | 701 to 1,105 | 638 to 983 | 1,006 to 1,909 | 514 to 913 |
| Directory loads in a loop of their own | 697 to 854 | 627 to 786 | 896 to 1,833 | 458 to 845 |

By the fastest runs, deltas take 58% and 49% of their former time, and lookups 73% and 56%. The p99.9 of one shard's version
fell from 239 to 137 µs and from 354 to 151 µs, because it is a split. With 6,000 edges a version, deltas took 443 and 543 ns against 776 and 795. Memory is unchanged, and so are record addresses, which
cursors contain.

- **The directory** held each table once, so that it never had to be copied, and a lookup searched it in a loop. That loop's
  branch depended on a cache miss, and so serialized the misses that prefetching should overlap. The flat directory is
  copied when it doubles: by calculation 1 to 2 MB for a shard of 100 million nodes.
- **A split** read and hashed all 576 records of its table. Three spare address bits now hold the next two routing bits.
  `HashIndexTest` bounds the records that are hashed again at 0.5 for each entry; without hints it is about 1.4 by calculation.
- **Merging the prefetch passes made lookups slower** at first (third row). A load that misses blocks retirement, so each
  instruction between two loads lowers the number that overlap.
- **The last row is within the noise.** It stayed because a server's profile still had 3.5% of the loop in the directory load.
- **Bounds checks are not the cost.** With every access through one unbounded segment, in a scratch build, deltas took 476 and
  600 ns against 544 and 599. The JVM's default inlining limits gained nothing either.

## When deltas are applied

With the cheaper index, deltas were 11 to 16% of the loop's time, and the write p99 was still about 24 ms. The root's leader
applied its own replicas' deltas before its frames left, and each gateway applied its own before it answered the writes of
that version. Neither needs to: a check uses the digest. A replica therefore applies nothing in the iteration that receives
a version, and everything in the next. Release 0.3.0 (8ea73b0) applied slices instead: a quarter of the backlog in each iteration, at least 1.5 KB.

This is exact for the same reason as any read of an old version. A lookup of the latest state gets the last whole version, and
one that names a version first applies what it needs. With a
lookup that claims the received version instead, 4 of 60 simulation seeds fail.

The setting was switched in six running servers every 3 s, at 300,000 edges/s on a quiet 32-vCPU machine. A cell is the
median of three or four windows, as p50 / p99 in ms. The order was fixed, so the first setting of a run also has the first window
after a warm-up of 9 s. A sixth run of the first set is omitted, because the host withheld 8% of the CPU time.

| Traffic | Measure | At once | All in the next iteration | In slices |
| --- | --- | --- | --- | --- |
| `new-nodes`, first set | Write | 11.7 / 27, 9.9 / 24 (first) | 8.9 / 22, 7.1 / 19 | |
| `mostly-merges`, first set | Write | 10.1 / 24, 9.1 / 24, 8.7 / 24 (first) | 7.9 / 22, 6.8 / 16, 6.8 / 17 | |
| `new-nodes` | Write | 11.0 / 26 | 10.6 / 31 | 9.8 / 27 (first) |
| | Read | 2.0 / 7.6 | 1.7 / 8.4 | 1.7 / 8.2 |
| `mostly-merges` | Write | 6.7 / 19 | 5.5 / 14 | 5.8 / 16 (first) |
| | Read | 1.4 / 5.4 | 1.1 / 3.9 | 1.2 / 4.6 |
| Default | Write | 3.9 / 7.0 | 3.9 / 7.8 | 4.1 / 10.8 (first) |
| | Read | 0.71 / 2.2 | 0.74 / 2.7 | 0.77 / 3.6 |

Deferring lowers the merge-heavy write median by 4 to 28%. Slices show no gain over one deferred step. They were removed. They
spread a bulk load's large versions over several iterations, but no gain from that was measured. **Default traffic gains nothing, and had a worse tail
in this one run.** Its versions mostly fit one slice, so its last two columns are nearly the same code, and their difference is
probably the first window. Applying small versions at once was not tried.

## Together

`DURATION=12 bin/benchmark-suite new-nodes,mostly-merges --server-cpus 10-31 --client-cpus 0-9 --threads 9 --connections 8192
--warmup 8`, alternately for release 0.2.0 and 1e08e4e. The latter also has the changes to the root and to checkpoints of the same
period. The host withheld 1% during the release's first run. No request missed, and no answer was wrong.

| Scenario | Code | Write-then-check p50 | p99 | Fresh read p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| `new-nodes` | 0.2.0 | 46, 9.9, 17 | 180, 42, 84 | 7.7, 1.9, 3.1 | 36, 10, 15 |
| | 1e08e4e | 7.2, 6.3, 6.0 | 28, 24, 33 | 1.3, 1.0, 1.1 | 7.1, 5.6, 7.1 |
| `mostly-merges` | 0.2.0 | 16, 8.4, 8.4 | 56, 47, 43 | 3.6, 1.6, 1.7 | 16, 11, 13 |
| | 1e08e4e | 5.7, 6.5, 6.1 | 19, 23, 24 | 1.2, 1.4, 1.3 | 5.2, 5.9, 6.0 |

Both still miss the targets of 10 and 2 ms. Timers on the loops give 22 to 30% to sending frames, 8 to 10% to the gateway's handling of
responses and, under `mostly-merges`, 10 to 13% to stitching on root replicas. Under `new-nodes` the root made only 400 to 480
versions a second, against 1,440 with default traffic, and its stitching threads waited for a core almost as long as they ran.

## Other options

| Option | Result | Kept |
| --- | --- | --- |
| No early summary lookup for a check whose component merges, since the digest has it | `mostly-merges` write p50 10.1, 9.1 and 8.7 ms with it, 9.4, 6.2 and 8.4 without: no gain shown | Yes: one lookup fewer for each such write |
| Stitching on the workers from 4 KiB instead of 32 KiB | Write p50 9.2, 9.8, 9.1 against 10.1, 9.1, 8.7 ms; read p50 1.7, 1.7, 1.5 against 2.3, 1.8, 2.0 | No: writes gain nothing, and the workers already wait for cores |
| Digests up to 512 KiB of deltas instead of 64 KiB; 2 to 4% of `new-nodes` versions have none | Write p99 23 and 22 against 27 and 24 ms. `mostly-merges`, where 0.1% have none, differed as much. | No: within the noise |
| Applying deltas on another thread | Not built. Lookups would need a lock, whose holder can lose its core for 4 ms, or would wait for two handoffs in each version. | |

## Wrong guesses

- *The tail is splits or page faults.* A watchdog sampled the loop's stack whenever an iteration passed 4 ms. In five runs of 36
  or 45 s it caught 17 to 82 such iterations on six servers together, of at most 13 ms. They were spread over all code, used the CPU
  nearly throughout, and had at most three samples in a split. A first write to a page of a scratch file took 0.07 ms at
  p50 and 0.9 ms at most, on an idle disk.
- *Only the amount of work matters.* The order of the same work also mattered, as the second section shows.
