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
  no method above 3%. Replacing Netty's HTTP decoder or Jackson seemed to promise little. The decoder was replaced later.
- With the default heap, ZGC let 2.7 GB be allocated before its first collection, all of it in pages touched for the first
  time. The launcher now fixes the heap and touches it at the start. Safepoints then took 0.1 to 0.4 ms.
- The timerfd cut the median delay by 36 microseconds at a low rate, close to the kernel's default timer slack of 50. At the
  full rate the loops rarely sleep, and it changes nothing.
- One GC thread was no better, and was dropped.
- The p99 follows the competition for cores. It has not been measured on an idle machine.

## Reducing the generator's own error

The goal was a send delay and a receive delay below 0.2 ms at p99 and 1 ms at p99.9, on eight cores. The server was a stub in
C with a correct union-find and four pinned threads, which answers reads at once and writes after 4 ms. Seven loops had
cores 0 to 7 of the same kind of VM, and other work saturated 18 other cores. Each run measured 6 or 7 s after 8 s of warm-up.
A bare spinning thread on those cores saw gaps of up to 0.7 ms. Times are p99 / p99.9 in ms, and a range covers all runs.

| Configuration, single payments | Runs | Read, end to end | Send delay | Receive delay |
| --- | --- | --- | --- | --- |
| Final code, not pinned, sleeping | 1 | 0.64 / 5.6 | 0.16 / 2.3 | |
| Pinned, sleeping, Netty's decoder (aacdfd1) | 1 | 0.45 / 1.8 | 0.13 / 0.54 | |
| Pinned, polling, Netty's decoder (e28010d) | 1 | 0.42 / 1.9 | 0.12 / 0.43 | 0.52 / 2.8 |
| Pinned, polling, own response parser | 9 | 0.16 to 0.31 / 0.49 to 1.3 | 0.07 to 0.10 / 0.16 to 0.30 | 0.12 to 0.30 / 0.61 to 1.4 |
| The same without the trap limits | 4 | 0.20 to 0.39 / 0.52 to 10 | 0.08 to 0.11 / 0.18 to 5.6 | 0.16 to 0.37 / 0.54 to 10 |

All rows but the last had the trap limits described below. The send delay meets the goal; the receive delay, which is an
upper bound, meets it in three runs of nine. Runs in which the process got fewer than seven cores are left out: one from
the fourth row and two from the fifth, with a read p99 of 18 to 40 ms. In the one of them that recorded it, the loops waited
745 ms for their cores, against 11 to 20 ms otherwise.

| Change | Gain by itself |
| --- | --- |
| Pinning | Send delay p99.9 from 2.3 to about 0.5 ms. The loops take the first cores, because the last one handles all disk interrupts; a loop there fell 3.9 s behind. |
| Polling | Read p50 from 0.13 to 0.05 ms, and no clear change in the tail. Timer and sleep calls had been 8% of the profile. It also makes the receive delay measurable. |
| A response parser without allocation | The third row against the fourth. User time for a request in a closed loop fell from 7.7 and 9.1 to 6.1 and 8.0 µs; the kernel takes another 10 to 11. |
| The checker's recent answers in a primitive array | None measurable with ZGC (6.5 and 9.9 µs). It was made for the serial collector below. |
| Scanning for timeouts only when one can be due | Not measured alone. |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | No deoptimization after the first seconds, against dozens during the step of an overloaded run. No gain at p99; the worst p99.9 was 1.4 against 10 ms, which is weak evidence. The message of beb16c6 overstates it: that compared a quiet run with one that had lost its cores. |
| Building a batch 16 payments at a time | Batches of 1,000, one run each: send delay p99 from 0.62 to 0.23 ms and read p99 from 0.71 to 0.47 ms, but p99.9 from 0.84 to 1.1 and from 1.3 to 1.6 ms. |

What did not help:

- **The serial collector with huge pages.** Pauses were 2 to 3 ms every 2.5 s when survivors were promoted at once, and 30 to 60
  ms otherwise. ZGC's three safepoints in each cycle take 0.2 to 0.3 ms each.
- **A heap of 8 GB.** Its one run was worse.
- **Letting Netty use `Unsafe`** (beb16c6, since removed): a receive delay p99 of 0.23 and 0.26 ms with it, 0.14 and 0.21 ms without.

The ledger's shared counters did not appear in the profile, and Jackson was 4% of it, so both stay. Allocation is spread
over many sites, none above 7%.

## A right answer reported as wrong

One run against real servers, in which a loop lagged by seconds, reported 1 wrong answer in 2.4 million. Its message was lost,
so the cause is inferred, and not established. It did not recur in 31 million answers.

The oracle had a race that produces such a report. To check `connected=true` it computed two upper bounds, each from its own
reading of the sent position. If another thread sent the edge that joins the component's two halves in between, the roots
differed. The check of a listed member had the same defect. With a sleep of 200 µs in each upper bound, a correct stub got 2 false
reports in 432,000 answers; after the fix, none in 434,000. All upper bounds for one answer now come from one `SentWrites`,
which also makes the check of a listing stricter. `OracleTest` has the regression test. Lower bounds can differ between two
readings too, but that can only make the check of `connected=false` more lenient. `--compact` prints the first wrong answer.

## The client of the peer comparison

That client has a thread for each connection, which sleeps twice for each request. Against a stub that answers after 2 ms, on
11 cores, its query p99 was 3.2 to 3.5 ms at 600,000 edges/s, 4.2 to 4.4 ms at 800,000, and 10 and 69 ms at 1,000,000 (two runs, with
128 and 192 write connections, and 512 and 1,024 query connections). It needs 10 to 14 cores for a million edges a second.

## Choices

- **A backlog without a queue.** An arrival process is only its next due time. When no connection is idle that time falls
  behind, and requests that are overdue by the timeout are counted as misses without being built. A write claims its
  payments only when it is sent, so overload leaves no hole in the stream.
- **A miss is a sample** with the latency of the timeout. Leaving misses out would let a server improve its p99 by refusing.
  That hid how long the other requests waited in a failover, so the slowest success is reported beside it.
- **Gaps are bit sets** with one bit for each millisecond. The longest gaps of threads or processes cannot be combined, but
  their bit sets can.
