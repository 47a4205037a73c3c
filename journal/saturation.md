# Saturation: where a payment's time goes, and what stands in the way

This entry continues [the CPU time of a payment](payment-cpu.md), [the event loops](event-loops.md) and [the cost of the edge store](edge-store-cost.md).

## Method

| Name | Machine |
| --- | --- |
| Quiet | 32 AMD EPYC vCPUs and one disk, without other load. Its host has other tenants, and the tables give the seconds that the vCPUs waited for it. A log write with `fdatasync` takes about 0.4 ms. |
| Shared | The same type, at a load average of 30 to 85 from other work. The servers had 8 cores to themselves, but not their caches or the disk. Only shares of samples and large differences count. |

| Load | Options of `bin/benchmark`, all with `--connections 8192`, 50% repeats and 12% merging edges |
| --- | --- |
| Saturation | `--servers 3 --server-cpus 0-7` (or `0-19`) `--client-cpus 20-31 --preload 20000000 --saturate --concurrency 3072 --warmup 12`, for 10 or 15 s |
| Full rate | `--server-cpus 8-31 --client-cpus 0-7 --preload 2000000 --rate 300000 --warmup 15 --duration 12` |

Profiles are CPU samples of async-profiler on all servers, over 5 to 8 s. A payment has 2.5 edges and a third of a read. No run had a wrong answer or a miss.

## Result against 0.5.0

Each cell has three runs on the quiet machine, in turn with 0.5.0 (6f673c74). *Before* is 3b02dfa4, and *after* has every change below but the last. **The two benchmarks ran on different hosts, so compare only the ratios.**
The vCPUs waited 29, 15 and 16 s in the runs after, and 63, 21 and 13 s in those of 0.5.0 beside them.

| Measure | Before; 0.5.0 | After; 0.5.0 | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| Saturation on 8 cores, thousand edges/s | 391, 460, 569; 275, 385, 382 | 439, 517, 492; 366, 329, 344 | 1.20, then 1.43 | 2: **missed** |
| Its server CPU for each payment, µs | | 39, 33, 35; 45, 53, 48 | 0.73 | Floor of 5 |
| Saturation on 20 cores | 705, 590, 879; 343, 428, 458 | Not run in turn; see below | 1.65 | 4: **missed** |
| Write-then-check p99 at the full rate, ms | 11.5, 7.6, 7.6; 19.2, 10.3, 9.1 | 19.5, 12.2, 12.8; 37.8, 14.1, 29.2 | 0.74, then 0.44 | 0.5: **not shown**, since one pair has 0.87 |
| Fresh read p99 | 4.8, 3.1, 3.3; 7.8, 3.9, 3.4 | 6.5, 4.9, 4.6; 13.0, 5.6, 7.8 | 0.85, then 0.63 | 0.5: **missed** |
| `bin/compare-peers --quick --server-cpus 0-7 --client-cpus 8-23`, thousand edges/s | | 397, 388, below 253; PostgreSQL 115 and Redis 110, one run each | 3.4 | 6: **missed** |
| The client's CPU for each call, µs | [2.8 to 3.0; 8.7 to 9.4](payment-cpu.md#against-050) | Unchanged | 0.33 | 8 for a payment: met against a stub |
| `import --bulk` of 10 million rows, s | 17.3, 17.6, 18.3 | 13.2, 11.5, 21.3; 24.6 in one run | 0.54 | 10 s: **missed** |
| `export` directly after it, s | | 6.5, 6.0, 12.9; 7.2 | 0.90 | |
| The command `component`, s | | 0.8, 0.8, 1.5; 0.8 | 1 | |

The comparison with other stores and the last three rows are of 246c6fe6 on a third host, and the import shares 20 cores with its three servers. The vCPUs waited 2.4, 0.4 and 212 s in its three runs, and the third comparison was stopped before a step had passed.
That comparison is limited by its query p99 of 10 ms: at about 500,000 edges/s the servers keep up on 7.3 to 7.5 cores, with a query p99 of 24 to 66 ms. 0.5.0 had a ratio of 3.3 to 4.0 on another host, so no gain is shown, and whether batches on the HTTP threads help or hurt there is open.

The host disturbed the first pair and the second run before. Their one calm pair has 1.49 on 8 cores, so the gain of this entry's changes at saturation is within the noise of the hosts.

## What the profiles showed

