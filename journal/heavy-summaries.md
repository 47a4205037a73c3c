# Where the giant's past summaries are

**Problem.** Each version that changed the giant added a summary on its home shard: 23 to 29 B in the history and in pageable
memory, about 1 GB a day on three servers. A start replayed them all, and the arena would have overflowed in 6 to 7 months. Every
old version must stay readable.

## Options

| Option | Verdict |
| --- | --- |
| Compress them on the home shard | Measured below: 1.4 B a version, but one shard still grows 43 times as much as the mean |
| The root packs a period's changes into one record | Not built. It is the smallest, but the open period is then only in the root, which a read would have to ask. |
| Rotate them, with an entry on the home shard for each period | Not built. Ten years have 2.5 billion periods, so the home shard's memory grows again. |
| Rotate them into a file of their own | Not built. It needs its own checksums, repair and transfer, which the delta history has. |
| **Rotate them, and leave them in the delta history** | Chosen |

The summaries of a heavy label go to shard (home + version / 256) mod shardCount, as records that the index ignores. The home shard
gets one marker when the rotation starts, and the shard set when that changes. The first stitched version of each period repeats
the summary, so a read searches one period of one history, backward. After 256 periods without a change the summary returns to the
home shard, so that an unchanged component costs nothing.

A batch of many small blocks is deflated. Large blocks are not, because keys compress badly and a bulk load would pay for the attempt.

**The price** is a second round trip and a disk read for a version that the gateway's cache lacks, and such a read needs one more
shard to have its majority. So the cache now keeps at least 16,384 changes instead of 128, and the last search results. A write
never searches: a reference shows that the component is heavy, and the root has its summary.

## Details that the first design missed

- **Versions that the stitcher does not make.** A gap or a step of a restore can begin a period that has no record. Writing deltas for
  them would need several blocks for one log entry. The reader instead continues in the previous period, and the ledger's unused
  ranges let it cross a gap in one step.
- **Logs of 0.3.0.** A root replays them after the upgrade, and must produce the deltas that the shards already have. A report of that
  release has no leader term, so it is stitched without rotation.
- **Histories of 0.3.0** are not rewritten. The index keeps at most two entries for each period of a heavy label, and the same search
  finds the others on the home shard. So there is no migration step that a crash could interrupt, and the old bytes stay where they are.

## Measured

`LabelHistoryBenchmark` on a busy 32-vCPU virtual machine, one run each, with the files in the page cache. Each version adds a node
with a 5-byte key, which is included in the bytes. It stores far larger appends than a server does, so it has fewer batch headers.

| Summaries | Shards | Versions | Bytes a version | Fullest shard / mean | Search, p50 and p99 |
| --- | --- | --- | --- | --- | --- |
| On the home shard, deflated | 181 | 10 million | 6.0 | 42.6 | 2.1, 7.8 ms |
| Rotated | 181 | 10 million | 6.6 | 1.007 | 1.3, 4.3 ms |
| Rotated | 181 | 100 million | 6.6 | 1.003 | 1.6, 3.0 ms |
| Rotated | 3 | 10 million | 4.9 | 1.000 | 2.2, 7.0 ms |

The home shard's growth in the first row gives 1.4 B for a summary. At about 2 B, 2,000 versions a second add 2 GB a year to each of
181 servers (extrapolated), until retention drops old history. Most of a search is the decoding of one 64 KiB extent.

On four real servers with four shards, 1,800 such versions grew the fullest server's histories 1.02 times as much as the mean. After
an upgrade from 0.3.0, and after a restart, 1,500 reads at old versions each returned the size that the write had returned.
