# The runs of releases 0.2.0 and 0.3.0 on many machines

The [scaling page](../docs/scaling.md) has the current figures and the commands.

On 200 machines, with over 500 million nodes and a giant component of over 400 million, Stitchgraph held 300,000 edges/s
and 40,000 queries/s for 10 minutes with no wrong answer and no miss. It missed its latency targets there, on a network
that was slower than the one that they assume. Each figure on this page comes from one run.

| Measure on 200 machines | Target | Result |
| --- | --- | --- |
| Write-then-check p99 | 60 ms | **Missed:** 150 ms. It was 74 ms in a run of 70 s with 12% instead of 34% merging edges. |
| Fresh read p99 | 25 ms | **Missed:** 58 ms, and 41 ms in that shorter run |
| Bulk load | 2 million edges/s | Met: 2.3 million |
| Pairs through the root, with replication | 3 million/s | **Missed:** 0.79 million. The limit was probably the leader's link. On one machine, the [merge benchmark](merge-benchmark-runs.md) sustains 3 million. |
| Tenfold burst | 3 million edges/s and 400,000 queries/s | **Missed:** 1.26 million and 168,000 |
| Listing the giant under load | 1 million members/s | **Missed** by 0.2.0: 710,000. Release 0.3.0 listed 1.82 million on 36 servers, and was not run on 200. |
| Longest gap in service when a server is killed | 1 s | Met: 230 ms. The slowest request after a kill took 860 ms. |