| Finding | Evidence |
| --- | --- |
| Two streams shared one HTTP thread. | In two of three profiles, one thread of each server had 96% of the HTTP samples, and the other was idle. The listener assigns threads in turn, also to the HTTP/1.1 connections that arrive between two streams. |
| Full merges were most of the merging. | A store was rewritten for each eighth of redundancy, which repeated sources alone cause. Flushes and merges had 15% of the samples, and 28% with long keys. |
| Each collection stalls every loop. | After each phase of ZGC, a compiled method passes an entry barrier once, and `nmethod_stub_entry_barrier` had 1% of the samples, or over 2% with long keys. We take the cause to be the serializing instruction after the patch: `cpuid` takes 4.9 µs in this virtual machine, so a thousand methods stall a loop for 5 ms. With long keys a cycle began every 0.7 s. |
| Prefetched fingerprints missed again. | The lookup after the prefetch had 1.5% of the samples, or 160 ns for each entry. A shipment has up to 20,000 entries, each on another page. |
| A bulk load waited for round trips and for a useless search. | A shard committed 128 KiB at a time, and an origin had one call of reverse entries for each destination. The search for repeats had 17% of the samples, also for reverse entries, which are distinct. |

## Each change alone

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| Keys are classified and packed eight bytes at a time (285535b5) | Thread CPU for each entry in a flush; a merge of 8 runs. Shared, side by side, best of 6. | 278; 265 ns | 241; 248 |
| | The same with keys of 256 bytes | 846; 726 | 684; 533 |
| Full merges are deferred (0f23e4f4), with the row above | Share of flushes and merges with long keys, without the compiler's samples. Shared. | 29% | 20% |
| Streams are balanced, and a call starts at once (e7c46e42) | Samples of a server's HTTP threads | 197 and 5,224 | 4,345, 4,358 and 4,307, of three threads |
| Those three together | Saturation on 20 cores with 8 million edges preloaded, quiet. The runs with them were under the profiler. | 620, 714, 735 | 740, 711, 766 |
| The same, with a resident heap of 3.4 GiB instead of 2 and compact headers (0daac592 has 3 GiB) | Full rate, quiet: write p99 | 11.5, 9.8, 13.4 | **125**, 9.3, 9.9 |
| | Read p99 | 5.9, 4.9, 5.5 | **89**, 4.0, 3.8 |
| Compact headers, with the option for huge pages | HTTP threads, µs for each payment, on servers of one cluster. Shared. | 16.3 | 15.6 |
| Bulk load: entries of up to 1 MiB without checks, up to 10 calls for each destination, no search for repeats, sorting beside the flush (8d1badea) | `import --bulk` of 10 million rows; its part after the upload. Shared, single runs, under the profiler. | 24.5; 8.8 s | 17.9; 5.9 |
| A view is copied by one method handle | One copy, in a loop | 431 ns | 15 |

The p99 of 125 ms was in the first run with the larger heap on a new machine. The likely cause is the host's first touch of that memory. It did not recur in five runs, three of which followed a pass over 64 GiB.
The heap costs 1 GiB more resident memory on each server with 4 cores. Deferring merges lets a store exceed its size at rest by 40% instead of 12%, while the disk has four times its size to spare.

Two changes were not measured alone: prefetching fingerprints in groups of 32 (d5a89af2), and running batches of up to 1,000 items on the HTTP threads (3b04b618).

| Tried or considered | Why not |
| --- | --- |
| The parallel collector with huge pages and compact headers | 14.5 µs on the HTTP threads against 16.3, so no collector is worth more than a tenth, and this one pauses for 20 ms. |
| Default inlining, or that collector, for merges | 193 and 184 ns for each entry, against 167 |
| Slowing a running full merge instead of deferring its start | It would hold the server's permit and its input runs for minutes, so a store that needs the space would wait, and reads would meet twice the runs. Not built. |
| Choosing the thread when a connection is accepted | The protocol is unknown then. Any weight for streams is filled up by idle HTTP/1.1 connections. Not built. |

## The distance to the roofline

These are three profiles of saturation on 20 cores of the quiet machine, at about 740,000 edges/s and 57 µs for each payment, before the change to the fingerprints. The floors are the estimates of the earlier entries.

| Stage | µs | Floor | What stands in the way |
| --- | --- | --- | --- |
| Polling by idle loops, about | 12 | 0 | It uses only spare cores. |
| Stream: read, parse, encode, write | 4.8 | 0.7 | Objects and indirect calls for each request |
| Gateway | 5.5 | 0.5 | A state machine for each request, which leaves the cache in each of its two waits |
| Lookups | 3.1 | 0.3 | About five dependent misses for a key, in batches too small to hide them |
| Protocol loop | 8.2 | 1.5 | Sends 1.4, applying logs 1.4, applying deltas 1.3, receiving 1.3 |
| Edge store: repeats 3.6, sorting 1.7, flushes and merges 6.1 | 11.4 | 2 | Each of three replicas sorts and encodes both entries of an edge, at 0.1 to 0.2 µs for each pass. |
| Log, stitcher, checkpoints, compiler, collector | 6 | 0.5 | |
| Other | 6 | | |

