# Bulk load on 200 machines

The target is 2 million edges/s. The graph had 34% merging edges, so the root had to take 680,000 pairs/s. It reached
550,000. [many-machine-runs.md](many-machine-runs.md) describes the machines. Each row ran once, in this order, on one growing
graph with 24 loaders. The machine that led the root changed with each restart, and mattered as much as the code did.

| Change | Root's leader | Edges/s | Frames/s of a mean server |
| --- | --- | --- | --- |
| 1,000 edges a request, 312 in flight, to all gateways in turn | 199 | 690,000 | Not sampled |
| 5,000 edges a request, one for each of 192 gateways | 199 | 1,050,000 | 6,800 |
| Appends retry after twice their mean latency | 195 | 1,100,000 | Not sampled |
| 3,000 edges a request | 195 | 1,330,000 at first, then 1,140,000 | 8,400 |
| A request's edges go through each step together; reports retry after twice their mean latency | 197 | 1,140,000 | 3,600 |
| The same code | 196 | 1,610,000 over 373 s; 1,670,000 over 115 s | 3,800 |

**Refusals.** A gateway's share of the root's window is 2,621 edges, so it admits two requests of 1,000, or one larger
one. Loaders that chose gateways in turn got more 429s than answers. Each loader now has gateways of its own. While such a
request is in flight, the gateway refuses other writes too: 40% of single payments missed during the load.

**Fixed timeouts.** An append took up to 900 ms, most of it in the root's queue, and was sent again with all its edges every
100 ms. The root's leader received 52 MB/s while it logged 18, which we attribute to resent reports. With the adaptive
append timeout and smaller requests it received 38 and logged 25. A timeout based on the interval between outcomes was
tried in the third row, and did not help, because outcomes arrive in bursts.

**Appends that trickled.** Each lookup response released its edges at once, so a request of 3,000 edges took 4,400 frames.
The reason was that a dead shard should delay only its own edges, but a request is acknowledged only as a whole. Now all
edges wait for the last lookup. That took 1,900 frames, and for single payments it saves 2% of the frames in simulation.

**What remains is the link of the root's leader.** It sends each entry to four followers and each delta to a relay: 140 MB/s
for a log of 25 MB/s. The round trip on its connections to the followers rose to between 10 and 97 ms, while its event loop
was 65 to 78% busy, polling included. The slowest followers could not keep up, and restored the root's checkpoint 73 times
in 21 minutes. The next step is fewer bytes from the leader: compressed entries, or followers that forward to each other.
[merge-throughput.md](merge-throughput.md) continues from here.

## Entries in flight at the root

With one entry of up to 512 KiB in flight, the root alternated between waiting for its followers and stitching, and a full
entry blocked its loop for about 6 ms. Entries now end at 128 KiB, which takes 1.3 ms to stitch, and up to 16 full ones are
in flight. On three local servers, whose loops are busy applying deltas, this changed nothing: 183,000 against 189,000
edges/s of only new nodes, one run each. Its gain on a real network was not measured alone. A single report is never
split, so a cluster with few shards can still make larger versions.

## The second run on 200 machines

With dedicated root replicas, followers that forward entries, a faster stitcher ([journal](merge-throughput.md)) and an
append timeout that follows the latency, the load ran at 2.3 million edges/s. The leader sent 68 MB/s for a log of 36, and
no replica restored a checkpoint. The gains were not measured one by one. The adaptive append timeout in the table above had
stopped working in the first release, because no sample was recorded.

Gateways that were loading still refused 44% of single payments. One request now counts for at most three quarters of a
gateway's limit. That came after the run, and only `LimitsTest` covers it.

### Slices out of step

The loaders flagged 9,957 of their checks. `bench` bounds the giant's size from below by assuming that every slice has
reached `--position`, but each slice had started its next load as soon as it ended the previous one, and seven had not run
at all. All 230 printed cases were a giant below that bound, for example 40.1 million against 49.7. The missing slices were
then loaded. The steady run, whose bounds cover all 1.5 billion edges, had no wrong answer in 99 million. A run on 36
servers in which one slice had failed to start raised the same alarm.
