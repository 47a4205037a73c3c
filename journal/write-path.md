# The short write path

**Problem.** On 200 machines, 0.3.0 took 42 / 98 ms (p50 / p99) for a write with its check. A model that only sent the same
messages was no faster, and reached 31 ms at p99 with fewer hops and with work kept off slow machines. The targets were half
of the write p99, and 0.6 of the fresh read's.

All runs below used 200 servers and 24 clients with 4 vCPUs each, TLS, `fdatasync` (78% below 1 ms, 99% below 5 ms), 300,000
edges/s in single payments and 40,000 queries/s, on a preloaded graph of 40 million edges. 12% of the edges merge and 50% are
repeats unless stated. Under load a TCP round trip took 2.4 to 2.6 ms at p50 and 13 to 21 ms at p99. Every answer was checked,
and none was wrong. There were two sets of machines, A and B. Compare only within a table.

## What was built

This is the first build. [Fewer frames](#fewer-frames) has what followed.

| Step | Design | Not built |
| --- | --- | --- |
| Routing and streams | [client-routing.md](client-routing.md) | |
| Repeats as reads | A Bloom filter for each run file, 12 bits an edge, in memory only and rebuilt after a start. A match is confirmed on a worker. | A probe on another server. A payment's other sources are usually remote, so only 54 to 66% of the repeats were found. |
| The summary with the label | It comes with the label if the server hosts the home shard, and the source's is requested beside the targets' labels. 3% of the payments still take a second round. | A copy of each narrow summary on every shard with members: about a third more label memory (estimated), for those 3% |
| Slow servers | [slow-servers.md](slow-servers.md) | Choosing the fastest machines for the root and the relays |
| Lookups beside the shard's commit | | The lookup step takes about 4 ms of 31 at p50, and a third of it is local. It would need cuts with holes. |

`SourceResolution` was deleted: a routed write is already on the server of its source's leader.

## Each change alone

A temporary build switched one thing every 6 s under the running load. Each figure is one such window, so differences below
about 10% are noise. Set B, with no server avoided except where stated:

| Variant | Write | Fresh read |
| --- | --- | --- |
| No server avoided (two windows) | 32.7 / 131, 34.1 / 133 | 16.3 / 53, 17.0 / 56 |
| Repeats are logged (early in the run, beside 33.5 / 202) | 36.6 / 192 | 15.3 / 60 |
| Avoid above 2 times the median plus 8 ms | 33.6 / 104, 32.3 / 100 | 16.0 / 47, 15.5 / 46 |
| **Avoid above 1.5 times the median plus 5 ms** (7 servers, once settled) | 31.2 / 82, 31.3 / 82 | 15.3 / 42, 15.8 / 44 |
| The same, and relays and root replicas above 1.33 times their median | 29.5 / 87, 29.7 / 85, 31.0 / 93 | 14.5 / 45, 15.0 / 44, 15.2 / 44 |
| Read-version rounds at least 4 ms apart | 32.1 / 138 | 17.0 / 58 |
| Root entries at least 4.5 ms apart | 33.3 / 138 | 15.4 / 53 |
| Shard entries at least 8 ms apart | 36.4 / 143 | 17.3 / 56 |
| Commit notices after 20 ms instead of 2 | 33.0 / 136 | 16.7 / 62 |
| Those four together | 34.3 / 135, 35.2 / 132 | 16.8 / 57, 17.0 / 55 |
| No polling | 33.2 / 124 | 16.5 / 54 |

Set A, with a third of the servers avoided (see below) except in the last row:

| Variant | Write | Fresh read |
| --- | --- | --- |
| Unchanged (three windows) | 39.7 to 41.1 / 110 to 119 | 20 to 21 / 60 to 65 |
| Repeats are logged | 44.3 / 138 | 20.5 / 66 |
| No early summaries | 40.8 / 120 | 20.3 / 63 |
| Digests up to 512 KiB instead of 64 | 38.4 / 108 | 19.1 / 58 |
| Two shard entries in flight | 41.1 / 117 | 20.6 / 62 |
| Relays pace at a third of the interval | 42.1 / 120 | 19.9 / 60 |
| Read-version rounds back off more slowly | 41.7 / 121 | 20.9 / 63 |
| No server avoided | 37.1 / 108, 37.5 / 103 | 18.1 / 53, 18.4 / 57 |

On set A with no server avoided, 0.3.0 over HTTP took 48 / 117 and 19 / 68, and routing with repeats took 35 / 119 and 17 / 59
(one run of 12 s each, 22 of the 24 clients). So routing and repeats cut the median by a quarter, of which repeats give 3 to 4
ms, and avoidance cuts the tail. Early summaries show no gain beyond the noise here. They stay because the check reuses them,
which replaced the rule that guessed whether a component would merge.

## Wrong guesses

- **A margin of 2.5 ms looked right** in the simulation, and at a twelfth of the load an even smaller one cut the p99 from 43
  to 35 ms. At full load a server's round trip follows its own packet rate. The root avoided 66 servers, the limit, and
  the servers counted 20 elections a second. That was slower than avoiding none.
- **Fewer hops would mean fewer frames.** Servers send 1.17 million frames a second, about as many as before: each repeat
  that skips the log now needs a read-version round.
- **Routing spreads like hashing.** It sends all payments of a hub account to one gateway, which took 3.4% of all edges and
  refused some. Checks now have four times the admission limit.

## Roofline

A logged payment takes six round trips (client, lookup, shard commit, two to the root and back, root commit) and two syncs. A
fresh read takes three. At the measured 2.5 ms and 0.7 ms, the floors of the medians are 16.4 and 7.5 ms. At a twelfth of
the load the product takes 17 to 19 and 9 to 10 ms, with a third of the payments served as reads, and 35 to 46 and 20 to 29 ms at
p99. At full load every hop takes about twice as long:

| Step on set B, inside the servers, no server avoided | Within 5 ms | 10 ms | 25 ms | 50 ms |
| --- | --- | --- | --- | --- |
| Search for repeats | 98% | 99% | 99.9% | 100% |
| Lookup | 58% | 83% | 97% | 99% |
| Shard's commit | 77% | 96% | 99.8% | 100% |
| Root's commit | 79% | 99% | 100% | 100% |
| From the append to its outcome | 0% | 0% | 43% | 88% |
| Read-version round, through a relay | 1% | 51% | 97% | 99.5% |

A server process uses 0.8 to 0.9 cores, and its machine's tunnel 1.2 more for those packets. The two round trips through a
relay take 10 ms where the probe's take 5, and a relay's machine handles the most packets. **The next bottleneck is the packet
rate, first of the relays.** Pacing does not help, as the tables show. What is left to try is more relays, relays chosen by
speed, and a check that needs no remote lookup when its component has no ban.

## Against 0.3.0

Commit c1dc09e through the client and 8ea73b0 over HTTP were both resident on set B, and took the load in turn, 15 s of warm-up
and 12 s of measurement each.

| Traffic | 0.3.0: write, read | 0.4.0: write, read |
| --- | --- | --- |
| 12% merging, 50% repeats | 42.7 / 95, 17.5 / 57 | 37.3 / 100, 18.3 / 49 |
| | 43.7 / 99, 18.4 / 59 | 35.0 / 91, 16.7 / 46 |
| | 44.1 / 96, 17.9 / 51 | 32.7 / 91, 15.7 / 53 |
| 34% merging, no repeats | 61.8 / 134, 19.6 / 52 | 45.3 / 104, 17.6 / 46 |
| | 57.5 / 135, 19.6 / 53 | 44.7 / 100, 17.6 / 47 |
| | 49.2 / 103, 17.7 / 50 | 44.4 / 108, 16.8 / 47 |

In the first two runs of 0.3.0 with 34%, the generator's own send delay had a p99 of 16 to 18 ms, so only the third is a fair
comparison. **The p99 did not improve beyond the noise.** A later run of 0.3.0 had 72 to 102 ms in each second on one client.

Writes above 80 ms spent a median of 74 ms between append and outcome and 12 ms in lookups. They came from all 181 gateways,
and the distribution has no second peak at the report timeout. So the tail is the sum of many hops' tails, not one slow role.
The p99 of both releases alternates by about 15 ms from second to second, with a burst of the tunnel's own work every 2 s. The
machines ran at a median of 83% of their processors, counting the host's work for them.

One run of 105 s had faults, and no request failed. The write p99 of each second was 76 to 94 ms before them:

| Fault | First 3 s | From 10 s on |
| --- | --- | --- |
| 20 ms added to a shard server | 88 to 105 | 82 to 122 |
| 20 ms added to a relay | 100 to 111 | 73 to 118 |
| 20 ms added to the root's leader | 134 to 160 | 77 to 94, then 146 and 242 in the two seconds around the delay's removal |
| SIGTERM, then `kill -9`, of a shard server | 76 to 95 | |

## Checks beside floods

Three 8-core machines each ran `YieldBenchmark` at commit 7f980c1, with three servers on six cores and checks and flood in one
process on two. The p99 of checks rose from 4 to 11 ms to 198 to 373 beside writes of 10,000 edges, to 1,100 with long keys, and
to 800 to 2,400 beside batches of 1,000 edges, which do not yield. [bulk-queue.md](bulk-queue.md) follows that up.

## A hub in the filter

A hub saturates its words of the filter, so each of its new edges passed and cost a block read on a worker. With the `hot-key`
shape on six servers, the write p99 was 15 ms against 8 in 0.3.0. A saturated word now accepts nothing, and that hub's repeats
are logged. Three alternating runs of 8 s over HTTP, of which the host disturbed the first pair:

| Build | Write p99 | Read p99 | Server cores |
| --- | --- | --- | --- |
| Before (e8dcbe8) | 17.3, 14.1, 92 | 8.3, 6.8, 54 | 17.2, 17.4, 17.2 |
| After (8503942) | 17.0, 11.4, 8.0 | 7.7, 4.9, 2.8 | 15.0, 15.4, 15.5 |

The generator stalled in the run with 92 ms. Release 0.3.0 used 14.6 cores in an earlier set of runs.

## Fewer frames

`TrafficMeter 200 300000 40000` now routes as the client does, finds repeats, and counts frames by message type. Its total was within 5%
of the 1.17 million on real machines. Thousands of frames a second, one seed:

| Type, with its responses | Before | After (03c7d89) |
| --- | --- | --- |
| Label lookups | 479 | 261 |
| Summary lookups | 114 | 122 |
| Searches for repeats on other servers | 0 | 54 |
| Appends | 71 | 44 |
| Raft | 258 | 250 |
| Read versions | 167 | 188 |
| Reports | 63 | 60 |
| Versions and outcomes | 71 | 72 |
| **All** | **1,227** | **1,053** |
| At one relay, both directions | 21.7 | 23.2 |
| Write p50 / p99 in virtual ms | 19.0 / 24.6 | 17.1 / 24.3 |

The model's payments have one source. The benchmark's have up to four, which was the largest difference. Three changes address it.
They were not measured apart, but the rows show their shares:

- **The shard's leader looks up a remote source** (`SourceResolver`), which saves a lookup for each of 43,000 appends. Deleting
  `SourceResolution` had been a mistake. Without relays the gateway still does it, because there lookups share frames.
- **A payment whose local edges are all repeats asks the other sources' shards**, beside its read-version round. That removes 27,000
  appends. If such a remote edge is new, the write takes one round trip more.
- **A repeat's check reads its local source**, and the key itself only if the component has a ban.

| Not built | Reason |
| --- | --- |
| Later commit notices | They are under 1% of the frames. |
| Confirmed versions in the next version's frame | About 60,000 frames, for a mean wait of 1.5 ms in each fresh read (estimated). Pacing has so far gained nothing. |
| The target's replica forwards the edge to the source's leader | One frame less for each remote source, but the gateway could no longer hedge that lookup. |

**Lookups beside the commit.** An unsafe build appended each edge at once without a pair, and still waited for the lookups before
it answered. That bounds the gain: 14.8 / 21.5 ms against 17.1 / 24.4 in virtual time, with the same frames. On six servers the
lookup step takes 0.4 ms of 5. So the product would gain about an eighth at most, as the model does. It needs cuts with holes, and was not built.

## Six servers

A temporary build switched one thing every 3 s under the running load, on a quiet 32-core host. Each figure is the range of three
steps through the client. The first two rows, the next two and the last four each come from one run. [performance](../docs/performance.md) has the command.

| Variant | Cores | Write p50 | Write p99 | Read p50 | Read p99 |
| --- | --- | --- | --- | --- | --- |
| Every payment is searched for repeats | 15.8 to 16.3 | 4.1 to 4.4 | 10.2 to 12.8 | 1.29 to 1.47 | 4.7 to 6.6 |
| 2,500 searches a second on each server | 14.2 to 14.5 | 4.4 to 4.7 | 9.7 to 11.9 | 0.98 to 1.12 | 3.6 to 4.5 |
| `checkout`, every payment is searched | 16.5 to 16.9 | 1.3 to 1.4 | 6.5 to 7.2 | 0.91 to 1.01 | 3.0 to 4.0 |
| `checkout`, 2,500 searches | 14.5 to 14.6 | 3.4 to 3.8 | 6.9 to 7.4 | 0.74 to 0.82 | 2.4 to 2.7 |
| No search above 4,000 payments a second, polling as before | 13.8 to 14.3 | 4.3 to 4.5 | 9.8 to 12.6 | 0.89 to 0.99 | 4.1 to 5.7 |
| That, polling below a mean gap of 100 µs | 13.7 to 14.2 | 4.1 to 4.3 | 8.6 to 10.5 | 0.84 to 0.94 | 2.8 to 4.4 |
| **That, below 60 µs** | 11.0 to 11.3 | 4.5 to 4.9 | 10.1 to 74 | 1.12 to 1.22 | 5.1 to 6.7 |
| That, below 30 µs | 11.0 to 11.2 | 4.7 to 4.9 | 10.5 to 12.9 | 1.16 to 1.22 | 4.7 to 5.3 |

- **The search stops above 4,000 payments a second.** It saves two cores and shortens reads. The price is the median of `checkout`.
- **Polling stopped above a mean gap of 60 µs,** which was [reversed](loop-stalls.md). It saves a fifth of the CPU time for 0.25 ms of a read's median and about 1 ms of its p99.
  HTTP keeps its threads busy enough to poll, and did not change. The step with 74 ms was not explained.
- **No gain:** a polling log thread, one or four entries in flight, and loop iterations of at least 150 or 200 µs. Stitching entries above
  4 KiB on the workers shortened the median read of `chains` from 2.8 to 2.0 ms, for a core more and no clear gain in writes.
- **`chains` is still slower than in 0.3.0.** With the search limited, its write p99 was 30 to 45 ms against 24 to 35. At 376c8ec, which also
  has the new edge store and label snapshots, it was 37 to 100 against 25 to 32. The cause was not isolated. In a profile at half the
  rate, the loop spent 20% on sending frames, 16% on applying deltas and 11% on the root's entries.

**Roofline.** In one step with a write p50 of 5.2 ms, the means were 0.37 ms for the lookup, 1.34 for the shard's commit, 1.50 for the root's and
0.65 for a log sync. Two commits of 1.5 syncs each are 2 ms, and the hops add 0.4, so the median is about twice the floor. Even
without `fdatasync` (unsafe, one step) a write took 4.0 / 8.8 ms. The rest is waiting for busy event loops, so a p99 of 5 ms probably needs
several loops in a server.