**On 8 cores the machines are busy:** the servers use 6.9 cores at 35 µs, which is seven times the floor. No function has 3% of the samples outside the kernel's scheduler. Twice 0.5.0's rate needs 25 µs.
The two redesigns that could give that are not built: one set of columns for all payments of a frame (an estimated 5 µs), and sorting and encoding an edge once for its three replicas (an estimated 5 µs, for files that the followers receive).

**On 20 cores they wait.** The protocol loops work three quarters of the time, and the HTTP threads about 60%. The load has 3,072 calls in flight, and a write takes 8 ms while a read takes 2, so the commits limit the rate.
Four times 0.5.0's rate would need writes of under 4 ms at 1.7 million edges/s. They take 4 ms at a sixth of that rate, with two syncs on a disk that all servers share.

**At the full rate the tail is the disk and the collector,** as [measured before](event-loops.md#what-remains). The larger heap makes the cycles rarer, and does not shorten their stalls.

**Over HTTP/1.1** the system calls of each request have 22% of all samples, and the HTTP threads 56%. One request at a time on a connection leaves nothing to batch.

## Other loads and commands

These are single runs on the shared machine, with 8 cores for three servers. Both versions had the new load generator, on loaded cores. The servers used only 4 to 7 cores, so the CPU times say more than the rates. The earlier collapse of `chains` did not recur, and remains unexplained.

| Load | 0.5.0: edges/s, µs | After | Ratio |
| --- | --- | --- | --- |
| `long-keys`, 2 million edges preloaded | 142,000, 105 | 103,000, 134 | **0.73**, from 0.65 |
| The same again | 131,000, 109 | 126,000, 124 | **0.96** |
| `chains`, 4 million preloaded like the others | 137,000, 74 | 126,000, 91 | **0.92**, from 0.99 |
| `default` over HTTP | 157,000, 95 | 214,000, 82 | 1.37, from 0.93 |
| `hot-key` | 233,000, 52 | 293,000, 47 | 1.25, from 1.39 |
| `checkout` | 310,000, 39 | 319,000, 33 | 1.03, from 1.21 |

**Long keys are still slower than in 0.5.0.** In the first run the servers used 5.5 of 8 cores, so they waited, probably for the disk. An edge is logged where it arrives, also if it is a repeat, and a new one twice more for its two entries.
By that count a payment puts 7.8 KB into the logs of three replicas, or 320 MB/s in this run, against 2 KB in 0.5.0. The edges of a payment share their source, so a record that refers to the previous source would save a quarter of it. That changes the formats of logs and shipments, and is not built.

| Command, on the same 8 cores as the servers | 0.5.0 | After |
| --- | --- | --- |
| `import --bulk` of 10 million rows, half of them repeats | 27.1 s | 18.6 |
| `export` directly after it | 6.9 | **10.2** |
| `--version`, three runs | 0.61, 0.44, 0.51 | 0.68, 0.72, 0.74 |
| `component` | 0.71, 0.89, 1.13 | 1.02, 0.86, 0.89 |

The export passes the reverse entries, and now also the repeats that the load has left to later merges. Those two shares were not separated, and with spare cores the export was no slower.

## One file's bulk import

One thread applied the rules of each row, extended the digest and filled the batches. It had 1,041 samples against the reading thread's 379, many of them cache misses on rows that other cores had created.
The last two steps now run on a thread of their own (`BatchPipeline`), which leaves 587, 371 and 367 samples on three threads. These are four runs each, in turn, on 20 cores of the quiet machine, with `generate --edges 10000000`:

| Seconds | Before (e3b8fabfd) | After |
| --- | --- | --- |
| `import --bulk` | 15.5, 13.3, 13.6, 13.1 | 11.7, 14.0, 11.5, 12.5 |
| Its upload | 8.7, 7.5, 7.6, 6.9 | 6.6, 6.9, 6.1, 6.6 |
| Time that the vCPUs waited for the host | 2, 1, 17, 1 | 1, 18, 0, 3 |

**The target of 10 s is still missed.** The command takes 1.5 to 1.9 s to start the upload, the labeling 2.3 to 3.1 s, and the rest 1.2 to 1.8 s. So 5 s is out of reach for any change to the upload alone.

The export took 5.7 to 8.7 s in those eight runs, and `curl` read the same stream afterwards in 3.7 to 5.4 s. The command parses each line into a map and writes it again, on 10 to 13 s of CPU time.
On the shared machine's 8 cores, an export directly after the load took 8.6 s under the profiler, and the next 6.3 s. During the first, the servers' merges of the load's runs had 1,289 samples, and the scans of edges only 305.
So the export mostly competes with those merges, and passing the reverse entries costs little. Copying the lines unparsed could save about 2 s, but needs a new call in the client that still verifies the counts. It is not built.

## The last round

[Performance](../docs/performance.md) has the release's figures, which replace those above. Every target for rates and p99s remains missed. All runs below are on the quiet machine, except for the profiles of allocations.

### Collections

At the full rate, a second in which no server collected typically had p99s of 6 ms for writes and 2 for reads, and the slowest seconds mostly had a collection. A quarter of the cycles were *proactive* ones, which ZGC starts with most of the heap free.
These are three alternating runs of 24 s each. The host withheld 3 s in the first row's first run, 13 s in the second row's, and under 1 s in all others.

| Options | Cycles of six servers | Write p99, ms | Read p99 |
| --- | --- | --- | --- |
| Proactive cycles | 18, 24, 24 | 11.2, 9.4, 7.8 | 5.3, 4.2, 3.2 |
| **None, and a major cycle every 120 s** (7aef466f) | 17, 18, 18 | 11.2, 7.5, 7.9 | 4.9, 2.7, 3.0 |
| That, with the JVM's default inlining | 17, 18, 17 | 7.6, 7.2, 7.3 | 2.9, 2.7, 2.7 |

The number of cycles is certain, and the gain in the p99s is within the variation of runs. The periodic cycle releases native memory, which only a major cycle does. Default inlining was not adopted: it gains about 5%
in the calm runs, and [doubles the compiler's work](jit-warm-up.md#less-work-for-the-compiler) after a start.

### Allocations

A payment allocated 11.8 KB on three servers. The shares are from single profiles, before on three servers and after on six, so they are approximate.

| Change | Share of allocated bytes before | After |
| --- | --- | --- |
| A leader encodes its entries in one reused buffer (a423b9ae) | 5.3% | 2.1% |
| The filter of repeats writes straight to such a buffer (the same commit) | 4.8% | 1.0% |
| A shipment is allocated at its exact size (the same commit) | 3.1% | 1.8% |
| Short shard sets are shared, and two buffers are sized from their content (767db99d) | 5.1% | About 2.4% |

One pair of runs with all of these had a write p99 of 10.1 ms without and 8.0 with, which does not establish a gain. Two changes were not measured alone. A follower keeps 16 MiB of its outbox unrouted (32d0b21a), because routing on
followers had 1.9% of the samples with long keys. `--version` builds no subcommand (631773ef), and takes 0.41 to 0.60 s against 0.65 to 0.74 in 0.5.0. Other commands also start faster than in 0.5.0, so their regression on the shared machine did not recur.

| Tried or considered | Result |
| --- | --- |
| Columns for all payments of a frame | Not built. The HTTP threads allocate 46% of the bytes, and none of their sites has more than 2.2%. So it needs new admission, timeouts and failures for every layer at once. |
| Log entries as ranges of their frame | Not built. It would save 6% of the bytes, but an entry would retain a frame that the log's limits do not count. |
| Records that refer to the previous source | Not built. With long keys, logging and replication have about 12% of the samples, so a quarter fewer bytes would gain 3%. A batch could also expand many times when it is routed, and the limits of shipments rest on its encoded size. |
| Nice 5 for the background workers and the compiler, switched every 4 s in running servers | Three servers on 8 cores, with 500,000 edges/s in batches of 100: read p99 11.4, 13.9, 16.4 ms against 15.6, 18.7, 23.0. At the full rate it was no better: 6.2, 5.2, 5.5 against 2.5, 2.6, 5.0. |
| The same, also for the foreground workers | 11.9, 10.4, 14.9, and at the full rate 3.0, 1.8, 2.1 |
| `SCHED_IDLE` for those and the collector | 9.5, 15.3, 12.7, and at the full rate 3.6, 2.3, 3.2 |

The priorities were set from outside, and are not in the history. The second variant is the most promising next step for the p99s and for `bin/compare-peers`. It was not adopted, because its effects on
fresh searches, on merges at saturation and on a cold start were not measured.

### Long keys and chains

Under the profiler, single runs had 1.14 times 0.5.0's rate with long keys and 1.35 with `chains`. Three later pairs without it had 0.97, 0.91 and 0.76, and 1.16, 0.98 and 0.82, where the host disturbed the last pair.
So `chains` is level with 0.5.0, and **long keys remain slower.** The guess that they wait for the log was wrong on this machine: the servers used 7.4 of 8 cores. Flushes and merges had 24% of the samples against 9% in 0.5.0, and writing checkpoints' state files 3%.
