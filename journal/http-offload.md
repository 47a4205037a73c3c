# The tail over HTTP

## Problem

Over HTTP, 0.6.0 had 3.1 times the write p99 of 0.5.0 and 5 times its read p99, at equal medians. The target was 1 times. **It is still missed.**

    bin/benchmark --protocol http --server-cpus 10-31 --client-cpus 0-9 --preload 6000000 --rate 300000 --warmup 20 --duration 15 --connections 8192

Unless stated, figures are from a quiet 32-core machine. Each table had another host, so compare only within one. Latencies are in ms. No answer was wrong, and no request failed.

## Cause

No event stalls the servers. Each has one HTTP thread for 27,000 requests a second, and that thread is saturated. A scratch build posted a task to each loop every 7 ms, and sampled the loop's stack while the task waited:

| Waits above 3 ms in 15 s, on six servers | HTTP threads | Protocol loops |
| --- | --- | --- |
| Over HTTP | 1,428, of up to 11 ms | 12 |
| Through the Java client | 2 | 17 |

The HTTP threads were running during those waits, mostly in `send` and `recv`, and 89% of the waits were outside collections. So **the stream does not have this problem.**
On a shared machine, a saturated thread spent about 45% in the kernel, 17% in the gateway that 0.6.0 [moved to it](event-loops.md), and the rest in a flat profile of cache misses.

**The load is also at the limit of 0.5.0 and of the generator.** The write p99 of 0.5.0 was 19 to 71 ms in seven runs. In five of the last six runs, the p99 of the generator's `receive delay` was 29 to 57 ms.
That is an upper bound, but it shows long iterations of the generator's six loops. We saw this too late to separate it: the next comparison needs `--threads 9`, and a second rate.

## Each change alone

A scratch build switched the variants in running servers. The capacity is that of one server on a shared machine, in a closed loop, in windows of 1 s, and the cells list two runs.
The p99s are the median, the upper quartile and the maximum of eight seconds at the full rate.

| Variant | Capacity, thousand edges/s | Write p99, calm host | Write p99, while the host withheld 72 s | Kept |
| --- | --- | --- | --- | --- |
| Before | 61, 58 | 12.5, 44, 45 | 193, 330, 375 | |
| A response that the socket has taken is not charged to `ClientBuffers` | 64, 58 | | 393, 469, 494 | Yes: the charge was wrong, but the gain is unresolved |
| That, and **small checks use the protocol loop's gateway** | 78, 73 | 9.2, 14, 32 | 14, 88, 289 | Yes |
| Instead, only the checks after the fourth of an iteration | 71 (second run) | 12.2, 18, 20 | 111, 453, 461 | No: it acts only once there is a queue |
| The offload, and a slice of responses prefetches its connections | 78 (second run) | | | Yes, for 3 to 6% |
| At most 16 or 48 events from each poll, without the offload | 64, 67 (first run) | | | No |

A backlog carries over to the next window, which penalizes the variants that follow a slow one. The offload applies only to a server with one HTTP thread, and not to searches, whose caches belong to one gateway.
It costs the protocol loop that work, as in 0.5.0, and the write's median was 4.8 against 4.3 on the calm host.

**A second HTTP thread failed,** although it was the obvious fix. These are separate runs:

| Threads | Write p99 | Server cores |
| --- | --- | --- |
| One | 39 | 15.4 |
| A second that does not poll, with its own gateway | 35, 35 | 19.5 |
| The same, with the first thread's gateway | 57, 46 | 18.9 |
| The same, with the protocol loop's gateway | 124, and 227 on a busy host | 18.5 |
| Two that poll, on another host, where one had 49 | 113 | 20.8 |

The second thread waited for a core a fifth to two fifths as long as it ran. We also suspect that the 32 vCPUs are hardware threads of 16 cores, so that each busy thread slows another.

Through the Java client, with twelve windows of 1 s for each variant:

| Variant | Write p99 | Read p99 | Kept |
| --- | --- | --- | --- |
| Before | 9.8, 12.4, 14 | 4.4, 6.1, 7 | |
| 10 pause instructions after an empty poll | 8.1, 9.1, 11 | 3.2, 3.5, 5 | With 20, on weak evidence |
| 40 | 8.6, 11.0, 14 | 3.4, 4.5, 7 | |
| Nice 5 for the workers and the optimizing compiler | 8.4, 9.9, 13 | 3.4, 4.8, 8 | No: saturation stayed at 420,000 edges/s with a higher p99, and searches use those workers |
| That, with 20 pauses | 7.5, 8.6, 22 | 2.8, 3.2, 11 | |

## Result

Three runs in turn, with every kept change and the other changes of this release up to then:

| Measure | After | 0.5.0 |
| --- | --- | --- |
| CPU seconds that the host withheld | 87, 5, 3 | 6, 2, 0 |
| Write p50 | 250, 8.0, 6.9 | 6.2, 5.6, 5.1 |
| Write p99 | **882, 127, 208** | 48, 34, 45 |
| Read p99 | 53, 50, 47 | 38, 29, 44 |
| p99 of the send delay | 837, 70, 171 | 7, 0.2, 0.2 |

On that host both builds were saturated, and this one ran out of connections for writes. **So the gain within one run did not show against 0.5.0.** The build without the offload did not run on that host.
The offload stays because it won both direct comparisons. What stands in the way is the total CPU time, 15.6 to 16.1 cores against 15.2, of which the edge store's workers have about 1.4 to 2.5 against 1.3 to 1.5.

## Three servers on 8 cores

They have two HTTP threads each, so the offload does not apply. With batches of 100 edges over HTTP at 400,000 edges/s, one run of three steps kept up in both builds. But the query p99 was 303, 162 and 79 against 9, 26 and 11 in 0.5.0,
at 17.6 CPU seconds for a million edges against 16.1. That is 7.0 of 8 cores, and near saturation. It is not fixed.

Saturation through the client was 462,000 and 433,000 edges/s in two runs before these changes. In the first, the HTTP threads had 2.5 cores, the protocol loops 1.4, the edge store's workers 1.7, the optimizing compiler 0.5 and the logs 0.3.
That is 38 µs for a payment against a [floor](saturation.md#the-distance-to-the-roofline) of 5. The profiles of CPU time and of allocations are as flat as before, so only the redesigns in that entry could gain much.

The [purge of ban records](bugs/limits-retention-of-ban-records-crash-loop.md) still takes the label index's read lock for each record, so a preempted worker can stall the protocol loop. That was not measured.

## 100 servers on one machine

These are single runs of `bin/benchmark --servers 100 --server-cpus 4-31 --client-cpus 0-3 --preload 200000 --rate 4000,2000 --warmup 15 --duration 8`. The last row had another host, which withheld 12 s in the first step.

| Build | Write p50 / p99 at 4,000 edges/s | Cores | At 2,000 | Cores | Cores of the optimizing compiler at 4,000 |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 23 / 94 | 23.7 | 14 / 26 | 16.4 | 6.3 |
| Before | 96 / 202 | 27.6 | 40 / 242 | 26.7 | 9.8 |
| Only the C1 compiler | 56 / 110 | 24.2 | 26 / 56 | 19.8 | 0 |

The cores are saturated, and a third of them compiled the same code in 100 processes. So a dense cluster now uses only C1 above two servers for each core, instead of four. Its cost in a long run was not measured.
The rest of the gap to 0.5.0 probably comes from [shipping](local-log.md): an edge needs commits in up to three shards, and at this rate they are hardly batched.
