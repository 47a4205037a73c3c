# The removal operation

**Problem.** A removal must split components exactly, in one version, while 300,000 edges a second arrive. The edge store already applied rules, and bulk loads already had stages and
a switch. Three things were open: where the request is durable, how a plan of minutes catches up with the writes, and how the last round sees edges that are still in outboxes.

## Where the request waits

| Option | Result |
| --- | --- |
| In every shard's log before the 202, as first designed | It needs an upload state, receipts across a recovery of the root, and all shards for the 202. An activation would have to list the operations that share it. Not built. |
| **In the root's state, and in the shards' logs for each attempt** | One root entry makes it durable, and the operation exists exactly if its rule does. The shards store the rules of a whole switch under the stage's id, so sharing needed no change to the activation. |

The price is a root entry of up to 6 MiB. The first version had no bound on their sum: 64 of them exceed the smallest heap.

The table of operations keeps 100 ended records, and one switch ends up to 64. Two switches could therefore evict a removal before its client had polled, and a retry with its
`requestId` would have run it again. Every server copies that table at each change, so the root keeps the last 5,000 removals beside it instead.

## Catching up

| Option | Result |
| --- | --- |
| Label all pairs since the plan again in each round | A million parts in every round, which never converges |
| The load's distributed forest | It takes a barrier for each level and three for the components. Its running maximum assumes that sizes only grow. Not built. |
| **Connect each label's changes at its home** | A removal only refines labels, so every group lies within one. No distributed union-find is needed, and a round has seven barriers. |

Two observations made that small. A link goes to every shard that has nodes of its unit anyway, so each shard follows the chains by itself. And the own vertex of a label always keeps it, so a live label
is never linked and no chain has a cycle. The design had a restart for the case that a heavy label is detached. That is only slow, so it is gone.

One worker gets all of the giant's changes of a round. That is the rate at which one thread of the root merges, but the first round after a plan of three minutes would hold several million
vertices (extrapolated; not run at that scale).

Two rare cases restart the attempt, because handling them needs an index from labels to their units: an isolated node loses the ban that kept it, and a label that has only linked units is absorbed and detached.

**Evidence.** `RemovalCatchUpTest` passed 150 seeds. Each of four planted defects failed it, in this many of its 8 seeds: no ban changes (8), moving members that were moved or removed already (8), no links for
absorbed labels (5), and no correction of the count for an edge that is written again (5).

## The paused round

The design read every outbox in the paused round. The planners instead request a round of shipping, so that both read only the edge store. A shipment is confirmed by the root's cut, and under load its
entry also has writes, whose report the pause holds back: the round would wait for the end of the pause.

| Option | Result |
| --- | --- |
| Expire every report until the paused version is shipped | It works, but every write goes round in a loop meanwhile. |
| **A flag on reports with shipments, which alone pass** | The other writes wait, and are resolved once. Without either, `switchesInItsFirstPauseDuringContinuousWrites` fails. |

With 181 shards, requested rounds are 260 ms apart, so reading the outboxes would be faster there. That is not measured.

A local plan first took two unpaused rounds, of 100 to 145 ms together, because a round above 50 ms counted as not converged. Each of its rounds reads the same nodes, so it now goes straight to the pause.
Listed edges that all exist and split nothing need no pause at all, since later writes cannot change that.

Switches are not spaced, although the design kept them 100 pauses apart. A client that removes one node after another would wait seconds for each. Waiting removals share a switch instead: 218 removals from 100 concurrent clients took 8 versions.

## Aborted pauses on 181 shards

On 200 noisy machines at 300,000 edges/s, removals that detached a ring of 1,000 nodes took 19 to 36 s. Nine of 12 pauses were aborted, each after its whole timeout of 0.6 to 2 s, and their rounds ended
0.5 to 1.2 s later. The three successful rounds took 0.5 to 0.6 s, even with a timeout of 2 s. That suggested a round that waits for the end of its own pause.

The first guess was that the pause holds back the origins' statements or the edge version. It holds back neither. **One cause is a gap after the held reports:**

