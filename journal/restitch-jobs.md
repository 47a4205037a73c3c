# Jobs and the audit's speed

## Problem

The workers of a load or an audit exchange gigabytes over a network that loses and repeats frames, beside checks that
take a few milliseconds. The simulation must run the same code, so no thread may wait for another.

## Choices

| Choice | Alternative | Why |
| --- | --- | --- |
| Each block has one reply, which is its acknowledgment and its credit | Streams with end markers | A worker is done when its blocks are answered, so an empty round costs no message for each pair of workers. Lookups need replies anyway. |
| Probe, and repeat only a missing block | Repeat after a timeout | A receiver may start a step seconds late, and would get every block many times. |
| Any fault restarts the job | Checkpoints of rounds | The state is several times the labels, and a run takes minutes. |
| Spill only queued pairs, to pageable memory | Sorted spill files | Sampling keeps most edges out of the queue, and the rest is read once, in order. |
| `madvise` when a job ends | Garbage collection, or closing a shared arena | An idle server may not collect for hours, and closing an arena needs a handshake with every thread. |
| Batch threads at nice 5 | `SCHED_IDLE` | A thread that starves would delay the safepoints of the whole process. Not measured. |

## The audit on one machine

Three servers with three shards shared 8 virtual cores of a busy host. The graph had 15 million edges, 2 million nodes and
a giant of 400,000. Each time is that of `stitchgraph audit`, with the start of the command.

| Build | First audit after a start, s | Later audits, s |
| --- | --- | --- |
| One thread for each worker; labels first, then edges | 13.4 | 11.3, 11.5 |
| A second thread decodes the edges, and the labels are read meanwhile | 9.3 | 6.1, 6.3, 5.0 |

The two changes were measured only together, not alternately with the first build, and with a restart in between. In the
profile of the first build, decoding took 27% of the worker's thread and the label scan 1.2 s of the event loop. A worker
held 84 MB at most, and sent 66 MB. Three shards use 6 threads at most; several workers for each shard would use more,
and were not built.

## Beside checks

The same cluster served 10,000 edges/s. Each figure is the median of the write-then-check p99 of single seconds, during
two audits and between them. Other work loaded the host unevenly, so only the first row has a usable baseline.

| Variant | During, ms | Between, ms | Audit, s | Host's load average |
| --- | --- | --- | --- | --- |
| As built | 11.5 | 6.0 | 10, 12 | 15 |
| As built | 36.9 | 28.2 | 17, 16 | 43 |
| No pacing | 26.8 | 14.0 | 7, 7 | 28 |
| One batch thread | 40.3 | 29.3 | 15, 15 | 34 |
| Nice 19 | 29.8 | 19.9 | 14, 14 | 35 |

These runs do not establish the gain of either pacer. The limit of 40 MB/s is meant for links of 50 to 100 MB/s, which
loopback does not have. At first each worker paced its own slices, so the three replicas of a server could take 60% of its
event loop, and one run showed a p99 of 20 to 26 ms against 5 to 14 ms. The pacer is now shared.
