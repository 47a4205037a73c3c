# The runs of release 0.1.0

The [performance page](../docs/performance.md) has the current figures. This file keeps those of release 0.1.0, most of whose
tails were the load generator's, and the limits of the method. No run was discarded.

## Summary

### Hardware

Three otherwise idle virtual machines of one type: 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18, one ext4 virtual disk. The
servers and the load generator share the machine and communicate over loopback.

| Machine | Commit | 4 KiB overwrite and `fdatasync`, p50 / p99 | Loopback round trip from Python, p50 / p99 | Wait for the host's CPUs, as a share of CPU time |
| --- | --- | --- | --- | --- |
| A | 1eee16f | 0.18 / 0.29 ms | 0.11 / 0.16 ms | Up to 0.2% with the peers, 8.5% with six servers |
| B | 8f28e14 | Not measured | Not measured | 0.1 to 0.6% |
| C | 2b39385 | 0.15 / 0.24 ms | Not measured | Up to 1.5% |

Commits B and C admit about 2,000 small writes in flight at each server. The current code admits about 6,000.

### Latency on six servers

```sh
bin/benchmark --preload 2000000 --warmup 10 --duration 10 --connections 8192 --rate 30000,100000,200000,300000
bin/benchmark --preload 2000000 --warmup 15 --duration 180 --rate 300000 --batch 100 --timeline
```

Times are in ms, and no request failed. A single payment has 1 to 4 edges. `Send delay` is the part of the latency
before the generator sent the request, because its thread was late or every connection was busy.

| Edges/s | Request | Machine, seconds | Write-then-check p50 / p99 / p99.9 | Fresh read p50 / p99 / p99.9 | Negative, just merged p99 | Listing p99 | Send delay p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | Payment | B, 10 | 3.4 / 6.2 / 9.8 | 0.53 / 2.0 / 4.9 | 2.0, 2.0 | 3.0 | 0.43 |
| 30,000 | Payment | C, 10 | 3.4 / 7.5 / 11 | 0.56 / 2.7 / 5.0 | 2.7, 2.2 | 6.4 | 0.42 |
| 60,000 | Payment | B, 10 | 3.5 / 7.9 / 17 | 0.56 / 2.8 / 11 | 2.9, 2.9 | 4.1 | 0.35 |
| 100,000 | Payment | B, 10 | 3.8 / 85 / 120 | 0.70 / 57 / 90 | 57, 55 | 53 | 39 |
| 100,000 | Payment | C, 10 | 3.9 / 117 / 188 | 0.76 / 109 / 183 | 109, 108 | 134 | 7.3 |
| 200,000 | Payment | B, 10 | 4.9 / 174 / 344 | 1.2 / 108 / 167 | 108, 108 | 91 | 100 |
| 200,000 | Payment | C, 10 | 5.1 / 138 / 222 | 1.3 / 88 / 194 | 89, 93 | 156 | 69 |
| 300,000 | Payment | B, 10 | 26 / 271 / 310 | 18 / 63 / 112 | 63, 63 | 62 | 223 |
| 300,000 | Payment | C, 10 | 24 / 325 / 393 | 16 / 64 / 82 | 64, 64 | 78 | 280 |
| 300,000 | 100 edges | B, 15 | 5.1 / 45 / 89 | 0.85 / 44 / 86 | 44, 43 | 73 | 4.9 |
| 300,000 | 100 edges | C, 180 | 5.4 / 42 / 89 | 0.92 / 40 / 125 | 40, 40 | 44 | 4.2 |
| 300,000 | 1,000 edges | B, 15 | 7.3 / 15 / 21 | 0.73 / 4.3 / 7.0 | 4.4, 4.3 | 6.1 | 1.4 |

- Medians repeat within 12% between B and C. The p99 of a short step depends on whether it contains a stall.
- Stalls of 40 to 200 ms affect reads and writes together, and vanish when the generator's threads are pinned. In the 180 s run, 79 seconds had a
  write p99 above 20 ms. The median second had a p99 of 17 ms for writes and 6.2 ms for reads.
- 300,000 edges/s in single payments is 160,000 requests/s. That is at the limit: the generator's six threads are
  saturated, and the servers use 14.5 cores. Machine A served only 270,000 edges/s, with a write p99 of 1,146 ms.

### With the generator's threads pinned

The kernel tends to put several of the generator's busy threads on one core, which delays their reading of responses. These
runs of a4e7207 pin each to a core of its own during the warm-up, and leave the servers alone. Each is **one run of 10 s**, on
one machine of the same type. The other figures on this page were measured without pinning.

