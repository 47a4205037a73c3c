# What the fixes of 0.5.0 cost

**Method.** `bin/benchmark --preload 2000000 --rate 200000 --duration 30` on six servers and the generator, on one otherwise idle
32-core virtual machine. 0.4.0 (be3d480) and cd5f5f1 ran alternately, three times each. The table has the median and the range.
No answer was wrong, and no request was missed.

| Figure | 0.4.0 | cd5f5f1 |
| --- | --- | --- |
| Write-then-check p50, ms | 4.2 (4.0 to 4.4) | 4.5 (4.2 to 4.9) |
| Write-then-check p99, ms | 21 (12 to 33) | 17 (12 to 51) |
| Fresh read p50, ms | 0.95 (0.93 to 1.03) | 1.06 (0.97 to 1.13) |
| Fresh read p99, ms | 5.8 (5.3 to 6.0) | 5.8 (5.5 to 6.1) |
| Fresh read p99.9, ms | 13 (9 to 21) | 10 (9 to 16) |
| Server CPU for each payment, µs | 144 (141 to 148) | 142 (139 to 150) |
| Preload, edges/s | 968,000 (872,000 to 1,059,000) | 902,000 (858,000 to 937,000) |

The two p50 are 9 and 11% higher, and were higher in each pair of runs. The preload is 7% slower. All ranges overlap. The virtual
CPUs waited 1 to 56 s in a run, most in the one with the highest p50. Nothing was tuned.

The benchmark has no imports, restores or catch-up. Their costs are in the files of their bugs.
