# Checkpoints, compaction and the log's latency

## Problem

Release 0.2.0 had a write-then-check p99 of 8 ms in runs of 12 s, and of 25 ms over 20 minutes. Its timeline had a spike of
30 to 50 ms about every 12 s, which is how long a shard takes to log the 32 MiB between two checkpoints. All 18 replicas
reached that size together, and each then wrote 20 MB at full speed. A few spikes exceeded 100 ms.

## What delays a sync

Four processes each wrote 16 KiB with `O_DIRECT` and `fdatasync`, as the log does, beside other disk work. The disk was ext4
with `discard` and no journal, on virtio. Each row is one run of 3 s on a busy machine, in ms.

| Beside the log | p50 | p99 | Max | Background MB/s |
| --- | --- | --- | --- | --- |
| Nothing, two runs | 0.58, 0.34 | 3.0, 1.4 | 5.8, 4.6 | |
| Three writers that sync every 2 MiB | 1.14 | 6.1 | 9.5 | 440 |
| The same, idle 75% of the time | 0.44 | 3.2 | 5.9 | 208 |
| Syncing every 256 KiB | 0.68 | 1.7 | 164 | 538 |
| The same, idle 75% of the time | 0.34 | 1.1 | 6.1 | 172 |
| The same with `O_DIRECT` and no sync | 0.39 | 1.2 | 7.3 | 409 |
| Deleting three files of 400 MB, two runs | 0.35, 0.31 | 1.7, 1.1 | 61, 53 | |
| Truncating them 4 MiB at a time | 0.33, 0.37 | 1.8, 2.2 | 5.2, 13 | |
| Truncating them 1 MiB at a time | 0.33, 0.44 | 1.1, 2.1 | 12, 4.5 | |

Deletion was the surprise. It blocks the disk in proportion to the file's size, so it grows with the graph: by
extrapolation, the 8 GB of a full server would stall its log for a second, which is longer than an election timeout.

## Changes

| Change | Reason | Cost |
| --- | --- | --- |
| `JobPacer`: a flush or merge writes 256 KiB at a time, at twice the rate of new edges plus 4 MiB/s | A fixed rate is either too slow for a bulk load or no limit for an ordinary one. | A checkpoint takes about 2 s. A job that is behind its schedule syncs every 2 MiB as before, so a slow disk gets no extra syncs. |
| `SpaceReclaimer`: a deleted file is truncated 1 MiB at a time | See above. | A deleted file cannot be read through an open handle. The simulated disk enforces that. |
| Each checkpoint interval is random, from 0.5 to 1.25 times the setting | With a disk for each server, a majority is then usually free. | 14% more checkpoints, by calculation |
| `WindowChunkWriter`: the root links the chunks of its window that have not changed, and they have 1 MiB instead of 4 | Each checkpoint rewrote the window: by calculation 60 MB with 24-byte keys, and 500 MB with 256-byte keys. | Each chunk is still encoded, and compared with its file. That also replaces a damaged one. |

`O_DIRECT` for run files was not built, because merges and listings would lose the page cache.

## Results

Six servers at 300,000 edges/s for 100 s, alternately, without and with the first three changes and the smaller chunks. The
changes were not measured alone on a cluster; the table above separates pacing, piece size and deletion.

| Pair | Seconds that the vCPUs waited for the host | Write p99 | Write p99.9 | Read p99 |
| --- | --- | --- | --- | --- |
| 1 | 58 and 73 | 21 and 24 | 49 and 40 | 7.0 and 9.2 |
| 2 | 30 and 6 | 19 and 10 | 36 and 23 | 6.1 and 3.5 |
| 3 | 10 and 8 | 18 and 12 | 39 and 18 | 4.9 and 3.4 |

Before, 6 of the 8 worst seconds of the third pair had discarded at least 85 MB. Afterwards the worst seconds were mostly
those in which the host withheld CPU time. [An earlier attempt](latency.md#experiments-for-020) at pacing showed no gain:
its runs of 32 s had only two checkpoints, and it left deletion and the root alone.

With linked chunks too, a run of 20 minutes had a write p99 above 20 ms in 10 of its first 960 seconds, where 0.2.0 had it in about one
second of eight. The host then withheld 222 CPU seconds in four minutes, and the p99 of the whole run was 25 ms again.
A second long run, of 13 minutes, lost 913 CPU seconds to its host and had a p99 of 858 ms. So no long run on a quiet host exists.

Keys of 256 bytes remain too much for one disk. Three servers at 200,000 such edges/s wrote 800 MB/s before the chunks were linked,
which is how the root's share was found. With six at 300,000, the write p99 went only from 726 to 578 ms, in single runs.

## A larger heap did not help

Slow seconds also had more young collections, of which each server runs one about every 5 s. With a heap of 8 GiB instead of
1.8, and no proactive collections, alternating runs of 55 s gave a read p99 of 11, 3.6 and 2.1 ms against 6.8, 39 and 3.9, and a
p99.9 of 32, 30 and 5.7 ms against 12, 55 and 7.7. The vCPUs waited 35, 9 and 1 s against 82, 38 and 9 s, which explains the
medians. The two runs that waited 9 s had the same p99, and a worse p99.9 with the large heap.
