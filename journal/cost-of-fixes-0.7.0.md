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
