# What the fixes of 0.5.0 cost

**Method.** `bin/benchmark --preload 2000000 --rate 200000 --duration 30` on six servers and the generator, on one otherwise idle
32-core virtual machine. 0.4.0 (be3d480) and c42054e ran alternately, three times each. The table has the median and the range.
No answer was wrong, and no request was missed.

| Figure | 0.4.0 | c42054e |
| --- | --- | --- |
| Write-then-check p50, ms | 4.0 (3.5 to 4.1) | 4.2 (3.9 to 4.4) |
| Write-then-check p99, ms | 32 (18 to 51) | 35 (18 to 48) |
| Fresh read p50, ms | 0.92 (0.77 to 0.96) | 0.98 (0.89 to 1.05) |
| Fresh read p99, ms | 5.7 (5.5 to 6.0) | 5.6 (5.2 to 6.5) |
| Fresh read p99.9, ms | 17 (10 to 39) | 9 (8 to 16) |
| Server CPU for each payment, µs | 149 (146 to 156) | 149 (144 to 152) |
| Preload, edges/s | 918,000 (797,000 to 946,000) | 969,000 (929,000 to 1,006,000) |

The two p50 are 5 to 7% higher, and all ranges overlap. Nothing was tuned.

The later fixes are not measured. In the same comparison with a706236 the host was overloaded: the virtual CPUs waited 650 to 1,180 s in each run,
and all three runs of 0.4.0 and two of a706236 missed requests. No answer was wrong.

The benchmark has no imports, restores or catch-up. Their costs are in the files of their bugs.