1. The root holds a shard's reports up to index 596, and expects the next from there. The shard's cut stays at 591.
2. The shard gets no assignment, so it resends from its cut. If an entry commits in the same loop iteration, the resent report (591 to 597) is the only one that has it.
3. The root drops that report for the overlap, and every later one for the gap, including those with shipments. Outside a pause the cut advances, and the next resend fits. During one it cannot.
4. No origin gets a confirmation from that shard, so the read of edges waits until the pause has expired.

The indexes are from a simulated trace. A lost or reordered report leaves the same gap. One shard suffices, and all of them resend while the origins wait up to 260 ms for their next round.

| Option | Result |
| --- | --- |
| The shard reports new entries before it resends | It leaves the gap of a lost or reordered report. Not built. |
| **A resent report that begins where the held ones begin, and ends later, replaces them** | Held reports are in no log, so this equals their loss in the network. No format changes. `switchesInItsFirstPauseIfAReportAfterHeldReportsIsLost` fails without it. |
| A first timeout above 600 ms, or later ones that follow the measured rounds | It cannot help against a gap, and lengthens a pause that fails anyway. It would help a round that is only slow. Not built. |
| A pause starts the origins' rounds without their interval | It could save up to 260 ms of each pause, and needs a flag in the version update. Not built. |

The simulation used `TrafficMeter` with 200 servers, 181 shards, dedicated relays and 60,000 edges/s. Each end of a link added 0.5 ms on average. Each server was stalled for two thirds of the time,
in stalls of 1 ms on average, or 6 ms on about a tenth of them. Each removal detached a tree of 501 nodes. Six schedules of stalls ran with both versions:

| Version | Removals | Aborted pauses | Successful pauses | Until `done`, as polled |
| --- | --- | --- | --- | --- |
| Before | 40 | 1, with the gap above | 347 to 582 ms | 1.3 to 1.7 s, and 4.5 s with the abort |
| With the replacement | 40 | 0 | 330 to 545 ms | 1.2 to 1.8 s |

No gap arose with 40 to 140 servers. One abort against none is no evidence of a rate: the evidence is the trace and the test. Simulated iterations take no time, so a timer and a commit should share one more rarely
than on a busy machine. **The share of the nine real aborts that this explains is unknown,** because the 200 machines were not measured with the change.

**A round that is only slow still aborts,** with and without the change:

- A successful pause on 181 shards is close to the first timeout of 600 ms.
- With 40 and 100 servers, of which a tenth had just begun to stall for 15 ms at a time, the first removal's round took 1.0 s. Its second pause succeeded, and later rounds took under 0.25 s.
- With 200 servers that ran for only 0.2 ms between stalls of 2 to 4 ms, at 100,000 edges/s, paused rounds took 2.5 to 3.4 s without any gap, and the plan, which has no pause, 2.3 s. The runs were stopped after two aborts each.
  A removal cannot switch while every round exceeds the longest timeout of 2 s.

## Measurements

`docs/internals/removal.md` has the figures. What they show:

- **The hub misses its target** of 1.5 times an audit. The plan reads all edges a third time to find the ends of the matching ones, a million part summaries and two million moved nodes go through the
  shards' logs, and the graph grows by 1.8 million written edges between the two operations. Their shares are not profiled. With half the parts and a third of the rate on 9 cores, one run gave 1.06.
- **The first removal of a process misses the target** of 0.2 s of traffic, with 0.21 to 0.55 s. Later ones take 0.01 to 0.07 s. The cause was cold code, and the warm-up now splits a component twice a second.
  With three servers on 12 cores at 150,000 edges/s, the first removal then had 580 and 198 misses, against 6,515 and 8,789 without that, and was done after 170 and 127 ms instead of 363 and 298.
  The two variants ran at the same time on the halves of one machine, which they swapped for the second run. The six servers at the full rate were not measured again.
- **Skipping the pause** takes the misses from 1,033 to 11,846 down to at most 126, in the same runs. The flag on reports and the skipped rounds were not measured alone.

Of 1,000 simulated seeds, about 45% of which have removals, 995 passed. Two showed an unblock that a block had overtaken, and three a gap in the oracle for a write that skips an edge just before an unblock.
