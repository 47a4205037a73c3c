# Fencing keys instead of pausing the cluster

## Problem

A switch was a compare-and-set on the global version, so it needed a round over all shards in which nobody wrote. On 200 servers, three removals that each
detached 1,000 nodes paused all writes 12 times for up to 2 s, and 0.8% of the writes missed. [A pause that follows the measured round](switch-pause.md) ends, but
still puts that round into every payment's latency.

## What a local plan depends on

Until the switch, edges are only added. A part that keeps its label can therefore only grow: it stays connected, and stays the largest. Everything else that the
plan says is about few keys: the listed nodes, the nodes that leave a component, a listed edge that is still absent, and an isolated node that stays for its ban.
If no write names those, only the remainder's label and totals can change, and the root knows both.

## Options

| Where the fence is applied | Result |
| --- | --- |
| At the root | Impossible. It sees neither the keys of existing nodes nor any redundant edge. |
| At the shard that logs a write | It has the keys, but a report expires as a whole, and a batch mixes payments. One fenced payment would take its neighbors with it. Not built. |
| At the gateway, from a copy of the keys | Every server needs up to 480 KB of hashes, and each write a second version that says how new that copy is. Not built. |
| **As a mark in the lookups** | Chosen. Each shard gets only its own hashes, in its deltas, so the version of a lookup already says which fence it knows. |

The first sketch differed in three points:

| Sketch | Built | Why |
| --- | --- | --- |
| Raise the window's floor with the fence | Set the fence, and enforce it one write's time later | The floor would expire every write in flight, once for each fence. |
| Fence both ends of each listed edge | Only the nodes that leave, and one end of an absent edge | The other end is often a hub, whose payments would all wait. |
| The root keeps the remainder's labels in its window | The switch carries totals like a report, and the coordinator reads them again if they have expired | It needs no state and no test in the stitcher's loop. |

The sketch also lacked the isolated node that stays for its ban: an unban after the plan would have left it in the graph. And it had no end for a part that
grows at its newest node, which outruns every fence. That case takes the pause after four fences.

Nothing is staged before the last plan. An earlier plan's nodes could have rejoined the remainder, and their link would name a label that may be absorbed by the switch.

A lease at the root, with a command that lifts the fence, was not needed: the fence ends with its stage, so it is enough to end the attempt early.

## Evidence

`KeyFenceModelTest` came first. It passed 200,000 seeds, and finds a wrong component, total or count without any one of its ten rules.
Six defects were then planted in the real code: no enforcement, a ban that ignores its mark, no wider fence, totals that never expire, and no fence on an isolated node or on an
absent edge. `KeyFenceTest` missed the last two until it got a case for them, and now finds all. Its dense writes passed 120 seeds, and the simulation 300.

## Measurements

`SwitchMeter 200 20000 2000 --delay-micros 500 --millis 300` simulates 200 servers with 181 shards, whose steps take no CPU time. Each cell is one run. Without an operation, a write with
its check takes 25 ms, 32 ms at p99 and at most 37 ms.

| Slowest write, and p99 until the operation is done | Pause | Fence, and two rounds of shipping without an interval | And one round of shipping for each read |
| --- | --- | --- | --- |
| A local removal of 501 nodes | 424 and 370 ms, with an aborted pause | 91 and 59 ms | 93 and 63 ms |
| Its time until `done` | 2.6 s | 1.05 s | 0.6 s |
| A full removal | 698 and 615 ms | 566 and 495 ms | 386 and 310 ms |
| A bulk load | 220 and 171 ms | 216 and 174 ms | 202 and 170 ms |

The fence alone, at 60,000 edges/s, gave 93 to 97 ms for the slowest write of three removals, and 1.0 to 1.1 s until `done`.

On a quiet 32-core machine, six real servers had 300,000 edges/s and 40,000 queries/s. A miss is a request without an answer within 50 ms. The same commit ran alternately with the pause and
with the fence, three times each. Each step lasts 3 s, and steps without a removal had no miss.

| Step | Misses, pause | Misses, fence | Write p99 in ms, pause | Fence |
| --- | --- | --- | --- | --- |
| The first edge that splits a ring of 1,000 nodes | 1,434, 16,957, 4,253 | 4, 3, 1 | 34, 66, 50 | 18, 11, 11 |
| A second one | 2,481, 167, 116 | 1, 0, 1 | 42, 18, 18 | 15, 10, 9 |
| A node of such a ring | 10,849, 2, 4 | 0, 1, 1 | 51, 16, 15 | 16, 10, 12 |
| The edge between a ring and the giant | 5,517, 1,292, 2,576 | 1, 0, 0 | 51, 35, 42 | 12, 11, 11 |
| An edge that splits nothing, which needs neither | 4,803, 0, 0 | 1, 1, 0 | 46, 8, 9 | 13, 10, 10 |

The removals took 140 to 232 ms either way. The single misses came with any switch, and about one ban is in flight at a time. The simulation then showed that [an expired ban waited for a timeout](bugs/expired-ban-waits-for-timeout.md).
The runs did not record which requests missed, and were not repeated after that fix.

On three real servers of a shared machine, with 10 writes a second:

| Round trip | Until `done` | Failed writes | Slowest write, before and during the removal |
| --- | --- | --- | --- |
| 260 ms, pause | 30 s | 9 of 249 | Over 5 s |
| 260 ms, fence | 15 s | 0 of 141 | 1.4 and 1.3 s |
| 500 ms, fence | 29 s | 0 of 283 | 2.2 and 4.2 s |

**Three quarters of the full planner's pause was the interval between requested rounds of shipping,** and not its barriers, as I had expected. An origin started a round when the request
arrived, before it had logged the paused version's assignments, and the round that counted came 260 ms later. Allowing two rounds without an interval gained little, because the rounds before
the pause had used that allowance up, also with rounds that had nothing to ship. The round now waits for those assignments, and an empty one is free.

**A hot fenced key filled its gateway's admission,** because clients send all of its payments to one server, which then refused the others too. A fenced write of edges now waits only while half of the admission is free.

## What remains

**The switch still expires the writes in flight,** which then take two or three times as long. Under a fence they name no key that moves, so the floor could stay at the
enforcement's version. That needs window entries for the remainders and for ended labels, a fenced end of every listed edge (against late copies), and another test
for a removal between the parts of one write. Each is a way to a wrong component, for a gain in about one write's time for each removal. Not built.

**Loads and the full planner keep the pause.** Letting redundant writes pass it was rejected on paper. The root cannot do it: a shard's reports are in order, and a quarter of the
payments merge, so each shard is blocked within milliseconds. Gateways could, with a mark on all keys. But the merging payments would then wait longer than now, by the steps
that set and enforce the mark, and they decide the p99.
