# The latency of a write with its check

## Roofline

For release 0.2.0, a write has 11 to 13 hops: the table below without its last row, which the
[change digest](change-digest.md) removed. A fresh read has 4 to 6. With both loops polling, a hop takes 0.04 ms, and a sync
takes 0.35 ms with six servers on the disk. The floors are 11 × 0.04 + 2 × 1.5 × 0.35 = 1.5 ms and 4 × 0.04 = 0.16 ms.
The rest of this section is the estimate for 0.1.0.

Six servers on one 32-core virtual machine, with one shared virtual disk. Unit costs are medians from timers inside the
servers at 100,000 edges/s in single payments, except where marked.

| Unit | Cost |
| --- | --- |
| One-way hop between servers | 0.12 ms (a remote lookup took 0.25 ms) |
| Log write and `fdatasync` | 0.13 ms for one writer alone; 0.5 ms with six servers on the disk |
| CPU for one frame, both sides | About 20 µs, estimated from a profile; nearly all in the kernel |
| CPU for one HTTP request | 13 to 38 µs, half in the kernel |
| Dependent cache miss with 4 KiB pages | 290 ns ([label index](label-index.md)); a label lookup has about three |

| Step of a write | Hops | Syncs | Bytes for an edge with 24-byte keys |
| --- | --- | --- | --- |
| Client and back | 2 | | About 75 of JSON |
| Resolve: labels, then summaries for the 12% that merge | 2 to 4 | | 50 out, about 8 back |
| Append, and the shard's Raft round | 3 | 1 | 55, on three replicas |
| Report, the root's Raft round, acknowledgement | 4 | 1 | Up to 50 for each merging edge |
| Check: label, then summary unless it is heavy | 2 to 4 | | |

That is 13 to 17 hops and two syncs. A write reaches a disk in the middle of another sync, so each costs about 1.5 sync
times. The floor of this protocol is therefore about 3.1 ms here, and 2.0 ms with a disk for each server. A fresh read has
4 to 8 hops and no sync: 0.5 to 1 ms. The CPU floor of 160,000 requests/s is 2 to 6 cores for HTTP alone, and as much again
for the client.

Measured inside the servers, the median was 4.5 ms for a write (3.4 to 3.7 ms of it from append to acknowledgement) and
0.7 ms for a read, with a p99 of 8 to 9 ms and 2.6 ms.

## Baseline

The tag `baseline` is d1c01f9, the first commit that did the main job. `bin/benchmark --preload 3000000 --warmup 14 --duration 6`,
12% merging and 50% repeated edges, one run:

| Load | Write-then-check p50 / p99 | Fresh read p50 / p99 | Server cores |
| --- | --- | --- | --- |
| 30,000 edges/s, single payments | 4.6 / 12.6 ms | 0.94 / 4.3 ms | 8.5 |
| 100,000, single payments | 8.4 / 210 ms | 2.2 / 72 ms | 11.2 |
| 300,000, single payments | Not sustained | | 12.0 |
| 300,000, batches of 100 | 7.3 / 51 ms | 1.4 / 60 ms | 10.9 |

The profile of the protocol loop was flat. At moderate load half of it was the kernel's TCP path and wake-ups, for 24,000
frames a second on each server. No function of the product exceeded 5%.

## Experiments for 0.1.0

Settings were switched in running servers every 3 or 4 s, so that neighbors in time share the machine's state. Machines
differed widely: the hypervisor withheld from 0.1% to 40% of the CPU time. Medians repeat within about 5%. Tails often
do not repeat at all, so only one tail result counts. Six servers at 100,000 edges/s unless stated.

