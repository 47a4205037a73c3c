# Fewer packets and round trips after the local log

## The problem

The [local log](local-log.md) and [pacing](link-pacing.md) were the first steps toward the one pattern that halved the p99 in the socket model. The model's list had four more: no relays, summaries with labels, lookups beside the commit, and parallel commits.

Counting the product's frames against that pattern showed two gaps that the list did not have. With 36 servers at 300,000 edges/s, the clients exchanged 290,000 frames a second with the servers, against 90,000 in the model. The root's leader had 48,000, against 23,000. Closing those gaps gained more than the three later steps could.

## In the simulation

`TrafficMeter 36 300000 40000` has a round trip of 2.3 ms, and charges nothing for a packet. So it shows the frames that a change saves and the hops that it costs. Frames are thousands a second, and times p50 / p99 in ms, from one seed.

| Variant, all without relays | Between servers | Root's leader | Clients | Write | Fresh read |
| --- | --- | --- | --- | --- | --- |
| One tick for all links | 346 | 48 | 293 | 17.3 / 22.9 | 5.2 / 7.1 |
| Turns, alone | 357 | 53 | 295 | 16.1 / 20.8 | 4.5 / 6.0 |
| A longer interval far above the budget, alone | 322 | 41 | 293 | 17.8 / 23.5 | 5.9 / 8.4 |
| Both | 330 | 40 | 289 | 16.5 / 21.8 | 5.2 / 8.2 |
| and batches of 1 ms in the clients | 322 | 40 | 130 | 17.3 / 22.7 | 5.2 / 8.2 |
| and clients avoid the root's leader, which confirms read versions for all | 298 | 41 | 129 | 17.1 / 22.5 | 9.3 / 13.1 |

Release 0.5.0 has 1,053,000 frames between 200 servers, so the last row is 0.28 of that. The meter's small checkpoints used to put the root's followers into a chain, which added 2 ms to the writes in earlier entries.

