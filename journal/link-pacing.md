# Pacing of links, and relays

## Question, written before the run

With 36 servers at 300,000 edges/s, `TrafficMeter` counts 753,000 frames/s without pacing, 403,000 with it, and 369,000 with it and without relays. Without relays the
root's leader has 47,000 frames/s in both directions, against 23,000. The simulation charges nothing for a packet, so there pacing only adds latency, and one machine has no cost for each
machine's packets either.

On separate small machines, which messages should wait, under which budget, and do 36 servers need relays? The frames of a server and of the root's leader follow the number of
servers, so the smallest cluster that answers this has the 36 servers of the target, and the 24 clients that its load needs.

## Design

`Messenger` holds a frame that has only lookups, their responses, reports and version queries until the server's next tick, unless its link has been idle for a whole interval. Raft messages,
versions and probes leave at once, and take the held messages with them. One tick for all links gives the lookups of a payment the same wait, and needs one timer. `FramePacer` raises the interval while the server is above its
budget of frames. The interval never exceeds the measured round trip to nearby servers, or 5 ms.

## In the simulation

`TrafficMeter 36 300000 40000`, with a round trip of 2.3 ms and a budget of 9,500 frames/s. Times are p50 / p99 in ms.

| Variant | Frames/s | Root's leader | Write | Fresh read |
| --- | --- | --- | --- | --- |
| No pacing | 753,000 | 40,000 | 18.0 / 22.3 | 6.0 / 7.4 |
| Pacing | 403,000 | 23,000 | 22.0 / 27.9 | 9.5 / 12.9 |
| and versions wait too | 396,000 | 21,000 | 23.8 / 30.2 | 9.7 / 13.5 |
| Pacing, no relays | 369,000 | 47,000 | 18.9 / 24.2 | 5.0 / 6.9 |
| and versions wait too | 359,000 | 39,000 | 19.9 / 25.3 | 5.2 / 7.1 |

## On 36 machines

Commit 936b03b0 with a switch that changed the variant every 6 s, of which the last 3 s count. The 36 servers and 24 clients had 4 vCPUs each. The load was 300,000 edges/s with 50% repeats and 12% merging edges, on a new graph.
**These machines were slow and unsteady:** the hosts withheld up to 24% of the CPU time, the servers' median round trip was 5 to 15 ms, and the slowest had 17 to 77. The sync time was not measured. No answer was wrong.

**The first guess failed.** With relays and a budget of 9,500, the median server did not pace at all. A saturated machine sent only 4,000 to 6,000 frames/s, because its latency had grown until its batches did.
So a budget near the model's figure keeps pacing off where packets cost most. In the last of two rounds, the write took 88 / 275 ms without pacing, 80 / 232 with that budget, and 58 / 143 to 61 / 259 with 6,000.

The next run had no relays and a budget of 1,000, so the round trip set the interval. Each cell lists four rounds.

| Variant | Thousand frames/s | Write p50 | Write p99 | Read p50 |
| --- | --- | --- | --- | --- |
| No pacing | 216, 246, 224, 241 | 80, 65, 71, 66 | 424, 188, 252, 177 | 29, 23, 26, 25 |
| Half a round trip | 108, 150, 148, 156 | 95, 54, 60, 54 | 583, 307, 282, 217 | 35, 22, 24, 22 |
| A round trip; 2 ms between version queries and between root entries | 108, 127, 112, 136 | 65, 53, 61, 50 | 183, 295, 372, 183 | 30, 22, 26, 21 |
| The same with 4 ms, one shard entry in flight, and shipping every 300 ms | 97, 120, 99, 126 | 72, 50, 60, 50 | 358, 242, 264, 151 | 29, 22, 28, 24 |

- Pacing halves the frames, and lowers the median write by about a fifth. **It shows no gain at the p99,** which the hosts' noise decided.
- The spacing of queries, entries and shipments gained nothing that this run can resolve, and was not built.
- The budget is now 4,000, just above what a fully paced server sent.
- **Relays are undecided.** The matching run with relays was lost to an error in its script, so the threshold stayed at 25 until [later](fewer-packets.md). Without relays the busiest server sent up to 11,600 frames/s, against 7,200.
- **The busiest server wrote 2.5 times the mean of edges.** It had taken over the shards of its slow peers, and the clients followed. Any shard can log a payment, so the Java client now sends that excess to
  the leaders of fewer shards. That change has not been measured.

## On one machine

Six servers on 24 AMD EPYC cores, with `bin/benchmark --server-cpus 8-31 --client-cpus 0-7 --preload 2000000 --rate 300000,30000,100000 --warmup 16 --duration 7 --connections 8192`, alternately.

| At 300,000 edges/s, ms | No pacing | Pacing |
| --- | --- | --- |
| Write p50 | 6.5, 5.9, 5.7 | 5.8, 5.2, 5.7 |
| Write p99 | 18.9, 21.4, 17.4 | 19.1, 16.5, 24.3 |
| Read p50 | 1.47, 1.43, 1.34 | 1.68, 1.49, 1.65 |
| Cores | 15.4, 16.0, 16.0 | 15.8, 15.9, 16.0 |

Reads were 0.1 ms slower at the lower rates too, and nothing was gained. So a server paces only if its round trip is 1 ms or more.

## Clients

The Java client keeps to its nearest zone, which it finds with HTTP/2 pings. It does not keep to a few gateways. In the model that cut the clients' frames to a third, and left the p99 where it was (59.4 and 59.9 ms).
It needs clients that each send thousands of calls a second, it loses the local lookup of the source, and without coordination 24 clients with three gateways each load some of 36 servers 2.5 times as much as the mean.