The [history checks at scale](#many-servers-on-one-machine) use the same rules and limits as that of a small cluster.

## The machines

200 servers and 29 clients, each a virtual machine with 4 AMD EPYC vCPUs and 16 GiB (one client had twice that), on JDK 25.
All runs used the default settings, with TLS, tokens and `fdatasync`, and `bench` checked every answer. Keys have 24 bytes.
The build was commit 039946f with the change 128e961.

| Property | p50 | p99 |
| --- | --- | --- |
| Round trip that the targets assume | 2.3 ms | 6.4 ms |
| Round trip (ICMP), idle, among 36 of the machines | 3.1 ms | 7.8 ms |
| Round trip, under the steady load | 3.0 ms | 16.9 ms |
| `fdatasync` of an overwrite, under load, on one server | 0.8 ms | 4.6 ms |

Traffic went through a tunnel that runs on each machine's own cores. Under the steady load a server process used 0.8 cores,
and its machine 2.1. Machines differed: three lost more than a core to their hosts, and one had a round trip of 32 ms at p90.

The runs called the steps of `bin/scale-run` directly. Shard leaders then handed over to a replica on a much faster machine
about 24 times a minute in the steady run.

## Steady load

The run began with 1.50 billion edges and about 511 million nodes, and ended with 1.69 billion edges, 579 million nodes and
a giant of about 475 million. Writes were single payments of 1 to 4 edges; 34% of the edges merged and none was a repeat. It
served 299,985 edges/s and 40,006 queries/s for 600 s. Of 99 million answers none was wrong, and no request missed.

| Latency in ms | p50 | p99 | p99.9 | Max |
| --- | --- | --- | --- | --- |
| Write-then-check | 44 | 150 | 310 | 1,034 |
| The same with a negative answer, so outside the giant | 43 | 147 | 307 | 1,034 |
| Fresh read | 16 | 58 | 137 | 657 |
| The same of a just-merged component | 16 | 58 | 136 | 509 |
| The same with a negative answer | 16 | 61 | 142 | 657 |
| Listing of up to 1,000 members | 41 | 119 | 237 | 537 |
| The load generator's send delay, which the rows above include | 0.1 | 2.2 | 23 | 179 |
| Write-then-check with 12% merging edges and 50% repeats, for 70 s | 31 | 74 | 181 | 510 |
| Fresh read in that run | 13 | 41 | 101 | 200 |

The last two rows come from the run in which [a server was replaced](#adding-and-removing-a-server). Another machine led
the root then, so the share of merging edges is not the only difference.

**What limits it.** A write takes about seven round trips in sequence, and a fresh read three. A server sent 5,900 frames/s
in 9,200 packets/s. At that rate the tunnel's round trip has a long tail, and the three slowest machines, as gateways alone,
serve more than 1% of the requests. With a round trip of 2.3 ms and no queues, the simulation gives a p99 of 24 ms for
writes and 8 ms for reads. The [journal](large-cluster-latency.md) has the time of each step.

**The giant.** With 0.2.0, under the same load, one client listed and checked 710,000 members/s for 25 s. The p99 did not
rise: it was 149 ms for writes and 54 ms for reads. The median write went from 44 to 52 ms. The lister's process also generated a slice
of the load, and what limits it was not profiled. Three servers on one machine reach 1.7 million members/s
([journal](listings.md)). In an earlier build, `members --banned-only` listed the giant's 112,632 banned members
in 2.7 s.

In one run of 0.3.0 (commit 2495361) on 36 servers with 4 vCPUs each and the same load per server, one client listed and
checked **1.82 million members/s** for 60 s. The giant had 58 million members, and the round trip under load was 2.5 ms at
p50 and 11 ms at p99. The p99 was 58 ms for writes and 31 ms for reads. Without the listing it was 70 and 33 ms in the run
before, and 46 and 23 ms in the run after.

## Bulk load

Loaders sent requests of 3,000 edges, 34% of them merging, one at a time to each of their gateways.

| Loaders | Gateways | Edges | Seconds | Edges/s |
| --- | --- | --- | --- | --- |
| 22 | 132 | 1,005 million | 440 | 2.29 million |
| 6 | 144 | 310 million | 133 | 2.34 million |
| 1 | 120 | 46 million | 23 | 1.98 million |

At 2.3 million edges/s, 15 billion edges take 1.8 hours (extrapolated). For 45 s of the first row, 40,000 queries/s ran beside
the load. Fresh reads took 21 ms at p50 and 63 ms at p99, with no miss. That row also includes a server's return with an
empty disk. Its loaders flagged 9,957 of their own checks, because the slices were started out of step
([journal](bulk-load.md#slices-out-of-step)).

The limit is the root, which took 790,000 pairs/s. No thread of its leader was more than 56% busy, so we attribute the
limit to the leader's link, which sent 68 MB/s. No root replica needed a checkpoint to keep up.

**Give bulk loaders gateways of their own.** A gateway of a 200-server cluster admits about 2,600 edges at a time, or one
larger request. In this build, gateways that were loading refused 44% of single payments with 429. A quarter of the limit
now stays free for them, which has been tested only in simulation.

## Saturation

Closed loops of 15 s with 12% merging edges, 50% repeats, single payments and one query for each 7.5 edges. The smaller
clusters had four clients, and the one with 36 servers ran commit 8846231.

| Servers | Writes in flight | Edges/s | Queries/s | Write p50 / p99 | Round trip p50 of servers / clients | Bottleneck |
| --- | --- | --- | --- | --- | --- | --- |
| 9 | 4,000 | 159,000 | 21,200 | 60 / 115 ms | 4.9 / 5.5 ms | The packet rate of the tunnels: a server sent 23,500/s, and a client received 37,000/s |
| 36 | 4,800 | 167,000 | 22,300 | 70 / 112 ms | 4.5 / 11.9 ms | The clients' tunnels, at 39,000 packets/s. The servers' limit is higher. |
| 200 | 29,000 | 656,000 | 87,400 | 88 / 824 ms | 7.7 / 8.3 ms | The servers' tunnels, at 16,200 packets/s spread over 200 peers |

The bottlenecks are inferred: the round trip grew while no event loop was more than 60% busy.

**Only new nodes,** in requests of 2,000 edges, gave 748,000 pairs/s on 200 servers. The root's leader sent 80 MB/s, and its
stitching thread was 65% busy.

**The burst** was a closed loop of 60 s with 261 requests of 1,000 edges in flight, and one query for each 7.5 edges. It
served 1.26 million edges/s and 168,000 queries/s. Fresh reads took 76 ms at p99 and none missed, while 32% of the writes
were refused at least once. No report expired. The gateways' admission limit and the loaders' backoff set this rate, with
the tunnels at 11,000 packets/s and a round trip of 27 ms at p99. The root took only 151,000 pairs/s.

## Losing a server

Three servers were killed with `SIGKILL`, 12 s apart, under 300,000 edges/s and 40,000 queries/s with 12% merging edges. No
answer was wrong. In other seconds, the slowest write typically took 110 to 220 ms.

| Killed | Slowest write | Slowest read | Effect |
| --- | --- | --- | --- |
| A shard server and gateway | 392 ms, with its retry | Not separated from the misses | The 218 requests on its own connections failed |
| A relay | 319 ms | 95 ms | No miss |
| The root's leader | 860 ms | 614 ms | No miss. A new leader was known after 0.4 s. |

The longest interval in which no request succeeded was 230 ms.

## Adding and removing a server

Under the same load, on a graph of over 600 million nodes, a new server was added and the dead shard server was removed.
After 45 s all replicas had moved and the cluster was healthy. No request missed. The worst second had a p99 of 239 ms, and
the slowest write took 510 ms. From before the change until after it, 51 reads of 2,000 keys at one pinned version were equal.

With 36 servers and little data, a new server became a shard's leader while it was still warming up, and writes to that
shard took up to 1.9 s.

## Many servers on one machine

| Measure | Result | Source |
| --- | --- | --- |
| An idle server among 200, median (maximum) | 0.7% (1.3%) of a core and 103 (120) MiB | [Journal](idle-servers.md) |
| Starting those 200, on 18 shared cores | 52 s | The same |
| [History checker](../docs/internals/history-checker.md), 200 servers on 28 cores, a local cluster without TLS | Passed: 1.0 million successful responses and 12 faults of ten types | [Journal](history-findings.md) |
| History checker, 1,000 servers on 117 machines with TLS and tokens | Passed: 1.6 million successful responses and three compound faults | [Journal](thousand-servers.md) |

The faults of the 1,000 servers were a kill of the root's leader and of three shards' majority, a pause of two machines, a
partition that cut off the root's leader, and power losses of a machine with ten servers and of the root's majority. The machines
were saturated during each sweep, so that run shows safety and progress, and not failover times.

Where the servers of a cluster with relays share hosts, their timers run longer: a write waits up to 40 ms to share a version,
and a failover takes up to 320 ms more ([journal](shared-machines.md)).

## The three failures of scale

**The merge step does not collect edges.** Only merging edges reached the root, and its memory did not follow the graph.

| Load | Edges/s | Pairs/s | Share | Window, at most | Backlog, at most |
| --- | --- | --- | --- | --- | --- |
| Burst, 12% merging | 1,257,000 | 151,000 | 12.0% | 120 MB | 10 MB |
| Steady, 34% merging, 579 million nodes | 297,000 | 100,000 | 33.8% | 122 MB | 8 MB |
| Bulk load, 34% merging, up to 370 million nodes | 2,319,000 | 788,000 | 34.0% | 124 MB | 32 MB |

**The giant swamps no machine.** It held 82% of the nodes during the steady run.

| Servers with shards | Mean | Busiest | Ratio |
| --- | --- | --- | --- |
| CPU of the process, in cores | 0.81 | 0.93 | 1.15 |
| Frames sent a second | 5,980 | 7,370 | 1.23 |
| Label index | 514 MB | 517 MB | 1.01 |
| Resident memory | 3.15 GB | 3.35 GB | 1.06 |

Both tables lack the samples of two of the 181 servers with shards, whose machines were lost after the last run.

**Versions do not mix.** From before the burst until after it, 1,000 keys were read 48 times at one pinned version. Every
answer equaled the first, while all of those keys had another answer at the latest version.