| Change, alone | Result | Kept |
| --- | --- | --- |
| The root's leader acknowledges, in the frame that carries the version | Write p50 5.04 to 4.79 and 4.69 ms; in batches at 300,000 edges/s 5.85 and 5.64 to 5.39 and 5.43 ms (a third sample was 7.2). Near the noise. | Yes: one hop and about five frames fewer for each version |
| A busy loop polls for 100 to 200 µs before it blocks | Write p50 4.39 to 3.97 ms, read p50 0.91 to 0.78 ms, 4% more CPU | Yes, from 4 cores a server |
| A time slice of 100 µs for the protocol, HTTP and log threads (3 servers on 8 cores, 300,000 edges/s, batches of 100) | Write p99 69, 50, 68, 62 to 43, 34, 44 ms; read p99 26, 18, 26, 26 to 16, 13, 16 ms. No clear effect with cores to spare. | Yes |
| In addition, nice 19 for compaction, the compiler and the collector | Write p99 36, 30, 38 ms | No: it can starve compaction on a saturated machine, which was not tested |
| Two HTTP threads instead of one (3 servers on 8 cores) | At 600,000 edges/s, read p50 1,486 to 5.4 ms: one thread saturates at about 20,000 requests/s | Yes |
| Pacing appends at 400 µs, or lookups at 200 µs (d61f597, removed in the next commit) | Write p50 4.39 to 4.65 and 4.55 ms, no CPU saved | No |
| Admitting writes in waves of 400 µs; read-version rounds 300 µs apart | Write p50 4.86 ms; read p50 0.91 to 1.01 ms | No |
| Two or eight Raft entries in flight | Write p50 3.97 to 4.19 and 4.15 ms: the extra frames cost what the shorter queue saves | Only for full entries at the root |
| Two shards instead of six, as if three shards shared a leader | Write p50 4.39 to 3.80 ms | No: it unbalances the leaders |
| Pinning the protocol and HTTP threads to cores | Write p50 5 to 75% worse; p99.9 sometimes better | No |
| G1 with huge pages (3 servers on 8 cores) | Write p50 6.5 to 5.6 ms, p99 25 to 29 ms | No |
| Generational Shenandoah; ZGC with compact headers | Write p99 55 and 63 ms against 25 ms | No |
| At most 2,000 small writes in flight instead of 6,000 (22e7b2b, removed later) | On one core a server, overload goodput was 30 to 100% of the peak from second to second, against 76% | No |

Only the first pacing variant is in the history. The others were switches in a scratch build.

## Wrong guesses

- *Fewer frames will free the loop.* The loop batches by itself, so it fills whatever time pacing gives it.
- *The 50 to 100 ms tail is a stall of the protocol loop.* A watchdog found no stall above 20 ms in steady state, and the
  servers' own p99.9 was 12 ms while clients saw 50 ms. The stalls that it did find had used almost no CPU time: the thread
  was waiting for a core. Part of the tail is in the load generator, whose threads run at about 80%.
- *The generator and the servers compete for cores.* With separate cores the tail stayed, on an idle machine. On a second
  type of machine the same separation gave a p99 of 13 ms and no stall at 100,000 edges/s in batches.
- *The stalls are in the servers.* In a run whose clients saw 115 ms, a watchdog found no stall above 20 ms on any protocol
  or HTTP thread. Pinning each generator thread to its own core then cut the write p99 at 300,000 edges/s from 24 and 99 ms
  to 12 ms, in one run. So the generator's threads had been sharing cores with each other. The earlier pinning experiment hid
  this, because it let the servers' threads onto the generator's cores. `bench` should pin its own threads, and the tails in
  this file should be measured again.
- *First touches of guest memory cause the tail.* Touching 48 GiB beforehand changed nothing beyond the noise.

## Experiments for 0.2.0

Six servers at 300,000 edges/s in single payments, with the generator pinned to its own cores. Settings were switched in
running servers every 3 s, three or four times each. A figure is the median of those windows, in ms, and a list gives
separate runs. "Inside" is timed on the protocol loop. Four windows of one unchanged setting had a write p50 of 3.4 to 3.9 and
a p99 of 11 to 50, so only large or repeated differences in the tail count. Three sets of runs were void, because the host withheld
9 to 50% of the CPU time or the switches were missing from the build.

| Change, alone | Without | With | Kept |
| --- | --- | --- | --- |
| [Early lookups with the change digest](change-digest.md): read p50 inside | 0.77, 1.04 | 0.53, 0.63 | Yes |
| The same: read p99 inside | 3.0, 4.9 | 1.8, 3.1 | |
| The same: write p50 | 4.56, 5.20 | 4.38, 4.76 | |
| A second entry in flight once the first is halfway: write p50 | 4.06, 4.96, 5.34 | 3.64, 4.38, 4.76 | Yes |
| The same: write p99 | 8.8, 9.3, 13 | 6.6, 12, 14 | No clear effect |
| Three entries, 200 µs apart, against two: write and read p50 | 3.64 and 0.65 | 3.80 and 0.75 | No |
| Pinning each busy loop to the core that it already has: write p99 | 41, 26, 11 | 16, 12, 11 | Yes |
| The same: read p99 | 51, 25, 4.4 | 5.6, 4.1, 5.1 | |
| The same with two HTTP threads, while the host withheld 2%: write and read p99 | 16 and 7.6 | 19 and 10 | Worse in this run |
| Also keeping the server's other threads off those cores (1e149c0, removed in 86fa0df): read p99 | 5.6, 4.1 | 7.4, 3.9 | No |
| Two polling HTTP threads instead of one: write p50 | 4.38, 4.26 | 4.76, 4.73 | No |
| Two sleeping HTTP threads instead of one, 3 servers on 8 cores: most edges/s served | 553,000 | 648,000 | Yes, with 3 cores |
| One polling HTTP thread instead of a sleeping one, on those cores: most edges/s served | 553,000 | 552,000 | No |
| Huge pages for the label index, touched ahead: write p50, in separate runs | 4.26, 4.73 | 4.38, 4.76 | Yes, with no gain shown on this small graph |
| All lookups to the one peer that has the other shards: write p50 | 5.34 | 5.01 | No: one run, within the noise |
| Read-version rounds 30 instead of 200 µs apart: read p50 | 0.84 | 0.81 | No |
| No deoptimization (`-XX:PerMethodTrapLimit=0`): write p50, in separate runs | 4.09 | 5.10 | No |
| Syncing background files every 256 KiB with pauses, and staggered checkpoints: write p99 over 32 s | 10, 28 (contended host) | 8.6; 15 and 9.2 for each alone | No: within the noise, and more syncs hurt slow disks |
| Parallel GC with a 32 MB young generation, at 250,000 edges/s: log write p99.9 | 5.7 | 8.3 | No |

