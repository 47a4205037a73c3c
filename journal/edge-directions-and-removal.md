# Edge store: both directions, removals, periods and repeats

## Problem

The store of 0.5.0 had each edge once, under its source, with its lowest version. Four features needed more, and were designed together so
that the files change once:

- A search needs a node's incoming edges, and must not pay for a hub.
- A removal needs to know that an edge was written again, undoing a load needs to know who else wrote it, and expiry needs its last write.
- Each repeat was found by a block read on all three replicas, which took 11.7 of a payment's 58 µs.
- The filters grew outside the memory limit: 100 million edges among 20,001 nodes took 204 MiB of a budget of 118, with no refusal.

Both directions had to fit in 35 B for each distinct edge and replica, with a goal of 28.

## Method

```sh
java -XX:+UseZGC -Xms2g -Xmx2g -XX:ActiveProcessorCount=4 --enable-native-access=ALL-UNNAMED \
    -cp 'server/target/test-classes:tools/target/lib/*' io.stitchgraph.server.benchmark.EdgeStoreBenchmark \
    DIRECTORY HEX WRITE 3 8300000 8000000 400000 10000000
```

Keys have 24 bytes, a prefix and hexadecimal digits. Endpoints and repeats are uniform, with 7.5 edges for each node. **Each figure is one run, on 32 virtual
cores with a load of 40 to 80 from other work**, so sizes are exact but times are upper bounds, and no percentile above the median means anything.

| Measure | 0.5.0, [one direction](edge-store-layout.md) | Both directions |
| --- | --- | --- |
| Disk at rest for each edge and replica | 15.6 B | 30.1 B |
| The same after 8 million repeats in the same period, and 8 million in a new one | | 30.1 B, 30.7 B |
| Peak against the size at rest | 1.30 to 1.39 | 1.24 |
| Memory that cannot be dropped, for each edge and replica | 1.8 B (computed) | 0.43 B |
| CPU for a new edge, on each replica | 1.6 to 1.7 µs, at a load of 8 to 14 | 4.0 µs |
| Block reads for a repeat, on three replicas | 3 | 2 |
| Median read of one node from the event loop | 7 µs on the worker | 14 to 25 µs with both handoffs |
| The same beside unflushed edges | 300 to 440 µs | 42 to 63 µs, with the sorting of 20 new edges |
| A node of degree 31 and one of 10 million, with a cap of 30, in a batch | | 3.9 and 3.4 µs |
| The exact degree of that hub | | 0.7 s |

The target for the disk is met, and the goal is not. Of the 30 B, 17.4 are the two neighbor keys, about 7 the two versions and 3 the filter for repeats.

## One store for both directions

The starting design had a second store, keyed by target. Instead a reverse entry is an ordinary entry whose type begins with 0xFF.

| | Second store | Same runs (chosen) |
| --- | --- | --- |
| Checkpoint, transfer, scrub, repair, stages | Each needs the second manifest | Unchanged |
| A node's edges | A block from the runs of each store | One block from each run |
| The node's own key | Stored twice | Stored once |
| A load's commit, and a removal | Two stores must agree | One step |
| An export or audit | Reads only its own bytes | Reads twice the bytes |
| Rebuilding the reverse entries | Delete the store | No way to drop them |

The second store was not built. The cost to scans was real: the cursor fell from about 8 to 3.2 million edges/s. Skipping a reverse entry by its type's
dictionary index, before any key is decoded, gave 5.7 to 6.8 million for each second of CPU time. The first figure is wall time, so that overstates the gain.

## Which versions to keep

The starting design kept each edge's first and last record between two removals. That is correct, but **every removal of anything would cost a
record for every edge that is repeated afterwards**, and a weekly expiry is a removal. So a merge asks whether a removal can match this edge:

- A list of edges or nodes either names it or not.
- An expiry cannot match if a kept write is in its period or later.
- A range of first versions cannot match if a kept write precedes the range. A write *after* the range proves nothing, because another run may have one inside it.
- An undone load never matches an edge that a write has stored.

None of those answers depends on another run, so any subset of runs can still be merged. A removal whose version is marked but whose rules have not arrived matches everything.

An entry holds a list of versions, instead of being repeated in its block, which would have repeated its 9 B key. A last write is rounded down to the start of
its period, which a block stores once. That is why a new period cost 0.6 B, against about 7 B (computed) for two exact versions. The price is that no period may start at a load's
version. The starting design began a period at each load, so that no repeat would be dropped against a load's record. Knowing the loads' versions does that without
making every active edge new again.

A new period is expensive in another way. Every repeat is written once, the runs become redundant, and full merges rewrote 216 B for each of them, against 96 B for a new edge.

`EdgeHistoryTest` and `EdgeStoreGraphTest` compare with a replay of all writes and removals. Six planted defects each failed the first: ignoring a marker, trusting a write
after a range, ignoring an expiry, a load that covers a repeat, a load that covers a merge, and keeping only the first version. A repair from a newer peer turned out to need the peer's marks, because the repaired store
merges before its log has replayed them.

