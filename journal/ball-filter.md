# The filter of the nodes near bans

[docs/internals/ball-filter.md](../docs/internals/ball-filter.md) has the design and its invariant.

## The problem

On the real graph, 19% of the payments with `nearestBan` got no answer. A search in the giant read 496 nodes, so the full rate needed 13.8 million reads a second, and the cluster served 1.1 million.
A count on that graph gave 224 reads with a filter of the bans' neighbors, 33 with two hops and 4.3 with three.

## The size

Counted in memory on 100 million edges of the real graph's profile, and scaled to 15 billion. All figures are millions, for `maxDegree` 30.

| Distance | Giant: nodes read / in the ball | Small components: the same | Edges of the level before: all / distinct neighbors |
| --- | --- | --- | --- |
| 0 | 0.11 | 4.65 | |
| 1 | 4.7 / 2.2 | 13.9 / 12.6 | 148 / 25 |
| 2 | 6.5 / 3.6 | 2.1 / 1.2 | 93 / 53 |
| 3 | 28.6 / 22.2 | 4.5 / 4.5 | 56 / 53 |

So radius 3 takes 65 million reads and entries, or about 205 MB, and radius 2 half of that. Radius 2 would leave 0.9 million reads a second, which is the rate at which the cluster had a p99 of seconds. So the radius is 3 wherever it fits.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| The structure | An exact map of 32-bit fingerprints, at 3 bytes each. It is also the builder's whole state, so every copy can succeed the builder. | Bloom filters, at half the size. A false positive would make the builder skip an expansion, so it would need a second state, whose loss costs a build. |
| Who computes | One server, with batches of 1,024 fingerprints that any replica answers | A worker on each shard. It needs a shuffle among all shards, and state that moves with leaderships. |
| A node's name | Bits of its hash by which the label index finds its key | The edge store's source hash: the entries of two keys interleave there, so a read could not stop at a hub's 31st edge. Whole keys are six times the traffic. |
| Which bans | All | Only those of heavy components, which halves the table. A merge would then bring old bans that no stream names. |
| New bans | The search waits for the builder, unless the stream shows that its component has no new ban | Extending the filter before the ban commits. That delays every ban by five round trips, and a server could not tell from a 32-bit hash that it has that ban. |
| New edges | Each replica lists the fingerprints of its last entries | `scanNewEdges`, which would sort and read all unflushed edges ten times a second |
| Distribution | A tree of fan-out 4 for the table and its log | The builder to all: 40 GB for one build |
| When to start pruned | In a heavy component, if a sample shows that searches there are large | Always. Where bans are frequent and searches have six reads, each would wait for the builder (not measured). |

The giants have 2 of the 94 bans a second, so the test of `bannedCount` spares most waits. It needs the unbans of each version, for which the digest got a section.

## Measurements

The issue's first command on a quiet 32-core machine, six servers, at 5e3e5fcc, in turn with the plain check of d715fb7c. Cells are write-then-check p50 / p99 in ms. 0.6.0 refused 12 to 15% of the searches.

| Edges/s | Plain | With `nearestBan` | Misses with it | Server cores |
| --- | --- | --- | --- | --- |
| 100,000 | 3.3 / 8.9; 3.5 / 8.0; 3.3 / 7.3 | 5.0 / 16.8; 6.5 / 135; 5.6 / 31 | 0; 0; 0 | 15.6 and 20.4 |
| 300,000 | 4.4 / 10.2; 4.7 / 23; 4.6 / 23 | Overloaded, 3,700 to 4,800 | 6 to 48% | 17.1 and 21.4 |

The target of no miss is met. **That of twice the plain p99 is met only in the first run,** in which the host withheld 2 s. It withheld 15 and 34 s in the others, against 2 to 9 s for the plain runs. **The goal at 300,000 edges/s is missed.**
A pruned search read 4.1 to 4.2 pages. The changes after 5e3e5fcc were not timed on that machine.

120 machines with 700 million edges, at 170,000 edges/s and the same commit, from no filter: the build took 5 s and the copies 3 s. Writes then took 28 / 101 ms, against 22 to 30 / 49 to 66 without searches, and 0.03% missed.

Three servers on 6 cores of a busy machine, with 6 million edges and 8,000 edges/s, one run each. Only the counts mean anything there. No run had a miss or a wrong answer.

| Run | Entries | Pages for each pruned search | Builds |
| --- | --- | --- | --- |
| Radius 2 | 15,600 | 24.5 | 1 |
| Radius 3, with two splitting removals and a paused server | 35,500 | 4.6 | 1 |
| Radius 3, fresh searches | 33,700 | 3.3 | 1 |

A banned hub, hubs that removals reduce and a failed builder ran only in the simulation. A tenfold share of bans has not run. At the real size it would exceed the memory at radius 2 too (calculated), and radius 1 saves only half of the reads.

| Change | Gain by itself |
| --- | --- |
| A replica lists each neighbor once | 131 million fingerprints in a build instead of 296 (counted) |
| The builder sorts each queue once, and empties a full one completely | 32 s of its CPU instead of 77, for 1.5 times the real build against mock shards, on a busy machine |
| Lookups prefetch 64 nodes | 400 ns instead of 940 in a table of 190 MB, on the same machine |
| A start node's edges count a sixteenth toward `maxVisited` | It removes the cause of the 0.03%: 9% of the accounts with over 10,000 edges have no neighbor near a ban among those (calculated) |
| The table has the hubs | An expiry reads 12 million nodes instead of 65 (calculated), and a large start node is not read in full to exclude a shorter path |

**What stands in the way.** The busiest accounts are the most often checked, and about one of their edges in 4,096 leads to a ban in two hops. The first such edge is found only by reading up to it, in consecutive pages.
In a profile of three servers, the stores' reads of neighborhoods took 20% of the samples, the gateway's handling of pages 18%, and of that the table 8%. An index of each large hub's neighbors in the ball would remove those scans.

## Wrong guesses

- I expected the start node's scan to end within 200 edges, from the ball's share of all nodes. The neighbors of old accounts are not a uniform sample.
- The builder first sorted a queue whenever it had doubled, and at its memory limit took single batches. Each batch then touched as many buckets as it had nodes.
- An expiry first started a new build. Only the hubs can join the ball through it.