```sh
bin/benchmark --server-cpus 0-23 --client-cpus 24-31 --threads 6 --preload 2000000 --warmup 12 --duration 10 \
    --rate 300000 --batch 100 &
sleep 19; core=24
for thread in $(grep -l '^load' /proc/[0-9]*/task/*/comm | cut -d/ -f5); do taskset -pc $((core++)) "$thread"; done
```

| Edges/s | Request | Generator | Write-then-check p50 / p99 / p99.9 | Fresh read p50 / p99 / p99.9 | Send delay p99 |
| --- | --- | --- | --- | --- | --- |
| 300,000 | 100 edges | Not pinned | 6.1 / 24 / 51 | 1.1 / 16 / 40 | 1.3 |
| 300,000 | 100 edges | Not pinned | 5.2 / 99 / 141 | 0.90 / 159 / 235 | 116 |
| 300,000 | 100 edges | Pinned | 4.9 / 12 / 18 | 0.80 / 4.0 / 8.2 | 0.27 |
| 100,000 | Payment | Pinned | 3.7 / 7.4 / 11 | 0.65 / 2.5 / 5.8 | 0.20 |

The p99 targets at 300,000 edges/s are missed with pinning too.

### Other traffic

`bin/stitchgraph bench --cluster DIR --preload 300000 --warmup 3 --duration 8 --rate 300000 --batch 100 --profile NAME`,
one run each on one warm cluster on machine B. `huge-merge` preloads 5,000,000 edges. Every profile sustained the load, and
every profile missed the latency targets.

| Profile | Write-then-check p50 / p99 | Fresh read p50 / p99 | Listing p99 | Send delay p99 |
| --- | --- | --- | --- | --- |
| `mostly-repeats` | 4.3 / 11 | 0.71 / 6.3 | 9.0 | 2.6 |
| `hot-key` | 4.9 / 16 | 0.79 / 7.1 | 8.3 | 2.1 |
| `huge-merge` | 4.7 / 69 | 0.76 / 75 | 496 | 36 |
| `mostly-merges` | 23 / 64 | 5.3 / 24 | 42 | 2.4 |
| `long-keys` | 27 / 77 | 3.2 / 18 | 35 | 1.5 |
| `new-nodes` | 48 / 133 | 13 / 54 | 60 | 8.3 |

The `huge-merge` run does not separate the merge from the stalls that the default profile also has. The tail of a
restarted server under this load was not measured.

### Distance to the roofline

A write with its check needs two sequential syncs and about 14 one-way hops. Inside the servers, a hop took about 0.12 ms,
and a sync 0.5 ms with six servers on one disk against 0.13 ms alone. [The derivation](latency.md) gives a
floor of about 3.1 ms for a write on this machine, and 0.5 to 1 ms for a fresh read.

| Load | Write p50 / floor | Write p99 / floor |
| --- | --- | --- |
| 30,000 edges/s, single payments | 1.1 | 2.0 to 2.4 |
| 300,000 edges/s, batches of 100 | 1.6 to 1.7 | 14 to 15 |
| 300,000 edges/s, single payments (B and C) | 8 | 87 to 105 |

Median reads are within their floor's range in the first two rows. The remaining distance is in the tail, and in the CPU
cost of a small request.

### Against the peers

The rate is that of the highest 4 s step with a query p99 of at most 10 ms and a write p99 of at most 50 ms. The three
systems ran one after another on each machine.

| System | Edges/s on A | Edges/s on C | Lower steps that failed, in thousands | Query p50 at that rate | CPU seconds per million edges |
| --- | --- | --- | --- | --- | --- |
| Stitchgraph | 400,000 | 400,000 | A: 50, 300. C: 100, 300 | 2.3 to 2.4 ms | 14 |
| Redis 8.8.0 | 120,000 | 130,000 | A: 100. C: 110 | 2.4 to 3.6 ms | 14 to 15 |
| PostgreSQL 18.6 | 120,000 | 120,000 | A: 20. C: 40 | 0.3 ms | 58 to 60 |

Every system failed a lower step, including the first, cold step of Stitchgraph and PostgreSQL. If only the first step is
excused, the rates are 200,000 for Stitchgraph, 120,000 for PostgreSQL and 80,000 to 100,000 for Redis: a ratio of 1.7.
Stitchgraph kept up with 600,000 edges/s on C, outside the limits. Up to 80,000 edges/s, both peers answer queries faster.