## Repeats

| Option | Block reads for a repeat | Verdict |
| --- | --- | --- |
| Each replica searches at its flush, as before | 6 | Sorted flushes share blocks, but followers also log and sort every repeat |
| The leader of each destination searches before it logs (chosen) | 2 | One round of shipping. Followers need neither the search nor the filter. |
| The source's leader searches, and ships the reverse entries of new edges | 1 | Not built. It halves the search and saves 1.5 B, but a fresh search waits for two rounds, and completeness needs a second watermark. |
| Fingerprints of all entries in memory | 0 | Not built. 12 to 16 B for each entry, and shorter ones would lose edges. |

**A repeat is cheaper than it would have been with reverse entries, but not cheaper than in 0.5.0.** The search took 7 µs for each direction here, where 0.5.0 took 2.3 µs on each
replica of a quieter host. The wrong guess was that a lookup costs the same in a batch as in a flush: a flush of 600,000 sorted edges shares each block among many. The
profile is flat: 37% reading the block, 21% filters, 14% its offsets and 14% the binary search. On three servers at 100,000 edges/s, half of them repeats, the search was a fifth of the
servers' samples outside the kernel's polling and syncs, and all of the store a third.

That profile hid the filters' cache misses, one after another for each run. With 4 million edges, of which half of a batch repeats, the variants ran side by side, two processes each:

| CPU for each searched edge, µs | Batches of 500 edges | Batches of 10 |
| --- | --- | --- |
| Entries in the batch's order | 7.3 to 8.3 | 18 to 21 |
| Sorted, with all filter tests before the block reads | 6.9 to 7.9 | 20 to 23 |
| The first again, in a later run | 7.6 to 8.7 | 20 to 22 |
| Sorted, and each filter's words located first and then loaded without a branch (chosen) | 6.0 to 6.7 | 20 to 22 |

The first version searched every entry, whereas a flush had given up below one repeat in 32. A stream of only new edges, whose filters did not fit the memory, then paid a block
read for each entry, and the search took 44% of the server's samples. The store now tracks the share of repeats across batches, and searches every 17th entry below that limit.

A bare `pread` of a block took 1.7 µs on that host. A cache of recent repeats would help skewed traffic. It was not built: an exact one needs about 128 B for each entry, and a
fingerprint that a client could make collide would lose an edge.

## Reads

A read used to parse the whole unflushed tail. A hash index would have needed a hub's entries sorted at each read. The tail is instead cut into parts that are sorted at their first read, and a
part is sorted again only once three times its size has followed it. An entry is sorted under 8 times, and not at all while nothing reads.

A cap on the degree does not bound the work if the entries are invisible. Two cases are likely: an old version of a hub, and a removed hub that is written again. The index
has each block's lowest and highest version for those.

## Memory

Counting the filters would have made an upgraded cluster refuse writes for the sake of an optimization, so they are a cache, and only the block indexes count. Those moved out
of the heap, which they would have filled before reaching the limit. With all of the spare memory for the cache, the 100 million edges above took 120 MiB of 118, because the process
needs some slack. With half they take 75 MiB.

## The merge of an idle store

A server that had missed a tenth of the edges rewrote two thirds of its edge files in 9 s, soon after it was ready. That was the full merge of an idle store, which starts at 4% of
redundant bytes and ran unpaced, because no edges arrived. Using the 12% of a busy store there too raised the size at rest by more than its test allows (29.1 B against 27.5 for random keys). So
the merge stays, and now advances at the minimum rate of 4 MiB/s. That test waits 40 s for it instead of 30, with the same bounds.

## The backfill

| Option | Verdict |
| --- | --- |
| A job, as for a load | Any fault would restart all of it, and it would hold up loads and audits |
| Each destination pulls from each origin | Every origin would scan its store once for each shard |
| The origin logs its progress, or uses its outbox | Disks that are restored to different moments could leave an origin believing in entries that a destination lacks |
| The origin pushes, and only the destinations record progress (chosen) | Completeness follows from the destination's own log. It costs a call to each shard after each election, in an upgraded cluster only. |

Three local servers with 4.9 million edges of 0.5.0 took 13 s from ready to the first answer, beside the migration's audit. Their edge files grew from 58 to 119 MB, the size of a new
cluster with those edges. Answering before the last page, omitting half of a load's reverse entries, and reading without waiting for shipments were planted. `BackfillTest` found the first, and the
simulation the others, in 8 and 7 of 40 seeds.

## A load's reverse entries

A gateway could route both entries of each uploaded edge. But a loader's batch has one shard, and would then call all of them, repeats would be sent twice, and a load that 0.5.0 had
uploaded would have none. So each worker of the job sends those of its distinct edges, beside the labeling. It calls the leaders directly: an exchange between the workers
cannot slow its senders down for a receiver that waits for its log, such as a hub's.

A load of 4 million rows took 18.0 s with 0.5.0 and 18.7 s now, in one run each. Parsing bounds it, so that does not show the cost on a large cluster, whose logs now take each edge twice.
