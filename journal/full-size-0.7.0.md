# The real graph with release 0.7.0

## Questions, written before the runs

One machine has neither a packet cost for each machine nor the tail of many uneven machines, and cannot hold the data.

| Question | Smallest cluster that answers it |
| --- | --- |
| Do an expiry and a retention end, and fit the disk and the memory, at the real graph's data for each server? Do the steps of the large run work? | 9 servers and 2 clients |
| What do the changes to the coordination gain against 0.6.0, each alone? | 120 servers, the fewest with dedicated relays and sparse links, and 14 clients |
| With 2 billion nodes and 15 billion edges, does every check with `nearestBan` get its answer, and where does the time go? What do a splitting removal, an expiry, a retention, a pause of a relay's members and a kill do to the checks at the full rate? | 200 servers and 24 clients |

## The rehearsals

**Nine servers** held 250 million edges each, with the code from before the speed work. A check took 14 / 41 ms. An expiry took 365 s, at a write p99 of 53 to 83 ms. A retention had not ended after 6 minutes, at 55 ms,
and its estimate of the remaining time grew. [operations-at-full-size.md](operations-at-full-size.md) continues from there.

**120 servers** compared the builds ([commit-path.md](commit-path.md)), and then loaded 700 million edges. The filter of the nodes near bans was ready 8 s after the first searches, and a check with its search took 28 / 101 ms.
0.03% of the searches passed `maxVisited`, all from a few busy accounts, and an expiry discarded the filter. Both were changed before the large run ([ball-filter.md](ball-filter.md)). The expiry took 33 s, and the retention 102.

**Both rehearsals reported wrong sizes of the giant, from my own schedule.** A load generator's JVM needs up to 13 s to start on these machines. On nine servers one of two missed its start time and exited, so the other's next runs expected
edges that nobody had written. After those were written, 420 s had no wrong answer. On 120 servers, two runs overlapped, because the sample of searches took longer than planned. Three answers at the end of the first had a giant that already held edges of the second.
Seven clients of the second counted up to 432 wrong answers each in its first seconds, while late slices were still finishing the first. **Their reports were lost, so that cause is inferred.** The large run had a barrier between its runs, and no wrong answer.
A late generator now joins within the warm-up, and the sample's verification has a deadline that reaches its parallel reads.

## The table