- **Turns.** With one tick, a request waits half an interval and so does its response. Now a frame from the peer releases the held one, after three quarters of the interval. Without one it leaves after one and a half. A busy link then has one frame in flight, which carries the responses to the last and the next requests.
- **Batches.** The model kept each client to three servers, which [loads them unevenly](link-pacing.md#clients). Instead all payments of one millisecond go to one server, and the next batch to another. They share a log entry, so their answers share a frame too. Reads keep their routing: batched, they lose their local lookup, and their p99 rose from 7.3 to 11.5 ms.
- **On 200 servers batches gain nothing.** The clients' frames fell from 310,000 to 143,000, but those between servers rose by about 130,000, because the source's lookup is no longer local and shares no frame. So the client batches only up to 48 servers.

## On 36 machines

36 servers and 24 clients with 4 vCPUs each ran 300,000 edges/s and 40,000 reads/s, with 50% repeats and 12% merging edges, on a new graph. The round trip was 2.8 / 11.6 ms under load, and a sync took 0.5 / 4.1 ms. A temporary build changed the variant every 6 s, of which the last 5 count. Each cell lists three rounds. No request missed, and no answer was wrong.

| Variant | Write p50 | Write p99 | Read p50 | Read p99 |
| --- | --- | --- | --- | --- |
| No relays, one tick | 50, 45, 43 | 120, 136, 86 | 20, 19, 18 | 56, 63, 45 |
| Turns | 45, 41, 41 | 94, 80, 78 | 18, 18, 17 | 48, 48, 43 |
| and the longer interval | 40, 40, 43 | 74, 77, 117 | 17, 18, 18 | 40, 46, 57 |
| Batches, alone | 38, 39, 37 | 73, 87, 68 | 15, 15, 14 | 42, 43, 32 |
| All three | 37, 37, 37 | 82, 74, 77 | 15, 15, 15 | 38, 41, 37 |
| All three, and the root stitches up to 64 KiB on its loop (not kept) | 39, 35, 36 | 81, 76, 75 | 17, 15, 15 | 39, 49, 39 |
| All three, and clients avoid the root's leader | 35, 35, 33 | 82, 76, 67 | 15, 15, 15 | 44, 43, 37 |
| **and that leader confirms read versions for all** | **34, 31, 31** | **76, 66, 70** | 20, 19, 18 | 48, 40, 43 |

- Every change that saves packets shortened the writes, although the simulation shows most of them as a loss.
- The first row is overstated. Its first round was the start of the measurement, and the others followed the last row, so they include a change of every route. Its best round is the fair comparison: 0.73 at p50 and 0.81 at p99.
- The gain of the longer interval is within the noise. It stays for the frames that it saves on the busiest machine.
- The last change trades 4 ms of a read's median for 3 ms of a write's, and about 6 ms at p99. It applies only while a server paces its links.
- The workers, which store the edges and search for repeats, took 2.4 of the servers' 45.8 cores. The event loop's share of that work was not separated. The graph was small, so merges cost less than they would later.
- Relays were not run on these machines. Without them the simulation's write is 3 ms shorter.

On [a noisier set](where-the-time-goes.md#against-050), whose round trip at p99 rose by a third between the runs, these changes left the write's p99 as it was, and a read's median rose from 22 to 30 ms.

On one machine nothing should change, because pacing needs a round trip of 1 ms. Six saturated servers and their load generator on eight cores served 40,000, 49,500 and 46,600 edges/s before the turns, and 38,500, 51,800 and 42,800 with them.

The clients hedged 4 to 5% of their writes in these runs, nearly their whole budget, although the delay follows the 98th percentile. It probably falls too quickly between slow periods. That was not changed, because earlier hedges may also shorten the p99.

## On 200 servers

A shard's entry has one or two payments there, so a second entry in flight costs nearly as many frames as the first. With one, as in 0.5.0, `TrafficMeter 200 300000 40000 --delay-micros 300` has 980,000 frames instead of 1,063,000, and writes take 27.8 / 35.6 ms instead of 27.3 / 34.9. On real machines the second entry had [gained nothing](write-path.md#each-change-alone), so a cluster with relays has one again.

**A report was paced three times:** by its shard's server, by the relay's own spacing, and by the relay's link. On [real machines](where-the-time-goes.md) the way to the root and back took 20 ms at a round trip of 4. These runs have `--delay-micros 500`, which gives that round trip:

| Variant | Frames | Root's leader | Write | Fresh read |
| --- | --- | --- | --- | --- |
| Before | 925 | 13 | 33.1 / 42.8 | 16.6 / 22.6 |
| The relay's frames to the root are not held again | 943 | 18 | 31.4 / 40.9 | 14.5 / 20.1 |
| **and neither are reports to the relay** | 956 | 18 | 30.1 / 39.1 | 14.5 / 20.0 |
| Dedicated servers never pace (not kept, for the root's frames) | 967 | 23 | 31.4 / 41.1 | 12.6 / 17.8 |

**Every origin shipped at the same instant.** Rounds begin with the first write and have one interval, so once a second each server sent 181 shipments and received as many. A measurement of 250 ms had missed them, and the counters of real machines showed 33,000 a second. A round now starts eight at a time, over half of its interval. With `--millis 1100`, the busiest 10 ms have 1.34 million frames a second instead of 2.67, against a mean of 1.17. The price is that edges which no read waits for arrive up to half an interval later.

## Steps that were not built

Each was bounded by an unsafe change to the simulation, which is no design that could be kept.

| Bound | Servers | Frames | Write p50 / p99 |
| --- | --- | --- | --- |
| None | 36 | 329 | 16.5 / 21.8 |
| Every summary comes with its label | 36 | 325 | 16.4 / 20.7 |
| The report leaves with the append, so the shard's commit costs nothing | 36 | 330 | 13.7 / 20.3 |
| None | 200 | 1,166 | 19.4 / 24.7 |
| Every summary comes with its label | 200 | 1,070 | 19.3 / 24.3 |
| None | 18 in three zones | 633 | 9.0 / 11.1 |
| Every summary comes with its label | 18 in three zones | 574 | 9.2 / 12.6 |

The bound of the commit was not measured in three zones, where the unsafe build failed. The model in virtual time expects a quarter there.

### A summary with its label

3% of the payments take a second round. Removing it gains at most 5% of the p99 or 9% of the frames, and never both. It needs a copy of each narrow summary on every shard with members: about a third more label memory, which already decides how few servers can hold the labels. Loads, splits, snapshots and audits would all have to maintain the copies.

### Lookups beside the commit

The edges would be appended at once, and an outcome would exclude each payment whose lookups end after its commit, to be appended again. A counter shows that this is 59% of the payments on 36 servers, because lookups are paced and the commit is not, and 21% on 200. Those gain nothing and are logged twice, and the slowest payments are always among them. So the p99 gains less than the 7% of the bound.

A report could wait for its lookups instead. Then each payment waits for the slowest lookup of all that precede it in the log, and one silent shard stops every log.

### Parallel commits

The root would log a report while the shard still commits its entry. That cannot keep three guarantees, which all rest on the root's cut having only committed entries:

| Guarantee | What breaks |
| --- | --- |
| A new leader's recovery check | A cut beyond its log proves that acknowledged writes are lost. After an ordinary change of leader the cut could now be there too. The unsafe build suspended a shard for that reason during its preload, without any fault. |
| The witness | It lets survivors continue if their best log covers the cut. They would wait for a dead server whose last entry never committed. |
| The root's recovery check | It compares watermarks and trims with the cuts, which would no longer be final. |

A second, confirmed cut would restore those. But the stitcher is sequential, so it could not pass a report until its shard had confirmed it, and a shard without a majority would stop every version. If it skips such reports, the order depends on the confirmations, and logging that order is the commit that was to be saved.

## The burst

`TrafficMeter 200 3000000 400000 --request-payments 400` offers 3 million edges/s in requests of 1,000. On the default network, 1.5% of the requests are refused. With `--delay-micros 4000 --millis 400` a write takes 220 ms, nearer to a real burst:

| Variant | Refused requests | Frames | Keys that reads look up again, thousands a second |
| --- | --- | --- | --- |
| Before | 35% | 1,305 | 593 |
| Admission by estimated pairs | 2.5% | 1,416 | 591 |
| and no early lookups without digests | 2.0% | 1,196 | 217 |
| and a lower charge for edges without pairs, on a later commit | 0.4% | 1,132 | 170 |

- **Admission was the limit.** A gateway's share of the root's window is about 2,600 pairs, and a batch counted as 1,000 until it was looked up, although 120 of its edges are pairs. It now counts as much as the last batches did afterwards. One batch with many pairs raises the estimate at once, and the admitted batches are then charged in full. At worst each gateway has admitted 12,288 edges by then. Some of those expire, and only because a window of others has succeeded.
- **Every fresh read looked its keys up twice,** because the versions of a burst are too large for digests.
- **The next limit is the link of the root's leader.** It sent 70 to 77 MB/s in those runs, half of it the root's log, and 87 on the faster network. A real machine's has reached [68 to 80](many-machine-runs.md#saturation).
- **On real machines** the third row served [2.23 million edges/s](where-the-time-goes.md#against-050), which misses the target. That closed loop had 672 requests in flight at a mean of 301 ms, and 3 million needs 900. A gateway held only 7 typical batches, and the p99 of 1.4 s suggests refusals with their wait of 1 s. It now holds 11, and `bin/scale-run` keeps 6 in flight for each instead of 4.
- The simulation charges no CPU time. At the measured 35 µs for an edge of a batch, each server needs 0.6 cores more (extrapolated).

## Faults

Five servers on eight cores of a busy host took 5,000 edges/s, alternately with 0.5.0. The figures are the longest interval in ms in which no write succeeded. They show no difference beyond their spread.

| Killed | 0.5.0 | e8ee65f3 |
| --- | --- | --- |
| Another server than the root's leader, in a cluster where each leads a shard | 15, 16, 16 | 13, 27, 22 |
| The root's leader | 174, 32, 170 | 120, 176, 137 |

Of the seeds 4,400,000 to 4,403,999, all passed but one, a [false report](changed-tests.md#from-050-to-060) of the oracle. The seeds 4,404,000 to 4,409,999 all passed with the spread rounds. Of those 10,000, 6,005 stopped a process during a handover at its origin, and 5,231 at its destination. They preceded retention, and the last changes to relays and admission.
