# What the fixes of 0.5.0 cost

**Method.** `bin/benchmark --preload 2000000 --rate 200000 --duration 30` on six servers and the generator, on one otherwise idle
32-core AMD EPYC virtual machine. 0.4.0 (be3d480) and 0baaac1 ran alternately, three times each. The table has the median and the range.
No answer of the 4.6 million in each run was wrong, and no request was missed.

| Figure | 0.4.0 | 0baaac1 |
| --- | --- | --- |
| Write-then-check p50, ms | 3.8 (3.8 to 4.4) | 3.9 (3.5 to 5.8) |
| Write-then-check p99, ms | 29 (15 to 50) | 24 (18 to 64) |
| Fresh read p50, ms | 0.85 (0.85 to 1.02) | 0.91 (0.78 to 1.31) |
| Fresh read p99, ms | 5.4 (5.3 to 5.9) | 6.7 (5.7 to 7.2) |
| Fresh read p99.9, ms | 10 (8 to 12) | 22 (12 to 26) |
| Server CPU for each payment, µs | 151 (139 to 153) | 150 (133 to 159) |
| Preload, edges/s | 932,000 (774,000 to 1,051,000) | 962,000 (605,000 to 1,005,000) |

The tail of fresh reads is higher, and the cause was not looked for. Every other median is within the range of 0.4.0. During the first run
of 0baaac1, which has its worst medians, the virtual CPUs waited 267 s for the host. Nothing was tuned.

The benchmark has no imports, restores or catch-up. Their costs are in the files of their bugs.
