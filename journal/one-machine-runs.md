# The runs of release 0.3.0 on one machine

The [performance page](../docs/performance.md) has the current figures. Below, "current" means commit 2495361, and the
generator is the one that `bench --protocol http` selects.

On one 32-core machine, six servers take 300,000 edges/s in single payments with 40,000 queries/s. In runs of 12 s, the p99
is 6.8 ms for a write with its check and 2.2 to 2.3 ms for a fresh read. **Over 20 minutes it was 25 and 7.9 ms**, in a run whose
host withheld CPU time near the end, and a heavily contended host is [far worse](#twenty-minutes). Merge-heavy traffic is slower. No checked answer was wrong.

All figures use default settings, three replicas, `fdatasync` and the HTTP API. Latency counts from the scheduled send
time; [benchmarking](../docs/internals/benchmarking.md) describes the load. Unless stated, 12% of the edges merge and 50% are repeats.

## Targets

| Measure | Must | Goal | Measured | Result |
| --- | --- | --- | --- | --- |
| Write-then-check p99 | 10 ms | 5 ms | 6.8 ms in 12 s; 25 ms over 20 minutes; 7.8 to 578 ms with [other traffic](#other-traffic) | Met only in short runs, and not with merge-heavy traffic or long keys |
| Fresh check p99, negative and just-merged included | 2 ms | 1 ms | 2.2 to 2.4 ms in 12 s; 8.0 ms over 20 minutes | **Missed** with single payments; met with batches |
| p99.9 of both over 20 minutes | 50 ms | 20 ms | Writes 55 ms, reads 18 ms | **Missed** for writes |
| Rate against the better peer on 8 cores | 5x | 10x | 3.3x and 4.2x | **Missed** |
| Listing of up to 1,000 members, p99 | 20 ms | 5 ms | 3.5 to 17 ms in 12 s; 12 ms over 20 minutes | Must met, except with long keys or after a restart |
| Memory for each node and replica | 110 B | 70 B | 58 B, without the pageable history of large components; 48 to 107 B on other graphs | Must met; goal met on this graph |
| Disk for each distinct edge and replica | 50 B | 25 B | 32 B in the edge store; 32 to 42 B with random keys; about 110 B for the whole directory of release 0.2.0 under load | Must met by the edge store alone |
| Longest gap when one server is killed or paused | 1 s | 300 ms | 61 to 333 ms | Must met; goal met in 3 of 4 cases |

## Hardware

Virtual machines of one type: 32 AMD EPYC vCPUs, 125 GiB, one ext4 virtual disk, loopback network. With six servers on that
disk, a log write with its `fdatasync` takes 0.35 ms at p50. A round trip between lightly loaded servers takes 0.08 ms.
The host sometimes withholds CPU time, which raises every p99. Below, that share is at most 0.3% of the time in use unless
stated. The commit measured is 2495361.

```sh
OPTIONS="--server-cpus 10-31 --client-cpus 0-9 --threads 9 --connections 8192"
```

**Give the load generator cores of its own.** Without these options, this kernel puts its threads on shared cores, and they
add over 60 ms to each p99. Keep it off the core that takes the disk's interrupts, here 31.

## Latency against load, and against the baseline

```sh
bin/benchmark $OPTIONS --preload 2000000 --warmup 14 --duration 12 --rate 30000,100000,200000,300000
```

The servers of the baseline, commit d1c01f9, and of the current code ran alternately, three times each, under the current
generator. A payment has 1 to 4 edges. Each cell lists the three runs in ms. **During the first run of each, the host withheld a third
of the CPU time,** and the baseline's requests timed out from 200,000 edges/s. No other request failed.

| Edges/s | Code | Write-then-check p50 | p99 | Fresh read p50 | p99 | Server cores, without the first run |
| --- | --- | --- | --- | --- | --- | --- |
| 30,000 | Baseline | 40, 3.8, 3.8 | 169, 12, 11 | 11, 0.63, 0.64 | 58, 4.7, 4.6 | 8.0 |
| | Current | 23, 2.5, 2.4 | 49, 4.6, 4.3 | 5.9, 0.27, 0.26 | 23, 1.0, 1.1 | 9.7 |
| 100,000 | Baseline | 71, 4.1, 4.1 | 667, 21, 16 | 22, 0.73, 0.75 | 113, 11, 7.1 | 9.8 |
| | Current | 27, 2.4, 2.7 | 59, 4.3, 5.0 | 6.7, 0.26, 0.34 | 26, 0.98, 1.2 | 12.5 |
| 200,000 | Baseline | Timeout, 5.2, 5.4 | Timeout, 38, 90 | 39, 1.2, 1.3 | 138, 42, 91 | 11.6 |
| | Current | 39, 3.0, 3.1 | 181, 6.3, 6.3 | 10, 0.45, 0.49 | 48, 1.8, 1.9 | 13.7 |
| 300,000 | Baseline | Timeout, 6.6, 6.9 | Timeout, 49, 75 | 24, 1.8, 2.0 | 118, 58, 81 | 12.3 |
| | Current | 902, 3.3, 3.5 | 1,918, 6.8, 6.8 | 12, 0.58, 0.64 | 39, 2.3, 2.2 | 14.1 |

At 300,000 edges/s, in the two undisturbed runs, the current p99.9 is 10 ms for writes and 5.3 ms for reads. Negative answers and just-merged
components have a p99 of 2.2 to 2.4 ms. The cores include polling, which is two cores a server under load.

## Twenty minutes

`bin/benchmark-suite 20-minutes $OPTIONS --timeline`, one run: 360 million edges, with no miss.

| Latency in ms | p50 | p99 | p99.9 | Max |
| --- | --- | --- | --- | --- |
| Write-then-check | 3.8 | 25 | 55 | 189 |
| Fresh read | 0.63 | 7.9 | 18 | 98 |
| The same, negative or just merged | 0.64 | 8.0 | 19 | 98 |
| Listing | 1.5 | 12 | 24 | 49 |

The median second had a p99 of 9.0 ms for writes and 3.4 ms for reads. The host withheld 16 CPU seconds in the first 16 minutes, in
which 10 seconds had a write p99 above 20 ms. It withheld 222 in the last four minutes, which had 135 such seconds.

**A contended host ruins the tail.** In a run of 13 minutes on another machine, whose host withheld 913 CPU seconds, the write p99 was
858 ms and the read p99 18 ms. The host took up to 8 cores in the worst seconds, and the generator fell 2 s behind. In the better
half of the seconds it took under 1% of a core, and their mean p99 was 7.3 and 2.2 ms.

## Other traffic

`DURATION=12 bin/benchmark-suite SCENARIO $OPTIONS --warmup 8`, one run each at 300,000 edges/s, on another machine than the
baseline's. No request missed. `long-keys` served only 292,000 edges/s.

| Scenario | Write-then-check p50 / p99 | Fresh read p50 / p99 | Listing p99 | Note |
| --- | --- | --- | --- | --- |
| `mostly-repeats` | 4.0 / 9.0 | 0.76 / 3.0 | 8.2 | |
| `hot-key` | 3.9 / 9.3 | 0.63 / 3.2 | 9.9 | |
| `huge-merge` | 4.2 / 10.2 | 0.71 / 3.4 | 7.0 | The write that joined the two giants took 3.6 ms |
| `batch-100` | 3.9 / 7.8 | 0.42 / 1.5 | 4.2 | |
| `batch-1000` | 5.6 / 11 | 0.26 / 1.5 | 3.8 | |
| `new-nodes` | 9.7 / 34 | 1.5 / 11 | 15 | The servers are short of cores ([profile](delta-application.md)) |
| `mostly-merges` | 8.1 / 36 | 1.8 / 10 | 17 | The same |
| `long-keys` | 363 / 578 | 6.2 / 43 | 60 | Keys of 256 bytes, which by calculation put 460 MB/s of log on one disk |
| `cold-start`, a new cluster | 4.2 / 9.0 | 0.79 / 3.1 | 5.9 | 20 s, after the generator's warm-up |
| `cold-start`, after restarting every server | 4.2 / 30 | 0.77 / 26 | 42 | The first 20 s of load, with no warm-up of the generator |

## Distance to the roofline

A write with its check needs 11 one-way hops and two sequential syncs, and a fresh read 4 hops. With the unit costs above,
[the floor](latency.md#roofline) is about 1.5 ms for a write and 0.16 ms for a read.

| Edges/s | Write p50 / floor | Write p99 / floor | Read p50 / floor | Read p99 / floor |
| --- | --- | --- | --- | --- |
| 30,000 | 1.6 | 3 | 1.7 | 7 |
| 300,000 | 2.3 | 4.5 | 3.8 | 14 |

Under load, a hop waits for an iteration of the receiver's protocol loop. Sending frames is 22 to 30% of that loop's
time under merge-heavy traffic. The six logs share one disk, which spends about 70% of its time on their flushes.

## Against the peers

![Write and query latency against load for Stitchgraph, PostgreSQL and Redis](images/latency-against-load.png)

The rate is that of the highest 3 s step with a query p99 of at most 10 ms and a write p99 of at most 50 ms. The three
systems ran one after another on one machine, and Stitchgraph twice.

| System | Edges/s | Query p50 at that rate | CPU seconds per million edges |
| --- | --- | --- | --- |
| Stitchgraph | 400,000 and 500,000 | 1.5 and 3.1 ms | 14 and 13 |
| PostgreSQL 18.6 | 120,000; its first, cold step failed | 0.3 ms | 58 |
| Redis 8.8.0 | 100,000; 160,000 on another machine of this type | 0.8 ms | 16 |

Stitchgraph kept up with 600,000 edges/s at a query p99 of 12 and 14 ms. Offered 800,000, it served 718,000 and 664,000. At their low
rates, both peers answer queries faster.

The harness of these runs preceded `bin/compare-peers`. It was configured as follows.

| Part | Configuration |
| --- | --- |
| Cores | Three replicas share 8 cores and one disk. The generator has 23 other cores. |
| Graph | 2 million string keys and 15 million distinct edges in random order, with a giant of 400,000 nodes. Stitchgraph's graph is twice as large, so that the stream lasts; 0.5 to 1.4% of its edges merge components, against under 1% for the peers. |
| Load | 7.5 million edges preloaded (12 million for Stitchgraph), then an open loop of batches of 100 edges, and one `connected` query for each 7.5 edges with Zipf keys. Every answer is compared with a reference union-find. |
| Redis | A Lua union-find by size with path compression, and a set of edges. Two replicas with `appendfsync always`; the primary does not sync, and `WAITAOF 0 2` waits for both replicas. No AOF rewrite. Overdue queries are pipelined. |
| PostgreSQL | An edge table and a label table; PL/pgSQL relabels the smaller component under per-component locks. Two standbys with `ANY 1`, 4 GB of `shared_buffers`, no checkpoint during a step, no autovacuum of the edge table. 12 write and 16 query connections. |
| Stitchgraph | Three servers with default settings. 192 write and 768 query connections. |

The guarantees differ. Each peer is one unsharded primary and returns no graph version. Redis queries can see writes that
are not yet replicated, and this Redis configuration stops accepting writes when one replica is down.

## Loss of one server

`DURATION=12 bin/benchmark-suite kill,pause $OPTIONS --warmup 8`, one run each. A gap is an interval in which no request
succeeded. The generator also sends to the affected server, and 1,450 to 2,700 requests missed in each case.

| Server | Signal | Longest gap for writes | For reads | Slowest successful write |
| --- | --- | --- | --- | --- |
| The root's leader | `SIGKILL` | 181 ms | 181 ms | 313 ms |
| The root's leader | `SIGSTOP` | 327 ms | 333 ms | 2.4 s |
| Another | `SIGKILL` | 61 ms | 12 ms | 278 ms |
| Another | `SIGSTOP` | 250 ms | 5 ms | 2.3 s |

In the 12 s that include a killed server's return, the write p99 was 28 and 40 ms.

## Memory and disk

`bin/benchmark-suite footprint` loads 20 million distinct edges with 24-byte keys, and reads the gauges of `/v1/status` after
95 idle seconds. In one run, the label index took 58 B for each node and replica, and the edge store 32 B for each edge and
replica.

The figure for a node omits the Java heap, the pageable history, the root's window, and up to 32 MiB that each server touches
ahead of use. The data directory also holds the Raft log, the delta history and the last checkpoint, which keeps the files
from before a compaction. After 20 minutes of load, release 0.2.0 held about 110 B for each distinct edge and replica.

The generator's keys are not random. With random keys, [the edge store alone](edge-store.md) used 32 to 42 B
an edge. [The label index alone](label-index.md) used 48 to 107 B a node, without its pageable history,
depending on the edge order and the number of shards.