The pre-touched pages stayed because a sampler had caught stalls of 4 to 7 ms in `HashIndex.splitTable`, where new pages are
first written. One lookup for each distinct key of a write was not measured alone. [HTTP](http-hot-path.md) and
[its threads](http-threads.md) have their own entries.

**Why pinning now helps.** Two polling threads that land on one core run in turns of a whole tick, 4 ms. The scheduler's
statistics showed such waits for about 2% of the time, which is the p99. Fixed core numbers would collide with another cluster
or a pinned client, so `CorePinning` keeps a loop where the kernel has put it, and releases it when it has to wait there.

**One flagged answer.** One run of 2.4 million answers flagged one, and its message was not kept. 31 million more under
similar conditions flagged none. The generator's oracle turned out to have a race that flags right answers when one of its
threads stalls, as one did in that run ([load generator](load-generator.md)). That this was the cause is inferred.

**Peer steps.** Each entry is thousands of edges/s offered, then write p99 / query p99 in ms, at 97db257. The first is cold.

| System | Steps |
| --- | --- |
| Stitchgraph | 200: 52 / 103; 200: 9.7 / 4.2; 300: 60 / 28; 400: 21 / 9.1; 500: 78 / 43; 600: 46 / 38; 700: timeouts |
| Stitchgraph again | 200: 22 / 11; 200: 8.7 / 3.7; 300: 37 / 14; 400: 16 / 6.8; 500: 72 / 35; 600: 45 / 20; 700: timeouts |
| Redis | 40: 3.8 / 1.0; 80: 8.2 / 1.7; 100: 9.3 / 2.4; 120: 219 / 13; 130: 10 / 3.8; 140: 22 / 6.3; 160: 34 / 6.4 |
| PostgreSQL | 40: 187 / 4.2; 80: 9.3 / 2.4; 100: 11 / 2.9; 120: 25 / 3.5; 130: 230 / 4.3; 140: 581 / 4.1; 160: timeouts |

**Peer steps of 0.3.0,** at 2495361, in the same notation. The spikes at 300 and 500 went with the [simultaneous checkpoints](background-io.md).

| System | Steps |
| --- | --- |
| Stitchgraph | 200: 11 / 4.9; 200: 7.6 / 3.5; 300: 10 / 4.0; 400: 15 / 6.3; 500: 27 / 10.5; 600: 32 / 12; 700: 43 / 24; 800: 278 / 388 |
| Stitchgraph again | 200: 11 / 5.3; 200: 7.5 / 3.1; 300: 11 / 5.1; 400: 20 / 8.4; 500: 20 / 8.3; 600: 36 / 14; 700: 57 / 130; 800: 539 / 678 |
| Redis | 40: 4.5 / 1.1; 80: 6.3 / 1.8; 100: 7.9 / 2.8; 120: 127 / 9.7; 140: 52 / 8.5; 160: 207 / 7.5; 180: timeouts |
| PostgreSQL | 40: 81 / 3.3; 80: 9.9 / 2.3; 100: 9.6 / 2.3; 120: 16 / 3.7; 140: 256 / 3.9; 160: 781 / 4.1; 180: timeouts |

## What limits it now

- **Merge-heavy traffic.** [Deltas are cheaper and deferred](delta-application.md), but still applied on the protocol loop.
- **The tail over minutes** follows the CPU time that the host withholds, and less clearly the young collections
  ([background work](background-io.md)).
- **Small requests.** The HTTP thread and the protocol loop each spend 20 to 30 µs on one, half of it in the kernel.
- **Overlapping the two commits** was not built. The root would log a report before its shard has committed, and a dead shard
  with an undecided report would block every later version.
