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
