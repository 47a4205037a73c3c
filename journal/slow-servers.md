# Keeping work off slow servers

## The problem

On 200 machines, one machine's median round trip ranges from 1.7 to over 6 ms for minutes, and the slowest few decide the p99
([large-cluster-latency.md](large-cluster-latency.md)). Only shard leadership moved, by comparing the latency of each server's
own lookups. That depends on the work that a server has, so it reacted to its own moves: 240 handovers in 10 minutes. A slow
relay or root leader stayed.

## The measure

| Option | Verdict |
| --- | --- |
| The latency of a server's own lookups | The former design, see above |
| A shard's leader compares its followers' acknowledgement times | Not built. It judges neither leaders, relays nor root replicas, so a second measure is needed for those, and it has no samples under a load of reads. |
| Each server probes four peers, 20 times a second in all, and reports one number | Chosen. It is the same for every role and size, and costs 40 frames/s for each server, which sends 5,900 under full load. |

The number is the mean over 2 s to the faster half of the peers, without each peer's longest sample. So neither a slow peer
nor one pause counts, even among three servers. Peers are of the same zone if it has three servers, and the root compares a
server with the higher of the cluster's median and its zone's. A zone of one server cannot be told from a slow server. A slow
disk is not measured: reads do not wait for it, and two replicas commit without it.

**What failed.** The first version timed a probe from when it was sent. On six real servers, one of which was stopped for 20
of every 25 ms, it measured 0.5 to 1.2 ms, because that server sent probes only while it ran. Timed from when the probe was
due, it measures 6 to 15 ms.

A server that is slow only while it has work would be released and avoided in turn. So the hold time doubles with each
relapse, which leaves six moves in 10 minutes (`SpeedPolicyTest`). Relays and root replicas get four times the frames of
others, so they are compared with the relays' median, and at most a third of each kind is avoided.

No relay is kept spare. The members of an avoided dedicated relay spread over the other 13, each of which gains one.

The root's leader moves only once it is slow, and then to the fastest replica. Moving it whenever another is faster was not
built: its own frames may lengthen its round trip, and the simulation cannot show that.

## Gains in virtual time

`SlowServerMeter 200 15000 4000` runs 200 simulated servers with a round trip of about 3 ms. When they are uneven, every tenth
has 5 to 10 ms. Servers take no CPU time, and the load is a twentieth of the target. Each row is 3 s of one run, p50 / p99 in ms.

| State | Write-then-check | Fresh read | Avoided |
| --- | --- | --- | --- |
| Equal servers | 25.1 / 33.6 | 7.9 / 12.4 | 0 |
| Uneven, first 3 s | 26.6 / 54.5 | 8.2 / 30.0 | 0 |
| Uneven, after 6 s | 24.5 / 38.4 | 7.7 / 15.4 | 15 |
| 20 ms more on a shard's leader: first 3 s, next 3 s | p99 75.0, 37.3 | p99 15.8, 14.6 | 17 |
| The same on a relay | p99 61.5, 36.6 | p99 27.5, 14.3 | 18 |
| The same on the root's leader | p99 88.8, 35.4 | p99 34.2, 14.2 | 19 |

A temporary build switched the parts on one after another, in one run on the uneven servers:

| Part | Write p99 | Read p99 |
| --- | --- | --- |
| None | 54.8 | 30.8 |
| Requests go to other gateways | 49.4 | 29.9 |
| Lookups go to other replicas | 47.0 | 30.8 |
| Shard leadership moves | 43.4 | 31.8 |
| 20 ms more on a relay | 59.5 | 35.0 |
| Members leave that relay, and one that was slow already | 34.0 | 14.1 |
| 20 ms more on the root's leader | 82.5 | 34.4 |
| The root's leadership moves | 33.9 | 13.4 |

Both runs precede the change to the timing of probes, which matters only for a server that stalls. The choice of the
read-version quorum was not measured alone.

## Six real servers

One run on a busy 32-core host, at 5,000 edges/s. The root's leader was stopped for 20 of every 25 ms. The write p99 of each
second went from about 21 ms to 107, 86, 371 and 95, and was 13 to 40 ms from then on. The 371 ms is the second of the
transfer, in which the starved server took 130 ms to hand over. In 20 s of saturation at 215,000 edges/s, round trips were 0.5
to 2.1 ms, and no leader changed.

## Two modes that had no measurement

