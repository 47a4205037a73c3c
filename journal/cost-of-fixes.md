# What the fixes of 0.5.0 cost

**Method.** `bin/benchmark --preload 2000000 --rate 200000 --duration 30` on six servers and the generator, on one otherwise idle
32-core virtual machine. 0.4.0 (be3d480) and 841cd02 ran alternately, three times each. The table has the median and the range.
No answer was wrong, and no request was missed.

| Figure | 0.4.0 | 841cd02 |
| --- | --- | --- |
| Write-then-check p50, ms | 3.8 (3.5 to 4.5) | 3.9 (3.9 to 4.2) |
| Write-then-check p99, ms | 20 (16 to 35) | 45 (34 to 114) |
| Fresh read p50, ms | 0.85 (0.77 to 1.02) | 0.90 (0.88 to 0.98) |
| Fresh read p99, ms | 5.7 (5.6 to 6.2) | 5.7 (5.6 to 6.0) |
| Fresh read p99.9, ms | 12 (9 to 48) | 10 (9 to 69) |
| Server CPU for each payment, µs | 151 (137 to 157) | 153 (146 to 154) |
| Preload, edges/s | 1,007,000 (863,000 to 1,035,000) | 985,000 (876,000 to 1,002,000) |

The write's p99 was higher in each pair of runs, and its median is 2.2 times that of 0.4.0. The cause was not determined. At cd5f5f1 the same method gave
17 ms (12 to 51) against 21 ms (12 to 33), so three runs do not separate it from noise. The two p50 are 3 and 6% higher, and the preload is 2% slower.
The virtual CPUs waited 1 to 60 s in a run, most in the one with the highest p50. Nothing was tuned.

The benchmark has no imports, restores or catch-up. Their costs are in the files of their bugs.
