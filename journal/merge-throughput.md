# Throughput of the merge step

The target is 3 million pairs/s of new keys with replication on. On 200 machines the root reached 550,000, limited by its
leader's link ([bulk-load.md](bulk-load.md)). The [merge benchmark](../docs/merge-benchmark.md) reproduces that: 500,000
with the link capped at 140 MB/s. Without the cap release 0.1.0 reached 1.1 million. Its leader sent 279 bytes and took
888 ns on its loop for each pair: 53% stitching, 20% sending entries. Each replica used another 650 ns on other threads.

Other work kept the machine's load average at 20 to 250. The same stitcher took 150 ns a pair in a quiet moment and about
300 ns beside the other replicas, so differences below 15% between runs mean little.

## Each change alone

Closed loop, with one change turned off at a time. **Each of these ran once,** not three times.

| Turned off | Million pairs/s | Leader's bytes a pair |
| --- | --- | --- |
| Nothing (six runs) | 2.51 to 3.32; 3.20 between the runs below | 128 |
| The chain of followers | 2.49 | 280 |
| The faster stitcher | 1.83 | 127 |
| Stitching off the loop | 1.67 | 179 |
| Spaced checkpoints | 2.18, with a p99 of 453 ms against 92 | 194 |
| Entries of up to 512 KiB instead of 128 | 2.79 | 130 |

Bytes above 130 with the chain on mean that it was dissolved for part of the run.

## The leader's bytes

| Option | Outcome |
| --- | --- |
| Followers pass entries along a chain | Chosen. With the capped link, 1.05, 1.10 and 1.10 million pairs/s against 0.50, 0.51 and 0.50. |
| LZ4 on an entry of the generator's kind of keys | 78% of the size for 70 ns a pair, at best. Too little gain. |
| Zstandard, level 1 | 40% of the size for 144 ns a pair, at best. Not built: it costs as much as stitching, again for the deltas, and depends on the keys. It is the next step for a slow link. |
| Followers serve the deltas | Not built. It would remove 78 of the remaining 128 bytes, but a follower applies later than the leader that hands out read versions, and a replica that waits 10 ms for a version fetches it from the leader. |

The chain changes only the route, so Raft's safety argument is untouched. The difficulty was the change of route, because a
follower rejects a request that overtakes another. Each change therefore resumes from what the followers have
acknowledged, at the cost of up to 4 MiB of duplicates. With a stall timeout of 100 ms, scheduling delays dissolved the
chain three times in 14 s. It is now 200 ms. The chain is off below 13 MB/s, because it adds a hop to each commit.

## Slow followers

With one follower limited to 25 MB/s, the throttle held the root to 0.57 million pairs/s and no checkpoint was restored.
Without it the root ran at 3.09 million, and that follower fell behind the log and had to restore one (one run each). So a
burst runs at the pace of the slowest reachable replica, but not below 10 MB/s. We prefer that to a root that has silently
lost a replica.

## The stitcher

Variants were loaded into one process and took turns every 10 versions of 2,560 pairs, which made the noise common to all.
Their deltas were equal byte for byte. The figures are the reduction of the median time against the row before, in three runs.

| Change | Reduction |
| --- | --- |
| Two filter bits for each hash | 2, 4, 5% |
| A varint loop on local variables | 0, 0, -2% |
| A set of two new nodes skips the general merge | 10, 11, 10% |
| Deltas in plain arrays | 4, 3, 0% |
| Runs of absent keys enter the window in one loop without calls | 14, 19, 18% |
| New pairs are applied in batches, with a summary in one word | 17, 11, 13% |
| Twice as many chains, for 16 MB | 14, 11, 11% |
| All together | 50, 48, 45% |

These did not help enough: branch-free varints (0, 0, 4%), huge pages for the entries (1, 5%), batches of 512 endpoints (1, 1%),
word copies into the deltas (2%) and memory access without bounds checks (7%). A wrong guess was that those checks were the
main cost. The gains came from loops without calls.

## Off the loop, and checkpoints

Entries up to 32 KiB are still stitched on the loop, so an ordinary load pays no handoff. At 36,000 pairs/s, in alternating
runs, p50/p99 was 2.08/5.0, 1.87/7.8 and 1.95/3.8 ms with all changes, and 1.91/4.2, 1.88/4.0 and 1.88/3.7 ms with them
off. None of the burst paths should be active at that rate, but these runs do not rule out a worse p99. Against release
0.1.0, which also lacks the digest and has other JVM options, two runs gave a p99 of 11.2 and 10.5 ms against 3.6 and 8.3.

A new leader must wait for the worker before it starts. Without that wait, 81 of 200 simulation seeds fail.

In a burst a checkpoint holds about a second of deltas, some 200 MB, and one followed every 32 MiB of entries. Spacing them
out at first made the leader stall until it lost its lead, in both runs. The stalls ended when the backlog was written one
shard at a time instead of as one array. A fix of a memory leak in the log's writes arrived with it, so the cause is not proven.

## The second merge level

It was not built, so the two designs have not been compared. One root is within 5% of the target over 30 s, on a machine
where five replicas and the load share 14 vCPUs. On another machine, whose host withheld 39%, 29% and 3% of the CPU time, it
sustained only 1.37, 1.64 and 2.52 million. A second level adds a replicated commit to each merge of existing
components, and the latency at 36,000 pairs/s matters more than the burst. It remains the way to go beyond about 3 million.
