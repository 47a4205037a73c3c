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

## Disk space

The first design wrote the bases without a look at the disks. All replicas of a shard store the same chunks at the same time, so a cluster near its margin could fill a majority of them completely.

| Option | Verdict |
| --- | --- |
| Require spare space beyond the margin | A cluster that refuses edges could never free its disks with a retention. |
| Pause the writer while a disk is low | Exact, but it leaves partial bases that keep edges refused, and several shards can block each other. Not built. |
| Count the bytes in a first walk of the index | Exact, for twice the leader's work and another phase. Not built. |
| Each server compares an estimate with its disk in the first phase, and may use three quarters of the margin | Chosen. It needs no message and no state. |

For 80,000 nodes in the simulation, the bases took 0.22, 0.32 and 0.81 times the index's memory with keys of about 7, 27 and 207 bytes. The estimate is a half, which also leaves room for the copy of the later history,
and at most 320 bytes for each node that exists, so that a retention after a large removal can run on a full disk.

## Edges

Hidden entries could be left to the ordinary merges, but an erasure needs an end, and a rule can only be dropped once no run has an entry that it hides. So each store runs one full merge. This rewrites all edges for a
single erased key, which is why `erase` leaves the purge to the daily retention unless `--now` is given.
