# Several event loops in a server, and the tail of a check

`docs/internals/architecture.md` describes the result under "Threads".

## The problem

After the [local log](local-log.md), six servers at 300,000 edges/s had a write-then-check p99 of 14 to 17 ms and a read p99 of 6, against 10 to 11 and 3.9 in 0.5.0.
Three servers served 390,000 edges/s on 8 cores and 450,000 on 20, because each had one event loop. The targets were half of 0.5.0's p99s, and four times its rate on 20 cores.

## Method

Unless stated, figures are from a virtual machine with 32 AMD EPYC cores, one disk and no other load. Its host had other tenants, and runs in which it withheld more than one core are left out.

- **Full rate:** `bin/benchmark --server-cpus 8-31 --client-cpus 0-7 --preload 2000000 --rate 300000 --warmup 14 --duration 10 --connections 8192`, with 50% repeats and 12% of payments that merge.
  A write with `fdatasync` took 0.44 ms at p50 and 1.6 at p99.
- **Saturation:** the same with `--servers 3 --server-cpus 0-19 --client-cpus 20-31 --saturate --concurrency 3072`.

A scratch build timed every loop iteration, send, sync and worker wake-up, sampled the stacks of iterations above 0.7 ms, and read each thread's wait for a core from `schedstat`.
It could switch a change in running servers every 3 s. Latencies are p50 / p99 in ms. A list gives the p99s of three such windows, which alternate with those of the other column. **Differences below a quarter of a p99 are unresolved.**

## Where the tail came from

| Cause | Evidence | Change |
| --- | --- | --- |
| A saturated loop | The protocol loops were 83 to 91% busy, and spent 7 to 13% of their time in iterations above 1 ms. Most samples of those were in the gateway. A write has about 12 hops, and each waits for an iteration. | Gateways on the HTTP threads |
| Woken threads behind a polling loop | The stitcher's three threads took 0.17 ms for a task at p50 and 4.4 at p99, which is one timer tick. They waited for a core twice as long as they ran, although half of the cores were idle. The likely reason is that the kernel takes a halted vCPU for a preempted one, and so queues the thread on its waker's core. | Other threads keep off the cores of pinned loops |
| `statfs` | Once a second, each loop waited up to 2 ms for a sample of the disk's space. | A busy loop takes the last sample |
| The edge store's workers | 3.1 cores, in tasks of 5 ms at p50 | Its own [changes](edge-store.md) |
| Collector pauses | 0.05% of the time | None |

## Each change alone

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Gateways on the HTTP threads | Full rate, single runs | Write 7.1 / 21, read 2.4 / 8.8 | 5.1 / 15.8, 1.5 / 8.1, and without the next change |
| Other threads keep off the pinned cores | 3 servers on 12 cores of a shared Xeon machine, 150,000 edges/s | Write 3.7 / 12.6, 13.9, 9.1; read 1.0 / 7.5, 7.9, 5.7 | 2.5 / 9.8, 8.3, 8.3; 0.67 / 5.7, 4.9, 5.5 |
| The same | Full rate | Write 4.4 / 11.5, 10.2, 11.8; read 0.96 / 4.6, 5.0, 5.1 | 4.1 / 10.8, 9.5, 9.7; 0.95 / 5.7, 4.1, 3.6 |
| Gateways read the label indexes | Full rate, where half of the shards are local | Write 4.7 / 12.3, 10.9, 9.7; read 1.16 / 6.2, 5.2, 3.4 | 4.5 / 8.9, 10.1, 12.1; 1.14 / 3.7, 4.3, 4.6: unresolved |
| Loops poll for 2 ms, always | Full rate | Read 1.14 / 3.7, 4.3, 4.6; 14.9 cores | 0.98 / 4.1, 3.8, 5.9; 15.6 cores. The product polls for 0.5 ms, and only when busy. |
| Four entries in flight instead of two | Full rate | Write 4.7 / 9.4, 10.7, 12.4; 123,000 frames/s | 3.9 / 8.4, 9.2, 10.2; 141,000 |

