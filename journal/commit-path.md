# The plain check on stalling machines

## The problem

On 200 machines a write with its check took 37 / 156 ms at an echo of 3.3 / 26 ([where-the-time-goes.md](where-the-time-goes.md#the-real-graph-again)). The targets were 8 round trips at the median
instead of 11, and 0.7 times the p99. Three things were unexplained: 16 ms of a commit's 23 lay outside both Raft commits, leaderships changed 5 to 20 times a second, and clients hedged nearly their whole budget.

**The p99 of the median client fell to 0.58 times on 120 machines, and that of all requests to 0.73 times. The median did not change.**

## A network that reproduces it

`TrafficMeter --loaded-network` gives each machine one queue, which costs 28 µs a frame and 8 ns a byte in each direction, and a wait for a core that grows with that load. Each machine stalls, with its process, for a
log-normal share of the time: 6% at the median and 17% for every tenth. The clients have such machines too, receive the routings, and use the Java client's own estimates. The parameters were fitted to the echo alone.

The simulated runs below use `TrafficMeter 100 150000 20000 --loaded-network --preload-requests 40 --warmup-millis 1500 --millis 1500`, with temporary switches. Times are p50 / p99 in ms.

| Step, before the changes | 200 machines | 120 machines | Simulation, seed 3 | Seed 5 |
| --- | --- | --- | --- | --- |
| Echo | 3.3 / 26 | 2.5 / 19 | 3.1 / 41 | 3.0 / 29 |
| Write-then-check, at the client | 37 / 156 | 27 / 103 | 29 / 247 | 28 / 102 |
| Its p99 for the median client | | 98 | 81 | 74 |
| Lookups | 5.5 / 33 | 3.4 / 26 | 3.4 / 20 | 3.3 / 17 |
| Commit | 23 / 74 | 17 / 90 | 21 / 64 | 21 / 49 |
| The shard's commit | 3.6 / 16 | 2.6 / 13 | 3.6 / 12 | 3.6 / 10 |
| The root's commit | 3.7 / 8.4 | 2.5 / 7.4 | 4.1 / 7.5 | 4.1 / 9.4 |
| A read's version round | 11 / 42 | 8.1 / 49 | 9.2 / 33 | 9.2 / 29 |
| Fresh read, at the client | 17 / 121 | 13 / 56 | 13 / 235 | 13 / 75 |
| Share of the calls that clients hedged | 4 to 5% | | 2.9% | 3.0% |

The model's tail is lighter in the commit. It avoids about 1% of the servers as slow, where 200 machines avoided up to 19%. Its workers take too long for a root entry above 4 KiB, so with 200 servers its root commits in 6.5 ms.
In seed 3, one of the 13 clients stalls for 40% of the time, and decides the p99 of all requests whatever the servers do. Real runs have that too, so the median client's p99 is the figure to compare.

## The three questions

**The 16 ms are two more round trips and three short queues.** I expected a long wait in the protocol, because the meter showed 29 ms with `--delay-micros 500`. But that setting has a round trip of 4.3 ms, not of 1. The new steps
`shard_queue`, `root_queue` and `assignment` divide a check on 120 machines, with the changes:

| Step | Round trips | p50 | p99 |
| --- | --- | --- | --- |
| Echo | 1 | 2.4 | 16.6 |
| **Write-then-check, at the client** | 6 | 23.6 | 62.9 |
| At the gateway | 5 | 20.0 | 46.8 |
| Lookups, the slowest of about two | 1 | 2.8 | 14.9 |
| Commit | 4 | 14.6 | 33.6 |
| of which the wait of an entry's first write for the entry in flight | | 1.6 | 7.6 |
| of which the shard's commit | 1 | 2.5 | 9.8 |
| of which the assignment | 3 | 9.8 | 23.4 |
| of which the wait of an entry's first report at the root | | 1.5 | 4.5 |
| of which the root's commit | 1 | 2.9 | 7.1 |

A relay also holds a report for 0.7 ms on average. So the queues are about 3 ms. The rest is skew: the median of a sum of twelve trips is near the sum of their means, and by subtraction that is 1.4 times the sum of their medians.

**A change of leader was cheap, and telling the clients was not.** Each server sent each client the whole routing, 10 KB with 200 servers, within the same 20 ms. With 200 simulated servers of which five a second became avoided for a moment:

| 200 servers, seed 1 | Routings a second | Write p50 / p90 | Read p50 / p90 |
| --- | --- | --- | --- |
| No changes of leaders | 0 | 33.1 / 50.5 | 15.2 / 28.9 |
| Changes | 43,825 | 41.8 / 71.3 | 20.7 / 50.0 |
| Changes, with delayed routings | 1,875 | 33.9 / 53.3 | 15.3 / 29.1 |

On 120 machines, where a client gets a third of those bytes, the delay gained nothing that three turns can resolve. Avoidance itself pays: a margin of 1 ms instead of 5 avoided seven simulated servers, and took the median client's p99 from 72 to 60 ms.

**The hedges are worth their budget.** The estimate of the 98th percentile forgets within 100 ms at 5,000 calls a second, so it is too low when a stall begins. A slower one, of the 96th, halved the hedges, and raised the median client's p99 from 72 to 77 ms.
Hedging only a call that a later one has overtaken gave 78. Neither was kept. Relays and root replicas got calls because a client that has no usable replica takes any server. They are now marked as avoided.

## What was built

| Change | Design |
| --- | --- |
| Delayed routings | A server publishes at once whether it is avoided itself, and the list of servers. Other changes wait for a random time, up to 4 s with 200 servers. |
| A backup relay | The servers' commits had twice the p99 of their version rounds, which take the same route but are hedged. A relay that is 100 ms behind and still delivers trips no timeout. Now a member that hears of a version from a lookup, and lacks it 3 ms later, also uses a relay of another group for 20 ms. |
| Clients pass over slow servers | A gateway is in a check's path for all of its duration, and any other can replace it. A client counts which servers answer its slowest tenth of checks, and leaves out up to a quarter of them. That costs no frame while a replica of the source takes the call. |
| A budget for hedged lookups | See below |

| Simulation: write p99 and read p99 of the median client | Seed 3 | Seed 5 |
| --- | --- | --- |
| Before | 81, 47 | 74, 44 |
| The backup relay, alone | 72, 44 | 69, 41 |
| Clients pass over slow servers, alone | 65, 37 | 55, 34 |
| Both | 54, 33 | 52, 33 |

Both add under 2% to the frames. The medians stay within 0.6 ms.

**On 120 machines,** with 14 clients, 170,000 edges/s and a new graph, three resident clusters took turns in varying order. The median machine lost 0.2 cores to its host. No answer was wrong. The backup relay was not run alone.

| Build | Write p50 | Write p99 | The same for the median client | Read p50 | Read p99 | The same for the median client | Echo p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0 | 27, 24, 23 | 103, 94, 82 | 98, 88 | 13, 12, 12 | 56, 57 | 70, 68 | 19, 20, 20 |
| Delayed routings (939448e2) | 27, 30, 23 | 105, 121, 93 | 89, 91, 72 | 14, 15, 11 | 71, 92, 65 | 72, 63, 50 | 22, 20, 19 |
| and both changes above (5c2f58ab) | 31, 24, 25 | 69, 63, 108 | 66, 49, 51 | 14, 11, 12 | 41, 45, 90 | 43, 34, 34 | 25, 17, 17 |

The servers of 0.6.0 were stopped too early in their last turn, so its 82 is the median of its seconds' p99s. In the turn with 108, one client's own sends were 42 ms late at p99, and its writes took 260 ms. Eleven of the 14 clients had 49 to 56.
The median is 9.3 to 10.9 echoes in all turns of 0.6.0 and of the last build.

**Hedges kept a busy shard saturated.** With 200 simulated servers and a small graph, one account's shard gets 4 to 6% of the calls. Before the changes that saturated its gateway, which refused 3.5% of all calls. With them the clients moved to its replicas, and once all
three were slow, every gateway hedged its lookups among them repeatedly. The queues then grew without end. That the changes made this case worse showed only at 200 servers.

| 200 servers, seed 1 | Hedged lookups a second | Write p50 / p99 | Read p50 / p99 |
| --- | --- | --- | --- |
| Before all changes | 81,000 | 33 / 192 | 15 / 773 |
| The changes above | 177,000 | 33 / 899 | 15 / 803 |
| and a client sends no server over 1.5 times its share (not kept) | 251,000 | 34 / 1,142 | 15 / 46 |
| and hedges back off four times as fast (not kept: with the limit on shares, 648 ms) | 16,000 | 33 / 99 | 15 / 53 |
| **and a gateway hedges at most a fifth of each shard's lookups** | 16,000 | 33 / 68 | 15 / 43 |

The rows had warm-ups of 0.5 to 1.2 s. The budget changed nothing with 100 servers. It came after the runs on 120 machines, whose busiest gateway had 2.6% of the edges, and which did not saturate.

**Small clusters** use none of this: the thresholds are 24 servers for the clients, 25 for routings, 49 for relays and 100 for the budget. They only record three more durations for each log entry. A 32-core machine, whose host
withheld one to two cores, could not tell the builds apart. Six servers at 300,000 edges/s had write p99s of 319, 59 and 22 ms before, and of 14, 33 and 28 after. Three saturated ones served 261,000, 277,000 and 490,000 edges/s before, and 476,000, 294,000 and 313,000 after.

## Why it is safe

A backup relay carries copies of reports and of version updates, which the network may duplicate and reorder anyway. The root accepts a report only if it continues the shard's cut. A member takes an update from the backup only if it continues its stream, so
no cache sees a gap, and a relay drops its stored updates with a lost history. The other changes only choose servers and times.

The first build did not pass on updates without a new version. The assignment of an entry without writes is in one of those, and all later ones waited for it. `BackupRelayTest` found that, and the meter had not.
The root answers a repeated report with its assignments, which would cost it a frame for each late copy. At first it ignored every relayed report that it had assigned. But a leader that has lost an update in a change of its route sends just such a report,
and then waited for its timeout of 50 ms. Two payments of `DeadlineTest` missed their deadline. The copies of a hedge now have their own type. The runs on machines preceded that.
150 seeds with relays passed on a temporary build that hedged at random, 37,000 times in all.

## What failed at the median

| Variant, in the simulation | Frames | Write p50 |
| --- | --- | --- |
| Default | 633,000 | 28.1 |
| Two shard entries in flight | 668,000 | 28.3 |
| Relays pace at twice the interval | 619,000 | 27.6 |
| A relay lags after 1.5 ms | 636,000 | 27.9 |
| Two shard entries and four root entries in flight, on an earlier model whose default had 611,000 and 29.6 | 675,000 | 30.2 |

Each queue that gets shorter adds frames to the relays and the root's leader, which lengthen every trip by as much. Real machines had [shown the same](write-path.md#each-change-alone).

## What stands in the way

1. **Six round trips at their mean take as long as 8.4 median ones,** before any queue or sync. So the target of 8 needs a round trip less, and the goal of 6.4 two. The candidates were not built:

   | Candidate | Gain | Obstacle |
   | --- | --- | --- |
   | Lookups beside the shard's commit | One round trip | A report must wait for the lookups of all earlier payments in its log, or leave holes in the cut, which is a new format of the log, the root and the recovery checks |
   | Followers report, once the leader has synced | Half a round trip, less a sync | Twice the reports on the relays, whose load decides the trips |
   | Redundant payments end at the shard's commit | Three round trips for most payments | Their version would not list their edges, and the root's cut would not cover every acknowledged write |

2. **A client's own machine.** One stalling client in 14 decides the p99 of all requests, and no server is in that delay.
3. **The root's leader has no backup.** Each of its stalls delays every check.