Both use `TrafficMeter` with 200 servers, and both stay.

| Mode | Load | With | Without |
| --- | --- | --- | --- |
| A late read-version round asks a backup relay before the root | Uneven servers, 15,000 edges/s, 40,000 queries/s | 20,700 frames/s on the root's leader, read p99 31.9 ms | 39,000 frames/s, 28.9 ms |
| One shard entry in flight with relays | 300,000 edges/s, 40,000 queries/s | 1,625,000 frames/s, write 20.9 / 25.0 ms | 1,736,000 frames/s, 20.4 / 24.5 ms |

Frames are free in the simulation, but on real machines the packet rate lengthens every round trip.

## 200 machines

The margin in the runs above was half of the reference, and at least 2.5 ms. Under full load on real machines that avoided a
third of the servers and was slower than avoiding none. It is now half of the reference plus 5 ms
([write-path.md](write-path.md)).

## Spare relays and the root's leader

Every write passes a relay twice, so a relay that is 4 ms slow matters, and the margin of 5 ms kept it. A relay or root replica
without shards is now slow at a third, and at least 1 ms, above the relays' median for 5 s. Up to a third of each kind then
rest as spares, and the root's leadership moves to its fastest replica. On 200 machines, a temporary build with that factor took
29.5 to 31.0 ms at p50 against 31.2, and 85 to 93 ms at p99 against 82 ([write-path.md](write-path.md)). So only the median gained,
by little. The longer suspicion is a guess, meant to keep a change of the root's leader rare.

Not built: choosing the relays among all servers, as the model did. Those have shards, and the set of dedicated servers is
part of the founding placement, which is a storage format.

## A server that stalls

A simulated server that stalls for 18 of every 25 ms was avoided within 4 s in only 8 of 20 seeds. Its mean delay of 6.5 ms is
barely above the margin, and taking the faster half of the peers selected the low samples.

| Change, each on top of the one before | Seeds of 20 |
| --- | --- |
| The probes' send delays are pooled over all peers | 11 |
| A suspicion lasts while the excess is above half of the margin | 13 |
| The send delay counts twice, because a reply follows its probe too closely to meet a stall | 20 |
| The four longest send delays are left out, instead of one | 20 |

With one left out, a leader that paused for 20 to 150 ms every 0.8 s counted as slow and lost its groups
(`DeadlineTest.stallsOfBusyHostCauseNoElection`). Leaving out four equals the tolerance before the pooling, one sample for
each peer, and that test passes with 20 of 20 seeds.

## Slow zones and disks

A zone whose links got 30 ms slower made every check miss while the status was `HEALTHY`, because a server probed only its own zone and was compared with it.
A slow disk went unnoticed until a restart made it part of the majority. Both now pass through the same verdicts, each with its own cause.

| Option for zones | Verdict |
| --- | --- |
| Mix other zones into the server's one number | Not built. The faster half of the peers would still be the zone's own. |
| Report every link, and find the slow end at the root | Not built. The report grows with the zones. |
| Report the round trip to the nearest zones that make a majority | Chosen. It is what a leader there would wait for, and only the slow zone sees it rise. |

At first every server probed the other zones, which added 40 frames a second to each. Five servers of each zone give as good a median.

The limit of a third of the servers would have left part of a zone in service among 5 or 10 servers, so a zone is avoided whole.
`AvoidedServerTest` gives the late traffic in virtual time, for a round trip that grows by 30 ms:

| Servers | 3 | 5 | 6 | 9 | 10 | 9 with relays | 30 with relays |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 1.6 | 2.1 | 1.7 | 1.7 | 2.1 | 2.1 | 2.5 |

One run had nine real servers on a busy 32-core host, behind a proxy that added 30 ms in each direction, at 60 payments a second. 2.0 s of traffic missed 50 ms, and then 0.2% of it.
Two later runs missed 1.7 and 2.5 s in the first 15 s. No payment missed 100 ms in the rest of that time after the first 1.8 s.

A zone that has always been distant cannot be told from one that became slow before the measurement began. Avoiding it is right either way, but it would block
rolling restarts for good, so the operator declares it. A test that required such a zone to keep its leaders now has evenly distant zones.

The sync time comes from the histogram that the log already fills, so a disk costs no probes. A restart is blocked by the current latency and not by the verdict, whose
hold time of up to 320 s would outlast the fault.
