# Two tiers

**The tiers are removed.** Commit 737e6eb0 is the last that has them, with their manual in `docs/internals/tiers.md` and `docs/sizing.md`. Commit 1057bfb7 removes them.

**Problem.** On 200 small machines the tail of a check follows packets and slow machines. The same load on 36 of them had 0.68 to 0.90 times the p99 and a seventh of the frames
([where the time goes](where-the-time-goes.md)). But 36 machines cannot hold the edges of the target graph. Its labels take 51 bytes a node, which is 102 GB for each copy.

## Options

| | Design | Why not |
| --- | --- | --- |
| A | Label shards and edge shards, each with its own mapping of keys | Loads, audits, removals, listings, exports, retention and increments all read a key's edges and its label from one replica. An existing cluster could convert only by an export. It was not built. |
| B | Keyless log shards on a narrow tier, and Raft learners without an edge store for the labels | More shards change the shard count, which is part of every format. Learners would receive every shipment only to drop it. It was not built. |
| C | Some of the existing servers get the checks, and keep *mirrors* of the labels outside Raft | Chosen |

Two facts in the code made C small. Any shard can log any payment, so a label server needs no new shard: it already leads one. And a replica's labels never came from its Raft log, but from the root's deltas,
so a mirror is the same `DeltaFollower` without the log. Only the chunks of loads, removals and retentions come from the log, and a mirror fetches those.

So the tier is routing and a cache. No replica moves, no safety argument changes, a cluster converts in both directions while it serves, and a slow server is swapped by copying 7 GB of labels instead of moving shards.
C has three costs that A lacks. The labels exist six times instead of three, less the label servers' own replicas. A label server still stores the edges of three shards. And the followers of its log are edge servers, so about 108 machines
are in the checks' path instead of 36, though a commit needs only the faster follower.

## Frames

`TrafficMeter SERVERS 300000 40000 --batch-micros 1000 --millis 1000 [--label-servers 36]`, one run each. The round trip is 2.3 ms, and a packet costs nothing, so the times show only hops and pacing.
Frames are thousands a second; those of one server count both directions. Times are p50 / p99 in ms.

| Cluster | All frames | Lookups and their responses | A server with checks | The root's leader | Write | Read |
| --- | --- | --- | --- | --- | --- | --- |
| 200 servers | 1,285 | | 12.8 | 21 | 19.1 / 24.1 | 8.3 / 11.4 |
| 36 servers | 298 | 164 | 16.6 | 41 | 17.3 / 22.5 | 9.2 / 12.8 |
| 200 with 36 label servers: two copies, spread over all | 598 | 336 | 22.8 | 47 | 17.7 / 23.4 | 15.1 / 20.4 |
| Three sets of 12, and paced versions for the relays | 400 | 147 | 12.0 | 50 | 16.9 / 21.9 | 14.2 / 20.5 |
| The root's replicas bypass the relays | 400 | | 12.0 | 52 | 16.8 / 21.8 | 9.0 / 12.6 |
| With digests for the edge servers again, as measured on real machines | 401 | | 12.0 | 52 | 16.7 / 21.8 | 9.0 / 12.6 |
| The same with 45 label servers | 512 | | 14.9 | 58 | 17.0 / 22.1 | 9.1 / 12.7 |
| 36 label servers behind the relays, which is the present design | 478 | 146 | 12.4 | 21 | 19.0 / 23.7 | 8.8 / 11.5 |

- **The number of peers decides, not the number of servers.** My first layout spread two copies evenly, and had twice the lookup frames of 36 servers. A plain cluster of 36 is 12 triples, and a gateway asks one server of each.
  Sets restore that, at the price of a third copy. Two sets of 18 would save that memory; they were not measured.
- **Pacing the relays' versions** was part of the same step. Frames that begin with a version fell from 86,000 to 57,000.
- **Reads were 5 ms slower** because the root's leader was a member of a relay's group, and so confirmed the label servers' read versions through that relay.
- **Versions without digests** for the edge servers cut what the root's leader sends from 46 to 39 MB/s. I took that back: a search's filter of bans follows the digests, and searches run on the edge servers.
- A label server has fewer frames than a server of the plain 36, because it follows no busy log. The root's leader has a quarter more, for the relays, and 2.4 times those of a wide cluster. I saw that number and accepted it, which was wrong.

## On real machines

200 noisy machines with a small graph, two turns each. The label servers talked to the root directly.

