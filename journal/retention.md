# Retention: a base in the shard's log

Nothing was freed, and a removed key stayed in the label index, the delta history, the edge runs, the ban records and the logs. Retention had to free all of these without
changing an answer at a kept version, and without leaving a replica that could not catch up.

## Labels

| Option | Verdict |
| --- | --- |
| Free records in place | The arenas are append-only and ordered by version, and cursors are addresses. It needs a moving collector under lock-free readers. |
| Recompute the labels from the edges, as an audit does | It loses the ids, the first versions and the order of listings, and takes as long as an audit. |
| Each replica compacts its own index | The history's checksum and its repair need equal bytes on all replicas, and a new replica needs a source. |
| The leader writes a filtered copy of its index into the log | Chosen. Chunks, checkpoints and their repair exist for stages, and a replica that returns needs nothing new. |

The price is a second index of one replica in memory during the rebuild, and the base's passage through the log.

## Cursors

The first design ended every cursor that began before the swap. With a daily retention, that would end long exports of kept versions at random, and replicas swap at different times. Since the base keeps the
order of the items, a position that also names its last key can continue on either index. It costs about 15 bytes in a cursor. A cursor from 0.5.0 lacks that key, and is refused after a retention.

## Coordination

A retention as a job would have blocked every removal for as long as one server is down. It is therefore only a replicated oldest version, and a poll that finds out what is left. Replicating the phases
was not needed, because repeating one costs only another checkpoint.

## Edges

Hidden entries could be left to the ordinary merges, but an erasure needs an end, and a rule can only be dropped once no run has an entry that it hides. So each store runs one full merge. This rewrites all edges for a
single erased key, which is why `erase` leaves the purge to the daily retention unless `--now` is given.
