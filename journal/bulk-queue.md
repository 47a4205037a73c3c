# Bulk work yields to checks

## Problem

Beside 24 clients with 10,000 edges in each request, write-then-check took 407 ms at p50, and 2 s with long keys. Each
gateway admitted 65,536 edges, and a check queued behind them in every event loop, log and root entry. Floods of bans and
listings did the same. `ScanQueue` helped only large listings, and only over HTTP.

## Options

| Option | Outcome |
| --- | --- |
| Priorities in each queue | Not built. A check shares Raft logs and versions with earlier bulk entries, so it cannot overtake them. |
| A window that follows the checks' latency | Not built. It needs their usual latency, which a long load hides, and the loader's gateway may see no check. |
| Always slice | Not built. Slices ran at a fifth of the rate of whole requests. |
| **While any gateway serves checks, run one slice at a time and pause for its duration** | Chosen. The slice's own latency is the signal, so no baseline is needed. |

A slice has 128 edges and the pause equals its duration. Those were the first values tried, and no others were measured.
Requests are not atomic, so slicing changes no promise. A sliced read pins its later slices to the first one's version.

Yielding alone would let admitted requests time out. So each slice has a due time, spread over half of the request's
timeout. That makes the admitted amount a floor on the rate: with the full limit, a flood of bans ran at 65,000 keys/s,
which is about that floor and not the window's rate. A yielding write therefore counts twice, and the flood runs at 36,000.

## Measurements

`YieldBenchmark` with 500 checks a second and phases of 4 s, against three servers with 2 GiB of heap and their data in
tmpfs, over loopback. Other work kept the 32-core host at a load average of 25 to 43. Each cell is one run, and the
baseline's own p99 varied from 2.4 to 7.8 ms, so only large differences count. Checks share the generator's process and
connection pool with the flood, which may inflate the largest values. The first column is an earlier commit.

| p99 of checks in ms, before / during the flood | No queue | `BulkQueue` | With three more changes |
| --- | --- | --- | --- |
| 24 clients, 10,000 edges | 4.9 / 3,260 | 4.3 / 6.7 and 3.4 / 6.7 | 3.2 / 5.3 |
| The same with long keys | 2.4 / 2,900 | 3.5 / 13 and 3.4 / 95 | 4.5 / 13 |
| 24 clients, 10,000 bans | 3.2 / 245 | 2.9 / 9.5 and 2.4 / 13 | 6.1 / 8.7 |
| 300 clients, single bans | 4.6 / 156 | 7.0 / 12 | |
| 96 clients, pages of 1,000 | 6.4 / 24 | 2.7 / 6.0 | |
| 24 clients, pages of 100,000 | 5.4 / 7.1 | 3.2 / 4.3 | 3.6 / 5.2 |
| One client's listing after a restart | | 3.5 / 4.8 | |

With the queue, p99 in the second after a flood was at most 4.4 ms in these runs, except for 9.9 ms after the single bans.
Long keys and bulk bans remain near 3 times the usual p99 or above. At a load average of 33, an earlier build also had
runs with a p99 of 0.1 to 1.7 s. Their cause was not found. The final design, beside a simulation run at a load average
of 31, also missed: 12 / 48 ms with edges, 26 / 197 with long keys, 10 / 35 with bans, and 8.8 / 22 with pages of 100,000.

The price is bulk throughput beside checks: 75,000 edges/s instead of 500,000, and 3,300 single bans a second instead of
23,000. Without checks, requests of 10,000 edges ran at 395,000 edges/s (307,000 before), and batches of 1,000 at 505,000
(414,000 before). That shows no loss; the gain is within the noise, and other changes lie between the commits.

## The other pacers

The last column has no `ScanPacer`, 10 MB/s of refusals and one read in each iteration. Those three changes were measured together, at the same time as the second run of the middle column.

- **`ScanQueue` is deleted.** The pages of 100,000 do as well without it.
- **`ScanPacer` is deleted.** It lowered their p99 from 5.2 to 4.3 ms, and capped them at 5.4 million members/s instead of 13.6.
- **`RefusalPacer` stays, and now counts bytes.** The flood ignores `Retry-After`, and each refused body must be read.
  Refusals of 10,000 edges in 4 s fell from 14,768 to 1,730 at 40 MB/s, and to 453 at 10 MB/s.
- **A connection gets one read in each loop iteration** instead of 16, so a check waits for 64 KiB of each large body.
- **`BatchThrottle` stays, and covers bans.** The queue sees a request only after parsing. Its gain was not measured again
  ([earlier runs](overload.md#refused-batches-were-parsed-first)). Its threshold rose to 40 KiB, because a check with long keys exceeded 4 KiB.