| | Write p50 / p99 | Read p50 / p99 |
| --- | --- | --- |
| 36 label servers | 78 / 325, 65 / 271 | 44 / 154, 37 / 213 |
| No tiers | 48 / 230, 58 / 338 | 24 / 158, 30 / 296 |
| 0.5.0 | 45 / 398, 43 / 269 | 18 / 169, 18 / 114 |

**There was no gain,** although the frames fell to 320,000 a second. The root's leader was the bottleneck: it sent 11,000 packets and 32 MB a second, made only 90 to 120 versions a second, and took about 30 ms to confirm a read version.
Its leadership also moved several times in 20 s, probably because its load made it look slow.

So the label servers now use the relays like all others, and the pacing of the relays' versions is gone. Commit 3f692d51 is the last with the direct design. In the simulation the root's leader is back at the frames of a wide cluster,
and sends 25 instead of 46 MB/s, for two more hops.

That layout then took [five turns on 120 machines](where-the-time-goes.md#tiers-behind-the-relays-and-handoffs-between-threads), with 24 label servers. Its write p99 was 113 ms at the median of the turns, against 97 without tiers and 127 in 0.5.0.
The median client's was 92, 94 and 98. It sent 0.42 times the frames and used 0.57 times the CPU time, and the machines' echoes became a quarter faster. **But the checks did not,** because each label server had more packets than a server
of the wide cluster, and the path still had six round trips over machines whose hosts stall them. The socket model's 0.46 had assumed a path without relays and without followers on the other machines.

## Why they were removed

The target was 0.6 times the p99, and no gain could be shown in either layout. The price was three more copies of the labels, a second kind of replica in loads, removals and retentions, and no benefit for checks with `nearestBan`, which is the
recommended rule. A cluster that wants to save CPU time could want them, but the list below was too long to release them behind a switch.

## Decisions

**Leases.** A mirror's answers are exact without one, but the promise says that a shard without a majority answers nothing. A fixed lease from the leader could outlast the 2 s, because a leader that was paused believes in its majority for up to 1.6 s.
So a replica grants what remains of its own contact.

**Memory.** Mirrors count as spare memory, and are deleted when the replicas need it. Otherwise the tier could refuse writes or loads that the cluster has room for.

**Searches** stay on the gateway that received them, and the client sends them to edge servers. Handing a search over after the commit would add its time to the write's, and on the real graph a search costs far more than its write.
So a write with `nearestBan` gains nothing from the tiers.

## Tests

The simulation passed 1,199 of 1,200 seeds, of which about 40% had tiers. Seed 791 has none: it destroys a root voter and cuts the power while six servers still have a root of three, which the fault injector takes for five.
The history checker passed one run of eight kinds of fault on seven processes with three label servers. That machine was overloaded, so the run says nothing about times. Both were before the return to the relays, after which 150 seeds passed.

## What was left

1. **The last layout ran on 120 machines, not on 200,** and not beside bulk work. The targets were 0.6 times the p99 of 0.5.0, and 1.1 times during an audit, an export or a listing of the giant.
2. **Measure the memory on the real graph.** With 45 label servers it is calculated as 7.3 GB of labels on each, replicas included. With 36 it is 9 GB, where a server of 16 GiB may delete a mirror.
   The time to build mirrors of that size, and what that costs the checks, are unmeasured too.
3. **Turn it on by default** if step 1 gains: `InitCommand.chooseLabelServerCount` returns 0 without `--expected-nodes`. The count does not grow with the graph by itself.
4. **Checks with `nearestBan`** do not use the label servers. They would gain only if the search began on an edge server beside the commit, which needs two new messages.
5. **Only the Java client of 0.6.0 follows the tiers.** Python, plain HTTP and older clients must be given the label servers' addresses, which change when one is replaced.
6. **A new label server gets checks at once,** while it still builds its mirrors. A count that changes much also moves many mirrors at once. Their lookups fall back to the other sets and the replicas meanwhile.
7. **A label server whose mirrors lack memory stays in the tier.** Only `mirrors_not_ready` and `status` show it; no alert does.
8. **A shard without a majority** refuses the checks of its keys within 2 s, as without tiers. Design A would have served them until the outboxes were full.
9. **Slow label servers stayed in the tier** during that run. A replacement needs 60 s of being avoided, and there is at most one a minute, which is too slow for machines whose speed changes within seconds.
10. The history checker's `--label-servers` is not in the CI, and has not run all of its faults.
