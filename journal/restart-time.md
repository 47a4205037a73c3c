# The time from a restart to service

A later entry replaced the rebuild of the label indexes by [snapshots](label-snapshots.md).

**Problem.** After a power loss of all machines under load, writes stopped for 24 to 28 s on saturated 2-core machines. A
restarted server opened its port after 8.7 s. An added server stalled a shard for 1.9 s.

**Method.** Three servers on 6 cores of a 32-core VM, with 10 million edges in tmpfs and `bench --rate 20000 --batch 20` on 2
more cores. All get `SIGKILL` and lose their markers. The time runs from `cluster start` to the first write to every shard.
Other work shared those cores, so only neighboring runs are comparable. The power loss on separate machines was not repeated.

## Where the time goes

The guess was that the 6 s of warm-up before the port opens explain most of it. But with 0.2.0 the first write came 0.4 to 7 s
*after* the port had opened. The recovery is bound by CPU time, and the warm-up and the heap's preallocation took its cores.
The warm-up lost too: it served 513 to 1,540 requests instead of the 5,414 of a new cluster.

Without a warm-up, the first log line came after 3.2 s, and the first write after 8.8 s. Each server had used 10.5 to 11.7 CPU seconds:

| Work | CPU seconds |
| --- | --- |
| The JIT compilers | 2.8 to 3.6 |
| Rebuilding the label indexes from their histories | 2.2 to 2.5 |
| The event loop: reading and replaying the log | 1.7 to 1.9 |
| Restoring the root's window, and merging edge runs | 1.4 to 1.9 |
| The JVM's start and the configuration | 1.1 to 1.2 |

No part dominates, so only the order was changed.

## Recover first when nobody else serves

| Option | Verdict |
| --- | --- |
| Always open the port first | A client with failover would use a cold server although warm ones are up: a p99 of 1.3 s instead of 0.3 ([measured earlier](jit-warm-up.md#a-restart-under-load)). So one restarted server still opens its port after the warm-up. |
| Open it first, and refuse with a 503 meanwhile | A 503 claims that a majority is lost |
| Infer an outage from the absence of a root leader | A small cluster elects one within a second, and a message for it would cost the rolling upgrade |
| **Try to connect to other servers' HTTP ports** | Chosen. It asks exactly whether clients have an alternative. A firewall makes every restart look like an outage. |

| Seconds, in alternating runs | Port open | First write |
| --- | --- | --- |
| 0.2.0 | 9.3, 9.3, 9.5 | 10.5, 10.0, 13.1 |
| Recovery first, with a faster label index too | 6.4, 7.5, 8.7 | 7.2, 9.4, 11.9 |
| One build, warm-up first | 9.0, 8.7, 8.8 | 10.2, 11.1, 11.9 |
| The same build, recovery first | 7.8, 8.5, 7.2 | 11.5, 10.4, 8.8 |

Under load the order alone gains about 1 s on average, which is within the noise. A series at a time when other work took those
cores shows only that noise: 12.3, 23.9 and 17.4 s with 0.2.0, against 34.8, 19.5 and 10.8.

## The tail after a full restart

The first load after a restart of all servers had a write p99 of 144 ms. The cause is the same competition: the warm-up is
bounded by time, and got little of it. Here all servers were stopped and started with 2 million edges, under 100 edges/s. Then
30,000 edges/s began 17 s after the stop. The two orders alternated in one build, on quiet cores.

| | Warm-up first | Recovery first |
| --- | --- | --- |
| From the stop to an open port | 10.4, 10.4 s | 7.2, 7.8 s |
| Requests of the warm-up | 1,284 and 698 | 12,856 and 11,224 |
| Write p99 of the first three seconds of load | 129, 58, 29 and 100, 67, 26 ms | 41, 22, 10 and 27, 12, 7 ms |
| Write p99 of the light load, in each second of the warm-up | No service | 17 to 121 ms |

An earlier pair on busy cores, against 0.2.0, went the other way: 214, 155 and 145 ms against 119, 100 and 54. Its warm-up ended just as
the load began. Heavy load that is already waiting meets cold code in any case. One more cause remains: the server that recovers first
wins every election, and leadership spreads out again only 5 to 10 s later.

## No leadership during the warm-up

A leader that must leave its shard hands over as soon as the new replica votes, which was 1.8 to 2 s after the new server's start.
A server that is warming up now reports its replicas as not caught up, so they are promoted only afterwards. The messages are
unchanged. The price is that redundancy returns up to 6 s later when a dead server is replaced.

| A fourth server joins under 10,000 edges/s | Leads a shard | Slowest write |
| --- | --- | --- |
| 0.2.0 | 1.4 and 1.2 s before its port opens | 177, 151 ms |
| Now | 0.1 and 0.2 s after | 71, 75 ms |

The stall of 1.9 s was not reproduced at this load. A new replica of the root is still promoted during the warm-up.
`SlowLeaderTest` covers a restarted server.