The peer harness is not part of this repository. It is configured as follows.

| Part | Configuration |
| --- | --- |
| Cores | Three replicas share 8 cores and one disk. The generator has 12 other cores. |
| Graph | 2 million string keys and 15 million distinct edges in random order, with a giant of 400,000 nodes. Stitchgraph's graph is twice as large, so that the stream lasts; 1 to 6% of its edges merge components, against under 1% for the peers. |
| Load | 7.5 million edges preloaded, then an open loop of batches of 100 edges, and one `connected` query for each 7.5 edges with Zipf keys. Every answer is compared with a reference union-find. |
| Redis | A Lua union-find by size with path compression, and a set of edges. Two replicas with `appendfsync always`; the primary does not sync, and `WAITAOF 0 2` waits for both replicas. No AOF rewrite. Overdue queries are pipelined. |
| PostgreSQL | An edge table and a label table; PL/pgSQL relabels the smaller component under per-component locks. Two standbys with `ANY 1`, 4 GB of `shared_buffers`, no checkpoint during a step, no autovacuum of the edge table. 12 write and 16 query connections. |
| Stitchgraph | Three servers with default settings. 96 write connections, and 256 (A) or 512 (C) query connections. |

The guarantees differ. Each peer is one unsharded primary and returns no graph version. Redis queries can see writes that
are not yet replicated, and this Redis configuration stops accepting writes when one replica is down.

### Loss of one server

`bin/stitchgraph bench --url URLS --preload 0 --warmup 3 --duration 9 --rate 300000 --batch 100` sends load to five
servers while the sixth gets a signal. One run each on machine B; no request failed.

| Server | Signal | Longest gap for writes | For reads |
| --- | --- | --- | --- |
| The root's leader | `SIGKILL` | 301 ms | 178 ms |
| The root's leader | `SIGSTOP` | 309 ms | 299 ms |
| Another | `SIGKILL` | 271 ms | 2 ms |
| Another | `SIGSTOP` | 420 ms | 2 ms |

### Memory and disk

`bin/stitchgraph bench --cluster DIR --preload 20000000 --duration 0 --repeat-share 0 --merge-share 0.24` on six servers at
8f28e14, then the gauges of `/v1/status` after 95 idle seconds. Each server held 2.5 million nodes and 10 million edges
with 24-byte keys. This is one run on a fourth machine; the servers' gauges differ by less than 1%.

| Measure | Each server | Per item |
| --- | --- | --- |
| Label index (`label_index_bytes`), without pageable history | 155 MB | 62 B a node |
| Delta history files, on disk | 77 MB | 31 B a node |
| Resident memory, Java heap included | 1.4 to 1.7 GiB | |
| Edge store (`edge_store_bytes`) | 324 MB | 32 B an edge |
| Whole data directory | 894 to 975 MB | 89 to 98 B an edge |

The root's window (`root_window_bytes`) took another 74 MB on each of five servers, which the figure for a node omits.
The directory also holds about 185 MB of Raft log, and the last checkpoint, which keeps the files from before the
compaction. It was 569 to 651 MB before that compaction.

The generator's keys are not random. With random keys, [the edge store alone](edge-store.md) used 32 to 42 B
an edge. [The label index alone](label-index.md) used 48 to 107 B a node, without its pageable history,
depending on the edge order and the number of shards.

### Against the baseline

The tag `baseline` (d1c01f9) and the current code (a4e7207) ran alternately on one more machine of the same type, three
times each. The wait for the host's CPUs was at most 0.4%, and no answer was wrong. Each cell lists the three runs, in ms.

```sh
OPTIONS="--server-cpus 0-23 --client-cpus 24-31 --threads 6 --preload 2000000 --warmup 12 --duration 8"
bin/benchmark $OPTIONS --rate 100000
bin/benchmark $OPTIONS --rate 300000 --batch 100
```