[docs/scaling.md](../docs/scaling.md) has the results and the method. Commit cb67d8e5 ran on 200 servers. The "before" is [the table of 0.6.0](where-the-time-goes.md#the-real-graph-again), whose machines were noisier, with an echo of 3.3 / 26 ms. Times are in ms.

**The limit is 8.9 ms:** three round trips of 2.8 ms and a sync of 0.5. The typical check took 26, which is 3.0 times that, or 9.4 round trips. A search adds no necessary round trip for a negative answer, and about four for a path, beside the commit.

| Phase | Typical | Slowest 1% | p99 that half of the servers reach | 90% of them | The last |
| --- | --- | --- | --- | --- | --- |
| **Without searches:** write-then-check, at the client | 26 | 94 | 65 (of the clients) | 92 | 367 |
| At the gateway | 22 | 67 | 66 | 95 | 193 |
| Lookups | 4.1 | 25 | 24 | 32 | 74 |
| Commit, from the append to the assignment | 16 | 44 | 43 | 70 | 131 |
| of which the shard's queue | 1.7 | 11 | 10 | 19 | 56 |
| of which the shard's commit | 2.8 | 14 | 13 | 24 | 49 |
| of which the assignment, through the relay and the root | 9.6 | 24 | 24 | 31 | 49 |
| of which the root's queue, and its commit | 1.2, 2.0 | 2.9, 5.2 | | | |
| A read's version round | 8.5 | 25 | 24 | 40 | 116 |
| An ICMP echo | 2.8 | 20 | 17 | 27 | 71 |
| **With searches:** write-then-check, at the client | 49 | 195 | 192 (of the clients) | 201 | 238 |
| At the gateway | 41 | 202 | 203 | 241 | 994 |
| Lookups | 9.2 | 49 | 46 | 62 | 574 |
| Commit | 22 | 69 | 70 | 87 | 248 |
| The search's time after the commit | 0.2 | 112 | 113 | 141 | 921 |
| An ICMP echo | 3.2 | 24 | 20 | 32 | 85 |

| The median machine's 4 cores | Without searches | With searches | With searches, before the filter was ready |
| --- | --- | --- | --- |
| Computing: the server's threads | 1.17 | 1.36 | 1.60 |
| Sending: the tunnel and the kernel's workers | 1.19 | 1.19 | |
| Waiting for the disk | 0.06 | 0.04 | |
| Withheld by the host | 0.27 | 0.19 | 0.23 |
| Idle: waiting for other machines | 1.28 | 1.08 | 0.85 |
| Seconds in each second that threads waited for a processor: the server's, and the others' | 0.6 and 2.4 | 1.1 and 4.2 | |
| Million frames/s in the cluster | 1.38 | 1.56 | 2.04 |
| Million reads of nodes a second | | 0.125 | 1.38 |

**The last ones were slower machines.** Five of the six slowest gateways without searches lost over a core to their hosts, and all six served under a third of the mean load. Two client machines had a p99 of 194 and 367 ms, where 18 of the 24 had
63 to 68. They decide the p99 of all requests. There was no fault.

**A pruned search read 3.6 pages,** against 496 nodes without the filter. The other checks' lookups still became twice as slow. The run with searches came 3 minutes after the load and the other 9, so merges had a share in that: 0.22 cores against 0.14.
During the later expiry, the quiet seconds with searches had a p99 of 120 to 160 ms.

## Each change alone

| Change | Gain | Record |
| --- | --- | --- |
| The filter of the nodes near bans | In this run, on the same data and build: 19.6% of the payments missed before it was ready, and 1 of 5.4 million after. The median fell from 130 to 49 ms. | [ball-filter.md](ball-filter.md) |
| Delayed routings | None that three turns on 120 machines resolve | [commit-path.md](commit-path.md) |
| A backup relay, and clients that pass over slow servers | Together 0.58 times the median client's p99. They were separated only in the simulation. | The same |
| The key fence | A splitting removal took 1.4 to 1.7 s without a miss, against 19 to 36 s with 0.8% | [key-fence.md](key-fence.md) |
| Small HTTP checks on the protocol loop | See below | [http-offload.md](http-offload.md) |

On a quiet 32-core machine, whose host nevertheless withheld 4 to 64 s in a run, the last change (5d15e707) and its parent took turns with
`bin/benchmark --protocol http --server-cpus 10-31 --client-cpus 0-9 --threads 9 --preload 6000000 --rate 300000 --warmup 20 --duration 15 --connections 8192`. The write p99 was 27, 70 and 25 ms, against 45, 38 and 713.
The read p99 was 20, 25 and 13, against 39, 34 and 58. With nine threads, the generator's receive delay was under 3 ms. With its default of six it had been 29 to 57 ms, so the earlier comparisons with 0.5.0 partly measured the generator.

## What broke

| Finding | Cause | Outcome |
| --- | --- | --- |
| The filter was ready only 131 s after the first searches, against an estimate of 60 to 100 | It is built on demand, and its 65 million reads compete with the unpruned searches, which saturate the machines. The copies took 18 s of that. | [Open](bugs/searches-without-the-filter.md) |
| After the expiry's switch, 19% of the payments missed in each of the run's last 9 s | The builder checks every known hub again, because a removal by age lists nothing | The same |
| 75,600 payments missed in the 4 s after the builder's kill | No filter covers a new ban until a successor takes over | The same |
| 2,967 payments missed in two seconds of the expiry, without an injected fault | Not found. The logs kept only their last lines. | Open |
| Single searches passed `maxVisited`, about one in 5 million outside those events | Not examined; probably the busiest accounts | Open |
| 15,000 payments and 421 reads missed while 14 consecutive servers were paused for 3 s | Probably shards with two replicas among them, which is a lost majority. No answer was wrong afterwards. | Not examined further |
| The searches' lag had a p99 of 2.8 s, and 3.8 beside the expiry | The filter follows the rounds of shipping by its own jobs | A `maxLagMillis` of 2,000 was not tried at this size, and would often wait |
| The expiry's catch-up took 12 s | | One attempt and one pause, without an abort |
| The retention took 520 s, against an estimate of 390 | The slowest server's rewrite. Bases took 85 s, the labels' rebuild 30, the rewrite 370 and the purge of files 35. | No miss. The largest directory grew to 12.6 GB. |
| The servers logged over 10,000 silent links, and the root avoided about 60 servers as slow | The hosts' stalls, and the start of 200 servers at once | Not examined |

## What stands in the way

| Target | Result | Obstacle |
| --- | --- | --- |
| Under 0.1% of the searches unanswered | Met once the filter is built. Over the 620 s with a pause, three kills and an expiry it was 0.4%. | The three open cases above |
| With searches, 1.5 times the plain p99 | 2.1 times | A path takes four sequential reads, 81 / 282 ms. The tunnels' queues grow with 13% more frames: their threads wait 4.2 s in each second. |
| A median of 8 round trips | 9.4 | Six round trips at their mean, which is 1.4 times their median. Only a shorter protocol changes that, and it breaks the recovery checks ([commit-path.md](commit-path.md)). |
| 0.7 times the p99 of 0.6.0 | 0.73, and 0.58 for the median client | Stalls of the clients' own machines |
| HTTP as in 0.5.0 | Missed | One HTTP thread for a server of 4 cores is saturated ([http-offload.md](http-offload.md)) |
| Twice the p99 during an expiry and a retention | Met on these machines: 1.4 times with searches, and 0.9 times (1.15 for the median client). Their own tail hides stalls of a few ms. | On one machine both are unmeasured after their changes |
