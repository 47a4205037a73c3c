# A load generator for 160,000 requests a second

## Problem

300,000 edges/s in payments of 2.5 edges, plus 40,000 reads/s, are 160,000 HTTP requests a second. The goal for a read's
p99 is 1 ms, so the generator's own error has to be a fraction of that, and visible.

## Why it does not use the Java client

The client is used for discovery, exports, `verify` and the listing of the giant. It is not used for the timed requests,
because of what it is designed to do; its speed was not compared:

- It retries and hedges, which would hide misses, and the oracle needs a snapshot for each attempt.
- Its timers have a resolution of a millisecond, and each call crosses to an I/O thread. In `StageRun` one event loop
  schedules, sends, receives and checks a request.
- It opens connections on demand, which would put handshakes in the tail.

## Measurements

The server was a stub in C with four threads and one in-memory union-find, on loopback. The machine is a 32-vCPU AMD EPYC
VM that other work kept at a load average of 16 to 40, so each row is one noisy run. The offered load is 300,000 edges/s
with reads, unless stated.

| Configuration | Served edges/s | Send delay p50 / p99 in ms | Cores |
| --- | --- | --- | --- |
| 4 loops, ZGC with its default, growing heap | 110,349; 56,051 with a profiler | Seconds | 4.0 |
| 4 loops, a fixed heap of 1 GB touched at the start | 181,059 | Seconds | 3.0, on a saturated machine |
| 6 loops, 2 GB | 300,148 | 0.055 / 3.4 | 4.9 |
| The same with a timerfd | 300,307 | 0.052 / 26 | 5.4 |
| The same at a raised scheduling priority | 300,399 | 0.048 / 0.32 | 5.2 |
| The same with one concurrent GC thread | 300,009 | 0.050 / 2.0 | 5.2 |
| 50,000 edges/s, Netty's default wait | 49,970 | 0.120 / 1.3 | 2.3 |
| 50,000 edges/s, timerfd | 49,691 | 0.084 / 1.4 | 2.1 |

- The first guess was that four loops would do. A request costs about 30 microseconds of CPU here. In a profile 57% of it
  was in the kernel, where a loopback send also runs the receiver's TCP path and wakes its thread; 37% was Java code, with
  no method above 3%. Replacing Netty's HTTP decoder or Jackson could therefore gain little, and was not tried.
- With the default heap, ZGC let 2.7 GB be allocated before its first collection, all of it in pages touched for the first
  time. The launcher now fixes the heap and touches it at the start. Safepoints then took 0.1 to 0.4 ms.
- The timerfd cut the median delay by 36 microseconds at a low rate, close to the kernel's default timer slack of 50. At the
  full rate the loops rarely sleep, and it changes nothing.
- One GC thread was no better, and was dropped.
- The p99 follows the competition for cores. It has not been measured on an idle machine.

## Choices

- **A backlog without a queue.** An arrival process is only its next due time. When no connection is idle that time falls
  behind, and requests that are overdue by the timeout are counted as misses without being built. A write claims its
  payments only when it is sent, so overload leaves no hole in the stream.
- **A miss is a sample** with the latency of the timeout. Leaving misses out would let a server improve its p99 by refusing.
  That hid how long the other requests waited in a failover, so the slowest success is reported beside it.
- **Gaps are bit sets** with one bit for each millisecond. The longest gaps of threads or processes cannot be combined, but
  their bit sets can.