| Load | Measure | Baseline | Current |
| --- | --- | --- | --- |
| 100,000 edges/s, single payments | Write-then-check p50 | 4.8, 4.6, 4.6 | 3.8, 3.8, 3.9 |
| | Write-then-check p99 | 66, 93, 47 | 44, 31, 44 |
| | Fresh read p50 | 0.99, 0.95, 0.96 | 0.66, 0.69, 0.67 |
| | Fresh read p99 | 49, 54, 36 | 28, 24, 26 |
| | Server cores | 10.4, 10.4, 10.4 | 11.3, 11.3, 11.2 |
| 300,000 edges/s, batches of 100 | Write-then-check p50 | 27, 7.4, 7.0 | 5.1, 5.3, 4.8 |
| | Write-then-check p99 | 87, 101, 69 | 71, 69, 74 |
| | Fresh read p50 | 6.6, 1.5, 1.4 | 0.89, 0.93, 0.83 |
| | Fresh read p99 | 81, 150, 67 | 66, 80, 94 |
| | Server cores | 11.0, 10.4, 10.6 | 11.6, 11.6, 11.3 |

Medians fell by 17 to 36% for about 9% more CPU time. The p99 fell for single payments. With batches the ranges overlap, so
that p99 shows no gain. Separate cores for the generator do not remove the stalls.

## Peer steps

Each entry is thousands of edges/s offered, then write p99 / query p99 in ms.

| System | Machine | Steps |
| --- | --- | --- |
| Redis | A | 20: 3.9 / 1.5; 40: 3.9 / 1.1; 60: 7.1 / 2.0; 80: 9.6 / 3.4; 100: 629.6 / 31.9; 120: 43.4 / 8.8; 140: 536.4 / 9.8 |
| Redis | C | 40: 2.8 / 1.1; 80: 7.9 / 1.7; 100: 8.4 / 2.7; 110: 501.7 / 29.6; 120: 34.2 / 8.0; 130: 26.7 / 6.8; 140: 64.9 / 7.9 |
| PostgreSQL | A | 20: 113.6 / 4.4; 40: 12.2 / 2.4; 60: 8.8 / 2.2; 80: 8.1 / 2.2; 100: 8.5 / 1.9; 120: 12.0 / 2.9; 140: 737.6 / 3.9 |
| PostgreSQL | C | 40: 183.2 / 4.6; 80: 10.0 / 2.6; 100: 9.4 / 2.0; 110: 12.5 / 3.0; 120: 29.7 / 3.7; 130: 840.7 / 4.3; 140: 859.4 / 3.9 |
| Stitchgraph | A | 50: 57.2 / 17.5; 100: 10.3 / 4.4; 200: 11.0 / 4.8; 300: 61.5 / 63.5; 400: 17.8 / 7.5; 500: 88.6 / 163.5; 600: 153.1 / 924.2 |
| Stitchgraph | C | 100: 83.6 / 36.8; 200: 24.2 / 9.1; 300: 41.6 / 19.4; 400: 20.1 / 7.9; 450: 114.8 / 66.1; 500: 89.8 / 52.5; 550: 23.6 / 11.2; 600: 143.2 / 78.4 |

- Not plotted, because requests were left unanswered: both peers at 160,000 and Stitchgraph at 700,000, on A.
- Closed loop of 2 to 3 s, on A and C: Redis 117,000 and 153,000 edges/s, PostgreSQL 121,000 and 111,000, Stitchgraph
  529,000 and 464,000.
- On A, Stitchgraph also ran with 32 query connections instead of 256. It passed 50,000, 100,000 and 200,000 and failed
  every higher step, because 32 connections carried only about 32,000 queries/s.
- Earlier runs on a busy machine put the peers at 70,000 to 80,000 edges/s. Against those, 400,000 would have been 5x.
  On an idle machine the peers reach 120,000 to 130,000, so only a comparison on the same machine counts.

## Other runs of six servers

Single payments; times in ms.

| Machine | Offered edges/s | Write-then-check p50 / p99 | Fresh read p50 / p99 | Send delay p99 | Note |
| --- | --- | --- | --- | --- | --- |
| A | 100,000 | 5.7 / 86 | 1.1 / 80 | 2.3 | The host withheld CPUs for 8.5% of the CPU time |
| A | 300,000 | 318 / 1,146 | 28 / 66 | 1,104 | The same; 270,000 edges/s served. The count of wrong answers was not recorded. |
| B | 10,000 | 3.1 / 6.8 | 0.52 / 1.6 | 0.39 | |
| B | 150,000 | 4.2 / 213 | 0.88 / 123 | 130 | |

On B, each group of steps had a new cluster, warmed by a separate `bench` with a preload of 2 million edges and 9 s of load.
The steps up to 100,000 edges/s used the default 3,072 connections, and the higher ones 8,192. In the failover runs, the
second signal went to the same cluster about 8 s after the first server had been resumed or restarted.

## The tail

