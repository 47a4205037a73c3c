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

## The tail on servers with two cores

On three quiet 8-core machines, with three servers on 6 cores, the generator on 2 and phases of 8 s, the checks' p99 went
from 3.5 to 12 ms to 198 to 373 ms (`EDGES`), 1,080 to 1,100 (`LONG_KEYS`), 27 to 248 (`BANS`) and 37 to 183 (`MEMBERS`).
The same layout on the shared 32-core host gave at most 137 ms, so **those values were not reproduced**, and the causes
below may not be all of them.

The instruments were the time of each check above 15 ms, the slow-request log, the servers' GC and deoptimization logs,
and each thread's `schedstat` every 250 ms. The slowest checks fall in the first second of a flood, and the logged ones wait mostly in the
commit step. The servers logged no allocation stall in the runs inspected.

- **Long keys missed the scanner.** Their bodies have 5 MB, and the scanner took at most 4 MiB. All 24 first bodies are parsed
  before a refusal arms `BatchThrottle`, and the cold general parser needed 0.7 to 1 s of CPU time for them. Meanwhile each
  protocol loop waited for a core for up to 149 of 250 ms. The limit is now 6 MiB, which fits 10,000 edges with the longest
  keys. The workers then needed under 0.1 s, and the loops waited for at most 53 ms.
- **The generator delayed its own checks** while it built the first bodies. Each flood now has its own process at nice 19.
  On one running cluster, the p99 was 14 ms (`EDGES`) and 26 (`LONG_KEYS`) with one process, and then 6.6 and 12 with two. The later
  run also had warmer servers, and the table below shows no gain for `EDGES`.
- **The first flood of each kind deoptimizes the request path,** 15 to 50 times, in Netty's headers and buffers among others.
  The compiler threads then take up to two of the six cores. This is not fixed.
- **Bans run at the floor that their due times set,** 34,000 keys/s in every run, and not at the window's rate. They raise the
  median by a factor of 1.6 to 4.6. This is not fixed: a lower floor would refuse more requests.

Each cell is the p99 in ms before / during a flood, with data on disk, in the order of the runs. The load average is that at the run's end.

| Build and generator | Load average | `EDGES` | `LONG_KEYS` | `BANS` | `MEMBERS` |
| --- | --- | --- | --- | --- | --- |
| 4 MiB, one process, new cluster | 10 | 5.9 / 17 | 10 / 74 | 6.6 / 31 | 5.6 / 22 |
| **6 MiB, two processes, new cluster** | 6 | 5.7 / 25 | 12 / 12 | 4.2 / 75 | 3.5 / 19 |
| 4 MiB, one process, new cluster | 21 | 6.3 / 19 | 9.7 / 64 | 5.5 / 45 | 11 / 32 |
| **6 MiB, two processes, new cluster** | 43 | 17 / 20 | 13 / 74 | 14 / 35 | 13 / 29 |
| The same cluster again | 38 | 19 / 17 | 12 / 26 | 13 / 24 | 14 / 17 |

The last two rows have inflated baselines, so their ratios prove little. **The first flood after a start still misses 3 times the usual p99.**

Single changes, each on a new cluster with two processes, `LONG_KEYS` and phases of 3 s, at load averages of 9 to 31:

| Change | p99 during the flood, ms |
| --- | --- |
| None | 56, and 137 in tmpfs with phases of 4 s |
| One HTTP worker instead of two | 73 |
| Workers at nice 10; also the compiler; also the page prefaulting | 100; 119; 99 |
| Bulk requests in the warm-up (not committed) | 125. On two cores the warm-up served 1,089 requests, and started only 3 of these. |
| **The scanner up to 6 MiB** | 33 |
| The same, with workers, compiler and prefaulting under `SCHED_IDLE` | 33 |

Applying a large version's deltas in slices was not tried again.

## The other pacers

The last column has no `ScanPacer`, 10 MB/s of refusals and one read in each iteration. Those three changes were measured together, at the same time as the second run of the middle column.

- **`ScanQueue` is deleted.** The pages of 100,000 do as well without it.
- **`ScanPacer` is deleted.** It lowered their p99 from 5.2 to 4.3 ms, and capped them at 5.4 million members/s instead of 13.6.
- **`RefusalPacer` stays, and now counts bytes.** The flood ignores `Retry-After`, and each refused body must be read.
  Refusals of 10,000 edges in 4 s fell from 14,768 to 1,730 at 40 MB/s, and to 453 at 10 MB/s.
- **A connection gets one read in each loop iteration** instead of 16, so a check waits for 64 KiB of each large body.
- **`BatchThrottle` stays, and covers bans.** The queue sees a request only after parsing. Its gain was not measured again
  ([earlier runs](overload.md#refused-batches-were-parsed-first)). Its threshold rose to 40 KiB, because a check with long keys exceeded 4 KiB.

## On separate machines

Commit 46e306f, six 8-core servers with a round trip of about 3 ms, and 2,000 checks a second from a machine of their own. Another machine
ran `bench --protocol http --saturate --concurrency 24` for 10 s with each batch size, once. The range is that of each second's p99.

| Flood | Its edges/s | p99 in the 6 s before, ms | During the flood |
| --- | --- | --- | --- |
| 10,000 edges | 53,000 | 16 to 20 | 19 to 27 |
| 10,000 edges with keys of 256 bytes | 18,000 | 15 to 19 | 15 to 20 |
| 1,000 edges, which do not yield | 243,000 | 15 to 26 | 26 to 44 |
| 100 edges | 83,000 | 23 to 30 | 26 to 35 |

No check failed. 37 to 102 requests of each of the first three floods were refused or timed out. So the large misses above belong to
servers with two cores that share a machine with the generator. Floods of bans and listings were not repeated here.

## Release 0.4.0 against the target

The target is a p99 of checks within 3 times its usual value. These are single runs with 24 flooding clients.

| Flood | Six 8-core machines, 2,000 checks a second: worst second's p99 before / during, ms | Three servers on 6 shared cores, 500 checks a second: p99 before / during, two runs |
| --- | --- | --- |
| 10,000 edges in each request | 20 / 27 | 5.7 / 25, 17 / 20 |
| The same with long keys | 19 / 20 | 12 / 12, 13 / 74 |
| 1,000 edges in each request | 26 / 44 | Up to 2,400 |
| 10,000 bans in each request | Not measured | 4.2 / 75, 14 / 35 |
| Pages of 100,000 members | Not measured | 3.5 / 19, 13 / 29 |

**Servers with two cores miss the target,** mostly in the first second of the first flood of each kind after a start, while the JVM
compiles that path.
