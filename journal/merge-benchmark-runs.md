# The runs of the merge benchmark

[Its page](../docs/internals/merge-benchmark.md) describes the options and the shapes. These runs are of release 0.3.0.

All six processes shared an otherwise idle virtual machine with 32 AMD EPYC vCPUs. The network was loopback and the data
was in tmpfs. Closed-loop runs measured 5 s after a warm-up of 7 s, and alternated with those of release 0.2.0.

| Closed loop | Million pairs/s in each run | Release 0.2.0 | Bytes that the leader sends for a pair |
| --- | --- | --- | --- |
| `new` | 3.45, 3.68, 2.42* | 2.67, 3.12, 3.27 | 128 |
| `attach` | 2.84, 2.94, 2.43* | 1.64, 1.94, 1.64 | 93 |
| `mixed` | 2.76, 2.58, 2.35* | 1.31, 1.51, 1.57 | 89 |
| `heavy` | 6.20, 7.05, 5.58* | Not measured | 58 |
| `new` with `--random-key-bytes 64` | 2.47, 2.71, 2.73* | Not measured | 187 |

\* In this series the host withheld 229 s of CPU time, against at most 3 s in each of the others.

That table is from commit b39ee4f. The release, 2495361, ran three times on another machine. **It sustained 3 million new pairs/s
each time,** once with a backlog of several seconds whose cause is unknown. The host had withheld CPU time until just before that run.

| Closed loop for 10 s, million pairs/s | `--rate 3000000 --seconds 60` | Its p50 / p99 from the scheduled time | Expired reports |
| --- | --- | --- | --- |
| 3.05, on a contended host | 2.994 | 15 / 5,636 ms | 5,945 |
| 4.05 | 2.999 | 8.0 / 51 ms | 0 |
| 3.90 | 2.999 | 8.8 / 52 ms | 0 |

| Limit | Applies to |
| --- | --- |
| The leader's event loop: about 2 ns for each byte that it sends, half of it in TLS and the kernel | `new`, long keys, `heavy` |
| The stitching thread | `attach` and `mixed`, which **stay below 3 million pairs/s** |
| The leader's link: 3 million new pairs/s need 3.1 Gbit/s | Slower networks. With `--link-megabytes 140 --delay-micros 1400`, release 0.2.0 reached 1.05 to 1.10 million, and the bytes are unchanged. |
| Cores: at 3 million pairs/s the leader uses 2.5 | Small machines. With all six processes on 12 vCPUs, `new` reaches 2.6 million. |

A burst runs at the pace of the slowest reachable replica. With `--slow-follower-megabytes 25`, release 0.2.0 reached 0.57
million pairs/s and restored no checkpoint.

At `--rate 36000 --report-pairs 1`, a report's outcome took 1.9 to 2.0 ms at p50 and 4.1 to 4.7 ms at p99 in three runs, which includes the relay's
pacing of up to 1.75 ms. [The journal](merge-throughput.md) has the roofline and the gain of each change.