In the run of 180 s on C (54 million edges), 79 seconds had a write p99 above 20 ms, and the highest was 99 ms. They occur
throughout the run, so warm-up does not explain them. In most seconds with a write p99 above 40 ms, the read p99 was
similar or higher, although a read waits for no sync. The host withheld CPUs for 1.5% of the CPU time in that run, but the
same tail appeared on B at 0.2%. The send delay had a p99 of 4.2 ms and a p99.9 of 85 ms, so the generator is late at times too.
These runs do not show whether the stalls start in the servers, the generator or the virtual machine.

## Limits

- Steps of 4 to 15 s are too short for a stable p99, and the listing's p99 rests on 160 to 300 requests in the six-server steps.
- The longest run took 3 minutes, not the 20 of the target.
- Each profile and each failover case ran once.

## Release 0.4.0 against 0.3.0

Latencies are p50 / p99 in ms. No answer was wrong, and no request failed. **The latency and CPU targets are missed.**

| Measure | Write-then-check | Fresh read | Server CPU for each payment | Target for the p99 |
| --- | --- | --- | --- | --- |
| Java client | 4.3 / 12 | 0.93 / 4.5 | 119 µs | 5 and 2 |
| 0.3.0 over HTTP, in turn with it | 4.2 / 15 | 0.80 / 5.6 | 119 µs | |
| HTTP | 4.9 / 11 | 1.0 / 4.3 | 122 µs | 10 and 2 |
| 0.3.0 over HTTP | 3.9 / 8.1 | 0.73 / 2.9 | 121 µs | |
| Java client, 90 s on a loaded host | 6.3 / 62 | 1.5 / 15 | 93 µs | 5 and 2 |
| 0.3.0 over HTTP, 90 s on that host | 5.5 / 39 | 1.0 / 17 | 116 µs | |
| HTTP, `hot-key` | 4.2 / 11 | 0.81 / 4.6 | 127 µs | 10 and 2 |
| 0.3.0, `hot-key` | 4.0 / 8.8 | 0.71 / 3.4 | 122 µs | |
| HTTP, `chains` | 26 / 51 | 6.0 / 21 | 127 µs | 10 and 2 |
| 0.3.0, `chains` | 8.5 / 25 | 1.9 / 8.3 | 122 µs | |

The first two rows are medians of three runs of 10 s on a quiet host. Their write p99s range from 11 to 12 ms and from 8.7 to 21,
so they show no difference. Each 90 s row is one run, in which the host withheld 94 s (0.3.0) and 149 s of CPU time. The other rows are medians of three steps
of 3 s in one cluster, on a quiet host. **`chains` is slower than in 0.3.0**, and keeps the event loops saturated.

On 8 cores, one run of [`bin/compare-peers`](../docs/internals/benchmarking.md#comparison-with-other-stores) at commit bbf1d38 reached 303,000
edges/s within its latency limits, and 1,027,000 in a closed loop. The other stores were last measured beside 0.3.0 (400,000 to
500,000): PostgreSQL reached 120,000 and Redis 100,000 to 160,000. The target of six times the best of them is missed.

### Method

- **Settings:** the defaults, with three replicas and `fdatasync`.
- **Load:** 300,000 edges/s in payments of 1 to 4 edges, and 40,000 queries/s. Unless stated, 12% of the edges join two
  components and 50% are repeats. Latency counts from the scheduled send time.
- **Machine:** 32 AMD EPYC vCPUs, 125 GiB, one ext4 virtual disk and loopback. With six servers on that disk, a log write with
  its `fdatasync` takes 0.35 ms at p50. A round trip between lightly loaded servers takes 0.08 ms.
- **Command:** `bin/benchmark --server-cpus 8-31 --client-cpus 0-7 --preload 4000000 --rate 300000,300000,300000 --warmup 12
  --duration 3 --connections 8192`. For HTTP add `--protocol http --threads 7`, and for 0.3.0 (8ea73b0) also `--server-checkout DIR`.
  The shapes add `--profile` and preload 2,000,000 edges; `chains` needs `--reserved-pairs 2000000`. The graph fits in the caches.
- **Builds:** the first row is of commit a6e71c7, with `--rate 300000 --duration 10`. The other rows of this release are of 376c8ec, which polls
  less and stitches more on the event loop. Its HTTP row has an earlier edge store, and the row after that ran on another machine of the same type.
- **Comparisons:** run both builds alternately, at least three times each, [under one generator](../docs/internals/benchmarking.md#protocols).
  The baseline is commit d1c01f9.
