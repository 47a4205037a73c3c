# Server threads and CPU time on one machine

## Problem

Through the client, six servers took 15.7 to 16.3 cores for 120,000 payments and 40,000 queries a second. Release 0.3.0 took
14.4 over HTTP, and the target was 0.75 times that. An async-profiler run at a third of the rate, on a busy host, had 90,000 samples:

| Threads | Samples | Largest parts |
| --- | --- | --- |
| Protocol | 39,200 | Sending frames 8,600; polling 6,700; handling messages 5,500; waking workers 2,200 |
| HTTP | 22,800 | Polling and sleeping 11,100; responses 3,800; requests 3,100 |
| Foreground workers | 11,200 | The reads of the repeat search 3,400; most of the rest is sleeping and waking |
| Log | 9,200 | The write and `fdatasync` |

## Method

The command is [below](#figures-at-bbf1d38). The virtual machine ran nothing else, but its host did.
"Withheld" is the CPU time that the host kept from the machine in a run of about 42 s. Latencies are p50 / p99 in ms. No answer was
wrong in any run.

## Each change alone

Through the client at 2d96a5a, with scratch switches. Each is one run with two steps of 4 s, so only the cores are well resolved.

| Variant | Cores | Write | Read | Withheld, s |
| --- | --- | --- | --- | --- |
| Unchanged | 16.3, 16.2 | 4.1 / 8.7, 4.0 / 10.4 | 1.14 / 3.7, 1.12 / 5.1 | 0.3 |
| A worker keeps its thread, and has a short time slice | 15.3, 15.3 | 4.1 / 9.9, 4.2 / 10.4 | 1.11 / 4.7, 1.09 / 5.0 | 0.4 |
| That, and no HTTP thread | 10.0, 9.9 | 4.2 / 9.1, 4.4 / 10.2 | 1.35 / 4.4, 1.48 / 5.1 | 0.1 |
| No repeat search | 13.9, 14.0 | 4.3 / 9.3, 3.8 / 9.8 | 0.98 / 3.5, 0.76 / 3.8 | 1.0 |
| No polling | 13.6, 13.6 | 4.2 / 8.5, 4.1 / 9.5 | 1.31 / 4.2, 1.28 / 4.5 | 0.2 |
| No `CorePinning` | 16.0, 16.0 | 4.3 / 10.7, 3.9 / 27 | 1.17 / 5.0, 1.11 / 9.1 | 0.3 |
| Unchanged, busy host | 15.5, 15.4 | 5.6 / 14, 5.9 / 17 | 1.49 / 6.7, 1.61 / 8.2 | 21 |
| No polling on the HTTP thread, busy host | 12.6, 12.9 | 6.4 / 19, 6.5 / 18 | 1.97 / 8.0, 1.97 / 9.2 | 25 |

- **A worker keeps its thread** (4e7cbae) unless another worker waits. The short slice was left out, because those threads also sort.
- **Pinning** stays: the only step with a long stall was one without it. One step is weak evidence.
- **Polling** stays: it buys 0.17 ms of a read's median for 2.6 cores.
- **The repeat search** costs 2.3 cores with this shape (1.5 after 4e7cbae), and shortens no write here. The guess that skipping
  it for payments with a new edge would help was wrong: 9.7 cores against 10.0. Not built: reading cached blocks on the loop with
  `RWF_NOWAIT`, which by the profile would cost the loop little more than waking the worker does.

## gRPC on the protocol loop

bbf1d38 moves a gRPC connection to the protocol loop if the server has one HTTP thread. HTTP/1.1 keeps that thread. Three rounds
at that commit, each in this order:

| Variant | Cores | Write | Read | Withheld, s |
| --- | --- | --- | --- | --- |
| 8ea73b0, HTTP | 14.5, 13.7, 13.3 | 4.8 / 20, 5.2 / 91, 13 / 39 | 0.9 / 6.3, 1.0 / 26, 2.0 / 20 | 21, 22, 48 |
| Client, on the HTTP thread | 14.2, 15.1, 15.3 | 6.4 / 71, 5.4 / 15, 4.9 / 13 | 1.8 / 15, 1.5 / 6.8, 1.3 / 5.8 | 37, 50, 16 |
| Client, on the protocol loop | 9.7, 10.0, 9.8 | 9.6 / 260, 7.4 / 35, 6.9 / 35 | 3.3 / 31, 2.6 / 16, 2.4 / 14 | 33, 20, 16 |
| HTTP | 15.7, 15.1, 15.2 | 6.3 / 36, 6.2 / 45, 6.4 / 54 | 1.7 / 17, 1.6 / 22, 1.8 / 25 | 38, 21, 47 |

It saves a third of the CPU time. The guess, from the quiet host, was that it costs only 0.3 ms of a read. But the loop has no slack
left, so on a busy host writes took 2 to 3 ms longer at p50 and over twice as long at p99, in every round.
So it was reverted, and the CPU target is missed. `-Dstitchgraph.httpThreads=0` gives the same saving to a cluster that uses only the client.

## HTTP against 0.3.0

On a quiet host, builds shortly before bbf1d38 had a p99 of 8 to 12 ms for writes and 3 to 6 ms for reads, and 0.3.0 had 7 to 9 and
3 to 4 ms.

At e7b491d, in neighboring runs on a quiet host: writes 3.65 / 8.2 against 3.36 / 7.2 and 4.01 / 9.3, reads 0.80 / 3.2 against
0.57 / 2.6 and 0.77 / 3.9, and 15.9 cores against 14.4. The extra CPU time is about that of the repeat search. On the busy host, reads
had a higher median than 0.3.0 in two rounds of three.

Each shape ran once, with 22 to 47 s withheld. In `late-rings`, `hot-key` and `chains` most of the write's p99 passed before the
generator sent the request (563, 436 and 669 ms), so these runs do not separate the servers from the host. `MAX_DIGESTED_BYTES`, the
client's hedging, heartbeats and probes were not varied.

## `chains` and `hot-key` against 0.3.0

Those single runs had write p99s of 706 ms in `chains`, 473 ms in `hot-key` and 608 ms in `late-rings`. To separate the host from
the code, 8ea73b0 and 1a768c8 ran in turn on a quieter host, under the generator of 1a768c8. The command is in
[the last section](#figures-at-bbf1d38). Each run has both shapes and takes 80 to 90 s, and "withheld" covers all of it.
Latencies are p50 / p99 / p99.9 in ms. No request missed, and no answer was wrong.

| Shape | Run | Commit | Write | Read | Send delay, p99 | Cores | Withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `chains` | 1 | 8ea73b0 | 17.1 / 51.1 / 68.5 | 3.92 / 16.4 / 27.0 | 14.1 | 15.1 | 3.42 |
| | 2 | 1a768c8 | 27.7 / 137 / 149 | 6.48 / 22.6 / 29.8 | 100 | 15.3 | 5.70 |
| | 3 | 8ea73b0 | 19.1 / 44.6 / 58.6 | 4.38 / 15.8 / 25.2 | 4.21 | 14.7 | 2.58 |
| | 4 | 1a768c8 | 11.1 / 43.4 / 53.8 | 2.77 / 17.0 / 24.8 | 3.43 | 15.1 | 0.43 |
| | 5 | 8ea73b0 | 12.6 / 33.6 / 43.5 | 3.00 / 10.4 / 16.2 | 0.12 | 14.8 | 0.44 |
| | 6 | 1a768c8 | 18.0 / 74.8 / 86.2 | 4.50 / 20.0 / 29.8 | 37.8 | 15.2 | 0.52 |
| `hot-key` | 1 | 8ea73b0 | 4.01 / 8.59 / 13.3 | 0.73 / 2.97 / 7.04 | 0.11 | 14.8 | 3.42 |
| | 2 | 1a768c8 | 6.91 / 23.4 / 34.2 | 1.56 / 12.0 / 21.6 | 0.13 | 17.7 | 5.70 |
| | 3 | 8ea73b0 | 4.02 / 7.94 / 12.3 | 0.66 / 2.44 / 5.34 | 0.10 | 14.5 | 2.58 |
| | 4 | 1a768c8 | 5.38 / 14.4 / 20.0 | 1.08 / 6.81 / 10.2 | 0.11 | 17.4 | 0.43 |
| | 5 | 8ea73b0 | 3.78 / 7.41 / 10.6 | 0.57 / 2.02 / 5.00 | 0.11 | 14.6 | 0.44 |
| | 6 | 1a768c8 | 5.13 / 14.9 / 31.3 | 1.17 / 8.41 / 17.3 | 0.11 | 16.9 | 0.52 |

- **The p99s of 473 and 706 ms did not recur.** The loaded host is the likely cause, but those runs also had an earlier commit
  and, in `hot-key`, a larger preload.
- **`hot-key` has regressed.** By the medians, the write's p99 is 1.9 times that of 0.3.0, the read's p99 3.4 times, and the CPU
  time 1.19 times. No ranges overlap, and the send delay is equal. The cause was not profiled. The repeat search is an untested
  guess: it costs 1.5 to 2.3 cores with the default shape, and here one account is the source of most edges.
- **`chains` has probably regressed in the tail.** The write's median p99 is 75 ms against 45, but the ranges overlap. The read's
  p99 is higher in every run. Send delay includes the wait for one of 8,192 connections, which 160,000 requests a second
  exhaust at a mean latency of 51 ms, so a large send delay does not rule out the servers.
- **`late-rings` was not repeated.**

## Highest rate on 8 cores

One run, with 17 s withheld in 170 s: 1,027,000 edges/s in the closed loop, and 303,000 within the limits. The steps from 329,000 to
536,000 served their load, with a query p99 of 11 to 19 ms against the limit of 10. Above 630,000 the open loop fell behind, at 8 to
10 CPU seconds for a million edges against 5.3 in the closed loop. Without HTTP threads the closed loop reached 932,000. The other
stores were not measured again.

## Roofline

[The floors](latency.md#roofline) are 1.5 ms for a write and 0.16 ms for a read. The quiet medians through the client, 4.1 and 1.1 ms,
are 2.7 and 7 times those. In the profile, handling messages and starting requests is under a tenth of the CPU time. Most of the
rest is polling, the kernel's TCP path and waking threads, so the next gains need fewer frames and handoffs.

## Figures at bbf1d38

[write-path.md](write-path.md#six-servers) has what changed since: the repeat search stops at high rates, and loops poll less.

Latencies are p50 / p99 in ms. No answer was wrong, and no request failed. **Other tenants loaded the host**, which withheld
16 to 50 s of CPU time in each run of about 42 s, except in the "quiet host" rows. That sets the tails, so read them as upper bounds.

| Measure | Write-then-check | Fresh read | Server CPU for each payment | Target for the p99 |
| --- | --- | --- | --- | --- |
| Java client, median of three runs | 5.4 / 15 | 1.5 / 6.8 | 126 µs | 5 and 2: missed |
| HTTP, median of three runs | 6.3 / 45 | 1.7 / 22 | 127 µs | 10 and 2: missed |
| 0.3.0 (8ea73b0) over HTTP, in turn with those | 5.2 / 39 | 1.0 / 20 | 114 µs | |
| HTTP, `checkout` | 5.1 / 17 | 1.4 / 11 | | 10 and 2: missed |
| HTTP, `late-rings` | 31 / 608 | 8.1 / 58 | | The same |
| HTTP, `new-node-bursts`, the worse burst | 13 / 34 | 2.7 / 13 | | The same |
| HTTP, `long-keys`, at a third of the rate | 4.7 / 33 | 0.8 / 9.9 | | The same |
| Quiet host: HTTP, `chains` | 18 / 75 | 4.5 / 20 | 127 µs | The same |
| Quiet host: 0.3.0, `chains` | 17 / 45 | 3.9 / 16 | 123 µs | |
| Quiet host: HTTP, `hot-key` | 4.5 / 11 | 0.94 / 4.9 | 128 µs | The same |
| Quiet host: 0.3.0, `hot-key` | 4.0 / 7.9 | 0.66 / 2.4 | 122 µs | |

The "quiet host" rows are medians of three runs, with 0.4 to 5.7 s withheld in each run of about 83 s. **`hot-key` is slower than
in 0.3.0**. In `chains` the write's p99 was 43 to 137 ms, against 34 to 51 ms in 0.3.0.

- **Command:** `bin/benchmark --server-cpus 8-31 --client-cpus 0-7 --preload 5000000 --rate 300000 --warmup 10 --duration 8
  --connections 8192`, at commit bbf1d38 with gRPC on the HTTP thread, as it is today. For HTTP add `--protocol http --threads 7`. Each shape on the loaded host ran once, with `bin/benchmark-suite`,
  `PRELOAD=5000000` and `DURATION=8`. The graph fits in the caches.
- **"Quiet host" rows:** commits 1a768c8 and 8ea73b0 in turn, with `PRELOAD=3000000 DURATION=8 bin/benchmark-suite chains,hot-key
  --protocol http --threads 7 --server-cpus 8-31 --client-cpus 0-7 --warmup 12 --server-checkout DIR`.
  The HTTP `hot-key` row is of commit 8503942, from a separate set of runs that did not alternate with 0.3.0.
