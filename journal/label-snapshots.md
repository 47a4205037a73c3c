# Starting from a snapshot of the labels

**Problem.** A start replayed the whole delta history: 12 s with 33 million nodes, and more with every version. Taking a snapshot
must not pause the event loop, and the disk has little room.

## Options

| Option | Verdict |
| --- | --- |
| Replay, with the heavy summaries in a second file | Not built. It needs no disk, but the replay rows below are its best case. Blocks of one node defeat prefetching, and ban changes still add up. |
| An image, with the deltas held back while it is written | Not built. The replica is behind for seconds. |
| An image, with copy-on-write pages | Not built. Hash inserts touch every page at once, so the loop would copy 1 MiB for each of the first hundred nodes. |
| An image at a clean stop only | Not built. It does nothing after a crash. |
| **An image with an undo log** | Chosen |

The capture lists the pages and copies only the hash directories. A worker then copies the pages without a lock. Before the loop
overwrites captured bytes, it logs them, and each step writes the log so far into the file. A start loads the pages and applies the log
backward. Appends need no log. Without a snapshot in progress, the barrier is one null check.

The risk is a write that bypasses the barrier. `StitchingPropertyTest` therefore restarts indexes from images that were copied while
they changed, and compares every version with the reference.

The snapshot also has the history's extent index, so a start reads none of the older history. It is committed only when the history
holds its last block, and is used only if the history still does. The history is never truncated, so the snapshot is a cache: any
doubt, or another format version, costs one full replay. Retention can therefore change the page layout without a migration. An image
cannot hold an open stage, so none is taken during a bulk load's staging.

**Pacing.** A snapshot is due at a replay cost of a sixteenth of the index, which bounds the bytes written to 16 times the history's.
Steps are 1 MiB with a sync, and take a quarter of the time. A server writes one snapshot at a time, and then pauses twice as long.
These factors were chosen from the budgets, and not measured against others.

**What it first broke.** A start used to find all damage in the history. With a snapshot it did not, so damage to three servers in turn
could have met before the scrubber came. The skipped part is now verified in the background right after the start.

## Measured

`LabelHistoryBenchmark` on a busy 32-vCPU virtual machine, one run each. Three replicas load in parallel from the page cache. The times
omit the JVM's start and the history after the snapshot.

| Nodes on the server | Versions that changed the giant | Full replay | From snapshots | History | Snapshots |
| --- | --- | --- | --- | --- | --- |
| 3.3 million | 10 million, 181 shards | 1.4 s | 0.10 s | 88 MB | 175 MB |
| 3.3 million | The same, with the deltas of 0.3.0 | 3.9 s | 0.10 s | 102 MB | 176 MB |
| 13.3 million | 10 million, 3 shards | 5.6 s | 0.22 s | 136 MB | 459 MB |
| 33 million | 100 million, 181 shards | 6.0 s | 0.85 s | 881 MB | 1,724 MB |

A capture took 0.5 to 1.3 ms, and 11 to 14 ms the first time in a process.

The barrier costs nothing measurable. In alternating runs of `CoreBenchmark graph 3 300 3000000 80 shuffled`, applying a node took
1,352, 1,333 and 1,294 ns before it and 1,291, 1,224 and 1,241 ns with it. The latency of checks during a snapshot was not measured.

A real server with 2.3 million nodes was ready 9.7 s after `SIGKILL` and a start from its snapshots. Loading the labels is a small part
of that: the JVM's start and the [warm-up](jit-warm-up.md) remain.

**The price is disk:** 52 B for each node, twice the history. Beside 7 GB of edges that is 22% more at rest, and replacing one replica's
snapshot adds 6% for a few seconds. With a cold page cache, a disk below about 300 MB/s reads the snapshots no faster than the processors
replay the history (calculated).
