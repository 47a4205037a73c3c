# How long a switch may pause the writes

## Problem

A switch needs one round of catching up in which the version stands still. The pause had a fixed bound of 2 s, so wherever a round took
longer, every pause was in vain, and the operation never ended. A round trip of 200 ms was enough, and so were 200 busy servers.

## Options

| Option | Result |
| --- | --- |
| Pause only if the round fits in 2 s, and otherwise wait | No pause is in vain, but an erasure waits for as long as payments arrive. Kept only for rounds of over 20 s. |
| Raise the root's bound | A coordinator that crashes would leave writes paused for that long, and a root of 0.6.0 would ignore it. |
| Renew a pause of 2 s for as long as the measured round needs | Chosen. It needs no new message, so it works before an upgrade is finalized. |
| Let aborted pauses alone raise the timeout | Rejected on paper. A round that the pause itself blocks, as a lost report once did, always ends just after the timeout, so the pauses would grow to 30 s. Aborts raise the bound only to 4 s. |
| Fence the changed keys instead of the cluster | [Built later](key-fence.md) for the local planner. It is the only option that takes the round out of other payments' latency. |

## What a pause costs

From the coordinator's request for the pause to its switch, in `SlowSwitchTest`: three simulated servers, six shards, 10 writes a second, one seed.

| Round | Round trip | Pause | In round trips | Writes that timed out at 5 s |
| --- | --- | --- | --- | --- |
| Local removal | 100 ms | 1.2 s | 12 | 0 |
| Local removal | 260 ms | 3.3 s | 13 | 2 |
| Local removal | 400 ms | 10.5 s | 26 | 69 |
| Full removal | 100 ms | 2.8 s | 28 | 0 |
| Full removal | 260 ms | 6.6 s | 25 | 52 |
| Load | 50 ms | 0.6 s | 13 | 0 |
| Load | 260 ms | 3.3 s | 13 | 1 |

On three real servers with a round trip of 260 ms, a small removal was done after 30 s and a load after 44 s, each in its first pause. 9 of 249
and 21 of 389 writes timed out.

The local planner's own reads took one round trip each for the matching edges, the labels, the summaries, each page of the closed parts, and
their bans. They are now all sent at once, and wait together for the shipping.

## What stands in the way

I had expected the planner's reads to be most of a local round. A trace of the messages at 260 ms showed that they wait about ten round trips for shipping. The steps below are counted from the code:

| Step | Round trips |
| --- | --- |
| The root commits the pause, and the origins learn of it | 2 |
| The shipment that is in flight to a destination is confirmed. An origin sends it no other until then. | 0 to 4 |
| Its last round: shipment, the destination's commit, report, the root's commit, assignment, confirmation | 4 |
| Its statement, the root's commit, the version update, and the destination's commit of the assignment | 3 |
| The reads return, and the switch travels to the root | 1 |

The full planner adds seven barriers to that. A load needs no shipping, but has at least seven barriers and the commit of its chunks. A barrier
with records takes two round trips, because each worker waits for its replies and then reports to the coordinator.

I did not find out why the local round at 400 ms took twice as many round trips. Shipping has fixed timeouts of 500 ms and 2 s, which a shipment then exceeds.
At 500 ms the reads of edges were refused, so attempts ended and the removal did not finish in 200 s. The planner [now repeats them](bugs/removal-never-ends-at-500-ms.md).
More servers add to the slowest step: at 260 ms the local pause took 3.8 s on 6 servers, and 5.8 s on 12.

So a local round cannot fit in 2 s above about 150 ms while it reads the paused version's edges from their destinations. Reading the few
unshipped edges from the origins' outboxes would save about nine round trips, but needs a new request, and reads from every shard.