The wait for `statfs` was not measured alone, nor was the spinning with which a change of an index waits for its readers. Parked, that wait had 2% of the samples of long iterations. Four entries [had lost before](latency.md#experiments-for-010), when the loop had no time for their frames.

At saturation, the gateways alone moved the rate from 395,000 to 413,000 edges/s, in a run that lost two cores to the host. The protocol loops stayed the limit: they ran the lookups and the outboxes, and the client had one
stream for each server. With the lookups on the HTTP threads, and with the changes to the edge store and the client from the same hour, a run under the profiler served 696,000. Those shares were not separated.

## Designs

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Which requests leave the protocol loop? | Checks only | Bulk work, listings and operations have server-wide windows and state, and gain nothing from a shorter hop. |
| Does a gateway have its own connections and rounds? | No, it passes messages to the protocol loop | Connections would multiply by the square of the loops, and on small machines the tail follows the number of packets. |
| How does it learn the cluster's state? | A clone of the whole view with every batch, copied by reflection | Replaying each setter, or a record of chosen fields, silently misses the next field that someone adds. |
| Where do lookups run? | On the gateway's thread, under a read lock | A loop for the labels needs another core, and adds two handoffs to every version. Optimistic reads could follow torn addresses. |
| Do peer sockets get a thread? | No | Sends are 30% of the loop's work at the full rate, but a server with 4 cores has none left for a third polling thread. At saturation they are a sixth. It was not built. |

| Tried without a gain | Result at the full rate |
| --- | --- |
| The parallel collector with huge pages | Pauses of up to 20 ms, and a read p99 of 17 |
| No polling | A write p99 of 200, because the loops are then not pinned |
| Threads keep off the loops of all six servers | Write p99 13.8, 8.1, 14.2 against 10.8, 9.5, 9.7 |
| `SCHED_IDLE` for workers and compilers, with that | Write p99 7.4, 10.3, 13.2; read 2.8, 4.1, 3.8. It can also starve a thread that a safepoint waits for. |
| The log's thread polls for 0.4 ms | Write 4.2 / 9.7, 13.0, 12.3 against 4.7 / 9.4, 10.7, 12.4 |
| Rounds for read versions without spacing | Read 1.02 / 3.9, 16, 5.6 against 0.98 / 4.1, 3.8, 5.9 |

These were switches in the scratch build, and are not in the history.

## Result

**The targets are missed.** These are alternating runs at the full rate, with `--preload 4000000 --warmup 16 --duration 14` and no instrumentation. The second column has every change since 0.5.0. No run had a miss or a wrong answer.

| Measure | 0.5.0 | 3b02dfa4 |
| --- | --- | --- |
| Seconds that the vCPUs waited for the host | 144, 27, 0.4 | 57, 0.6, 0.2 |
| Write-then-check p50, ms | 12.1, 6.2, 3.8 | 5.5, 3.8, 3.2 |
| p99 | 33.1, 16.4, 9.9 | 13.5, 9.0, 7.7 |
| p99.9 | 43, 27, 16 | 21, 15, 26 |
| Fresh read p99 | 13.9, 6.4, 3.9 | 5.3, 4.5, 3.6 |
| Server CPU for each payment, µs | 90, 112, 120 | 130, 132, 130 |

Only the last three runs had a quiet host. By those, the write's p99 is 0.8 to 0.9 times that of 0.5.0, and the read's is equal, so the loss from the local log is undone.
Saturation on 20 cores was 1.5 times that of 0.5.0 in one run, on a graph a tenth the size, and not alternating with it.

## What remains

Before the last two changes, each request above the 98th percentile was matched with the longest stall that overlapped it.

| Stall | Slow writes | Slow reads |
| --- | --- | --- |
| A sync above 1 ms, on the disk that six servers share | 46% | |
| An iteration of a protocol loop above 1 ms | 33% | 77% |
| A late wake-up of the log or the stitcher | 9% | |
| None | 10% | 22% |

The long iterations take 1.4% of each loop's time. **A third of that falls into ZGC's concurrent cycles, which cover 3% of the time,** although its pauses are negligible. A timeline had stalls of 1 to 5 ms just after the starts of marking and of relocation, and during relocation. The guess is that each thread then patches the barriers of every compiled method that it enters, and moves objects. Only less allocation, or a larger heap, makes the cycles rarer than one in 4 s. A sixth of their samples are in `send`.

| Stage at saturation, in µs for each payment | Measured | Floor (estimated) |
| --- | --- | --- |
| Protocol loops: frames 1.7, deltas 0.9, logs and outboxes 1.3, handoffs 0.6, polling and other 3.1 | 7.6 | 1.5 |
| HTTP threads, with gateways, lookups and polling | 16 | 1.5 |
| Edge store's workers | 12 | 2 |
| Log, stitcher, compiler and collector | 6 | 0.5 |

No thread was saturated in that run: the protocol loops worked 69% of the time, and the servers used 13 of 20 cores. The closed loop was limited by its latency of 9 ms, of which the two commits took 4.
