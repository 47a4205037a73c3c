# Throughput of the merge step

The target is 3 million pairs/s of new keys with replication on. On 200 machines the root reached 550,000, limited by its
leader's link ([bulk-load.md](bulk-load.md)). The [merge benchmark](../docs/internals/merge-benchmark.md) reproduces that: 500,000
with the link capped at 140 MB/s. Without the cap release 0.1.0 reached 1.1 million. Its leader sent 279 bytes and took
888 ns on its loop for each pair: 53% stitching, 20% sending entries. Each replica used another 650 ns on other threads.

Other work kept the machine's load average at 20 to 250. The same stitcher took 150 ns a pair in a quiet moment and about
300 ns beside the other replicas, so differences below 15% between runs mean little.

The sections up to "Off the loop, and checkpoints" led to release 0.2.0, at about 2.5 million pairs/s. "Three stages" and
the later ones describe the present design.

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

## Three stages

In release 0.2.0 the stitching thread took about 370 ns a pair beside the other replicas. A profile gave 41% to scattering
deltas over 200 buffers and 13% to decoding and hashing, none of which needs the stitcher's state. Those parts now run on a
thread before and a thread after the stitch (`StitchWorkers`, `VersionBuffer`). Decoding assumes that every report will be
assigned, and the stitching stage decodes again if one expires. The deltas are equal byte for byte, so no format changed.

**Roofline.** A small C program on this machine measured 2.6 GHz, 205 ns for a dependent load from a 32 MB table, 15 ns for
an independent one, and 10 GB/s for a copy. An 8 MB table already had 153 ns, so only the 1 MB L2 cache helps. The floors are
calculated from those figures.

| For a new pair | Floor | Measured on the leader |
| --- | --- | --- |
| Stitching thread: 2 table misses, and about 7 cache lines streamed | 75 ns | 110 to 155 ns alone, up to 260 beside the other threads |
| Loop: 178 bytes through TLS and the kernel | 125 ns, their share of the profile | 245 to 290 ns |

Five full replicas saturate 12 vCPUs at 2.6 million pairs/s, against 2.4 to 2.5 before: the pipeline moves work and does not
remove it. So for the next table **the followers logged entries without stitching them,** which shows the leader's limit on 12
vCPUs. The variants took turns, in a closed loop of new pairs. [merge-benchmark-runs.md](merge-benchmark-runs.md) has the
figures for five full replicas.

| Variant | Million pairs/s | ns a pair on the loop |
| --- | --- | --- |
| Release 0.2.0 | 2.62, 2.70, 2.53 | 336, 324, 330 |
| All changes | 3.84, 3.85, 3.78 | 245, 247, 253 |
| The three stages on one thread | 2.76, 2.76, 2.84 | 299, 319, 311 |
| Labels of new pairs in the hash table, without `NewPairTable` | 3.25, 3.35, 3.39 | 281, 284, 281 |
| New arrays for each Raft message and entry | 3.32, 3.74, 3.71 | 289, 259, 260 |

Entries of at most 256 KiB keep more of a version in the L2 cache, but cost the loop more. For mixed pairs they gave 2.58,
1.68 and 1.79 million against 2.73, 1.89 and 1.77, on a disturbed machine, so the limit stays at 512 KiB.

A first `NewPairTable` was consulted only for a label without a reported summary, which saves a cache miss. It passed the
benchmark's checks, but it broke the rule that the window overrides every report, on which the replay of old logs rests.

## Other shapes of input

The earlier tuning covered only two new keys. The benchmark's new shapes showed that release 0.2.0 was half as fast when a
new key joins an existing component. Each step below was timed once beside the one before, with the stitching stage alone
and 10,000 pairs a version. The machine was loaded, so only the ratios mean anything.

| Change | `attach`, ns a pair | `mixed` |
| --- | --- | --- |
| Replaced label entries are unlinked in prefetched batches, and the version's table of labels has fingerprints | 754 to 517 | 756 to 552 |
| Shard sets are read from plain arrays and written without a branch for each word, and bodies are copied in words | 515 to 331 | 304 to 262 |

A wrong guess was that a label's entry is still cached when its version is applied. Unlinking it took 16% of the stage.
The profile is now flat, and these shapes stop at 2.6 to 2.9 million pairs/s. The next step would be to give the window a
thread of its own, with lookups that run one version ahead and are corrected from that version's changes.

## The ordinary load

With 20 mixed pairs a version, the three stages together took 606, 663 and 613 ns a pair, against 776, 689 and 679 in
release 0.2.0. They still run on the loop at that size. With five replicas at 36,000 pairs/s on 12 vCPUs of a busy machine:

| Warm-up | p50/p99 in ms | Release 0.2.0, alternately |
| --- | --- | --- |
| 7 s | 2.47/6.0, 2.82/9.3, 2.56/7.4, 2.54/9.1, 2.36/7.4, 2.44/6.7, 2.16/4.2 | 2.63/6.1, 2.48/5.8, 2.21/4.5, 2.37/5.7, 2.38/4.8, 2.25/5.3, 2.39/4.9 |
| 18 s | 2.29/4.6, 2.31/4.7 | 2.30/4.1, 1.77/3.3 |

**The p99 was worse in seven of nine pairs of runs, and the cause is not known.** The compilers still used 1.3 cores after
the short warm-up, in both builds. The newer build also had unrelated changes to checkpoints and replication.

On an idle machine with 32 vCPUs the difference was gone: 1.94/4.1, 1.85/4.2 and 2.02/4.7 ms, alternately with 2.01/5.1, 1.82/4.8
and 1.91/5.4 for release 0.2.0.

An earlier series showed a p50 of 15 ms. The benchmark had given all 200 servers one host, so the root paced its versions
as it does for [servers that share a machine](shared-machines.md).

## Not built

**The second merge level.** One root sustains 3 million new pairs/s, so it was not built and the two designs have not been
compared. It adds a replicated commit to each merge of existing components, and the latency at 36,000 pairs/s matters more
than the burst. It remains the way to go beyond about 4 million, or to reach 3 million on a link of 1 Gbit/s.

**Smaller records.** Shared key prefixes and an implied label and summary for a new pair would cut the leader's 128 bytes
to about 87 (calculated for the benchmark's keys). That needs new formats for entries, deltas and frames, which ends a
rolling upgrade, and a link of 140 MB/s would still carry only 1.6 million pairs/s.
