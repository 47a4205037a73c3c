# What the fixes after 0.6.0 cost

**Method.** `bin/benchmark --preload 2000000 --rate 200000 --duration 30`: six servers and the generator on one otherwise idle 32-core virtual machine, through the
Java client. 0.6.0 (1d896597) and the tree with the first fixes of lost data ran alternately, four times each. That tree had the served time, the
blocked search, the restore's id, the stop record and the budget of searches, and lacked the window of responses and the new pause. No answer was wrong, and no request was missed.

| Figure, for each run | 0.6.0 | With the fixes |
| --- | --- | --- |
| Write-then-check p50, ms | 4.3, 4.1, 4.0, 4.1 | 4.2, 3.9, 4.0, 3.8 |
| Write-then-check p99, ms | 9.8, 8.9, 9.1, 66.6 | 9.6, 8.8, 8.4, 10.3 |
| Write-then-check p99.9, ms | 17, 61, 21, 165 | 22, 18, 15, 72 |
| Fresh read p99, ms | 5.3, 4.7, 5.0, 6.4 | 5.3, 4.7, 4.7, 4.8 |
| Server CPU for each payment, µs | 196, 193, 193, 194 | 193, 192, 193, 192 |
| Preload, thousand edges/s | 674, 771, 801, 817 | 796, 812, 832, 841 |

The main job shows no cost. The benchmark has no searches, removals, retentions, imports or HTTP calls, so it says nothing about those. The files of their bugs have what is known.

## With the speed work and the later fixes

0.6.0 and commit 649d2c56 ran alternately on such a machine, with the commands of [the performance page](../docs/performance.md#method). No answer was wrong. Times are in ms.

| Figure, for each run | 0.6.0 | 649d2c56 |
| --- | --- | --- |
| CPU seconds that the host withheld | 11, 3, 2 | 3, 1, 1 |
| Six servers at 300,000 edges/s: write p50 | 4.5, 4.1, 4.1 | 4.2, 4.1, 4.2 |
| Write p99 | 11.7, 8.0, 9.8 | 9.8, 8.3, 8.9 |
| Read p99 | 5.3, 3.0, 3.1 | 3.2, 3.3, 3.4 |
| Saturation of three servers on 8 cores, thousand edges/s | 493, 536, 505 | **472, 483, 476** |
| Its server CPU for each payment, µs | 35.7, 32.1, 34.8 | 37.0, 36.2, 37.6 |

**Saturation is 5.7% lower, and no commit has been identified.** The candidates on that path are the checksum of each log entry, the three new histograms, and the hashes for the searches' caches.

The dense giant on one machine was then repeated with
`bin/benchmark --server-cpus 8-31 --client-cpus 0-7 --merge-share 0.13 --repeat-share 0 --giant-share 0.22 --preload 20000000 --rate 100000 --warmup 16 --duration 12 --connections 32768 --nearest-ban`.
That host was overloaded, so the times say little. [ball-filter.md](ball-filter.md) has the runs of an earlier commit on a quieter one.

| Figure, for each run | 0.6.0 | 649d2c56 | The same without searches |
| --- | --- | --- | --- |
| CPU seconds that the host withheld | 1,736, 289, 312 | 1,205, 706, 562, with the next column | |
| Misses | 92,298, 81,090, 83,025 | 92,442, 0, 0 | 0, 0, 0 |
| Write p50 | 698, 42, 54 | 4,420, 59, 69 | 9.1, 8.9, 8.2 |
| Write p99 | A miss | A miss, 251, 244 | 21, 19, 19 |
| Read p99 | 654, 48, 57 | 2,288, 129, 122 | 7.6, 6.6, 6.4 |

Searches still cost far more there than the plain check, so the target of twice its p99 is not shown on one machine.
