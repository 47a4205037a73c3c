# Overload on real processes

The method and the current figures are in [docs/overload.md](../docs/overload.md). Each server had one core of a busy VM,
and runs of equal settings differed by up to 25%.

## `bench` cannot overload a cluster

It retries every write and stops sending while too many are unacknowledged, so its excess waits in the generator.
`OverloadBenchmark` drops what it cannot send and retries nothing.

The first capacity figures were too low by more than half, because they came from the first 30 s of servers that shared
one core with their compiler. Three times that rate hardly overloaded them. Capacity is now measured directly before each overload.

## Refused batches were parsed first

The gateway counts edges, so it sees a batch only after the HTTP layer has copied, parsed and validated it. At 2.4 million
offered edges/s, 1.9 million were parsed for nothing.

| Batches of 1,000, in thousands of edges/s | Peak | Overloaded | Share | Median time to a 429 |
| --- | --- | --- | --- | --- |
| Refusal by the gateway | 717 | 472 | 66% | 21 to 39 ms |
| `BatchThrottle` | 494, 721, 581 | 451, 486, 640 | 91%, 67%, 110% | 8 to 30 ms |

A fixed limit on bytes was rejected without a run: the bytes for each edge vary twentyfold with the keys. The throttle
learns the limit from the gateway's refusals and forgets it after 500 ms. The gain is likely, but one run before and three
noisy runs after do not prove its size.

It leaves small writes alone. Their refusal saves little parsing, and a 429 from one overloaded shard should not hold back
writes to the others.

## Scans starved checks

Admission bounded the memory of listings and exports, but let each server run 96 of them at once. Every one adds its slice
to each loop iteration, and a check takes several iterations. Calls also timed out behind each other.

| During 12 s of scans and slow clients | All run at once | `ScanQueue`, 2 of each kind |
| --- | --- | --- |
| Check p50, once settled | 121 to 182 ms | 17 to 47 ms |
| Writes served, of 10,000 edges/s | 2,900 to 6,700 | All |
| Exports cut off by the server | 44 | 0 |
| Listings answered with a false 503 | 70 | 0 |
| Large listings answered with a 504 | 8 | 42 |
| Member pages served | 653 | 68 |

The price is in the last two rows: quick pages wait behind slow `subgraph` pages. Exports have their own queue, because a
timeout would end one halfway.

## Refusals of small writes took half of the core

With writes of 2 edges, goodput under overload had been 76% of the peak. Cheaper HTTP handling cannot fix that. If a
refusal costs the share r of a served write, three times the capacity leaves a goodput of (1 - 3r) / (1 - r), so 80% needs
r below 0.09. A served write takes about 55 µs of a one-core server, and a refusal's read and write alone take about 8.

What can be bounded is the rate of refusals, because a connection sends nothing until it has its response. Two clusters
ran at the same time on separate cores, and each alternated three times between its peak and overload, for 6 s each.

| Writes of 4 edges, thousands of edges/s | Peak | Overloaded | Share | Refused | Median time to a 429 |
| --- | --- | --- | --- | --- | --- |
| Immediate refusals | 199, 249, 226 | 90, 158, 165 | 45%, 63%, 72% | 119 to 147 | 52 to 63 ms |
| **`RefusalPacer`** | 203, 293, 217 | 174, 229, 217 | 85%, 78%, 99% | 33 to 34 | 460 to 490 ms |

The price is the last column, for clients that cause more than 2,500 refusals a second on one server. The delay is capped,
so the bound holds only up to about 1,250 refused connections for each thread.

- The first version delayed every excess refusal by a fixed 100 ms, in a scratch build. That bounds nothing, because the
  rate then follows the number of connections. With writes of 2 edges it kept 114%, 90% and 86%, against 104%, 115% and 76%
  without it. That load leaves only 500 connections for each server to be refused, so it hardly overloads, and its noise
  exceeds the effect. Writes of 4 edges leave 1,500.
- Sending the 429 at once and then pausing the connection was rejected without a run. A pooled client would put its next
  check on that connection.

## A later measurement of the same design

The method is the same, with the label index and the stitcher that followed 0.2.0. Nothing in the overload path was changed.

| Thousands of edges/s | Peak | Overloaded | Share |
| --- | --- | --- | --- |
| Batches of 1,000, first run | 831, 788 | 689, 606 | 83%, 77% |
| Batches of 1,000, second run | 679, 747, 777 | 701, 703, 637 | 103%, 94%, 82% |
| Writes of 4 edges, beside other work | 148, 198, 169 | 150, 197, 172 | 101%, 99%, 101% |
| Writes of 4 edges | 206, 174, 205 | 179, 196, 179 | 87%, 113%, 87% |

One more round of the first run is left out, because its peak of 475 was measured while the graph was still growing.

- The guess was that hedged lookups multiply the work under overload. The counter showed none.
- With batches, the event loops use the same 1.2 of the 3 cores in both phases, and under overload they also read and discard 1.7 million
  refused edges a second. Delaying those refusals would not help: 1,000 connections that each wait 500 ms can carry more than
  the 800 batches a second that each server is offered. So one round in five still misses 80%, by less than the noise.
- `bench` had once got 510,000 edges/s at 700,000 offered and 600,000 at the peak, which is 85%. It sends more queries at a higher
  rate, so they may take the difference. That was not confirmed. Three servers on 4 cores showed no such drop: they served
  399,000 of 400,000 and 537,000 of 600,000, while the generator fell behind with its queries.
