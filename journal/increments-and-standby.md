# Increments and the standby

**Problem.** Copy what has changed between two versions into a cluster with other shards, versions and ids, such that a kill on either side leaves no gap and resurrects nothing.

## An increment is a difference of states

| Option | Outcome |
| --- | --- |
| A log of the operations | A rule for a range, a load or an age has no meaning in another cluster, and the log would be a new stored format. Not built. |
| **The difference of two readable versions** | No new format. Removals, blocks and bans come first, then the edges. A removal by a rule costs a scan, and becomes a list of edges. |

## Fencing

A delayed write of a killed `replicate` could restore an edge that the next increment has removed. So each attempt has an `importId`, and the root expires every write that was resolved before the last step.
A gap in the versions is needed only when the cluster becomes read-only or writable. Each attempt waits for the removals that an earlier one has started, so none can run after its edges.

Removals, loads, restores and changes of the blocks send no report, so that expiry missed them. Their gateway checked the state, and a `begin` could overtake the call: a delayed removal
then ran on a standby. The root's leader now checks the `importId` again when it queues the command, holds such calls while a step is in flight, and counts queued starts as writers.

## Large removals

The source needs one rule for a load or an age. The copy gets lists, and every replica keeps each listed key in its heap until a retention.

| Option | Outcome |
| --- | --- |
| Put the rule into the increment | The copy has neither the source's versions nor its loads and periods, and the files of 0.6.0 have only lists. Not built. |
| A removal whose list is staged on disk, like a load | One switch for any size, but a new kind of rule in the edge store and both planners. It is the way to replay hundreds of millions of edges quickly. Not built. |
| **A retention whenever the cluster refuses a list** | No new format, and it also frees a copy that 0.6.0 has left half applied. The time grows with the product of the removal's and the graph's size. |

## The lag

A history of confirmed versions would need no wall clock, but adds 500 ms to a lag of about 350 ms. The lag therefore uses the clocks of the standby alone: it reads its own time before it asks the source for a fresh version.

## Erasure

The standby cannot map the source's oldest version to one of its own, so it ends its whole history after each retention of the source.

`erase --now` at first waited 2 s, and stranded a standby that was further behind.

| Option | Outcome |
| --- | --- |
| After a 410, `replicate` compares both whole graphs | No state on the source, but each erasure could cost hours of lag, and the next one would restart the comparison. Not built. |
| Every retention waits for the standbys | An abandoned standby would keep erased keys and old versions for good. Not built. |
| **The root keeps each standby's version, and `erase --now` waits for it** | One root entry a second, without a version. A timeout ends the command with an error, and never with the retention. |

### Who owns a record, and when it ends

A read token could drop any record, and a retention dropped a standby whose record trailed its real version.

| Option | Outcome |
| --- | --- |
| The admin role for recording | `replicate` would hold the source's admin token in another region. Not built. |
| New fields in the root's record | It protects nothing before the upgrade is finalized. Not built. |
| Report right after each increment | A kill between the two still leaves the record behind. Not built. |
| **A second entry, the lease, in the same table** | Its key has the token's name, and its value is 2^53 plus the source's version at the report, which bounds the standby's version. Release 0.6.0 stores it and never waits for it. The table holds 32 standbys instead of 64. |

## An exact restore

An increment is safe only on an exact copy, and the root could not tell the restore's writes from others.

| Option | Outcome |
| --- | --- |
| Compare counts at the end | An unban and another ban cancel out, and the root knows no count of edges. Not built. |
| Compare a digest of the files with a scan | Half as long again for each restore, and a new format. Not built. |
| **The export's writes name the restore in a header** | A gateway logs one step before the first other write. The step is a file that nothing completes, so it needs no new format. An importer without the header gets no exact copy. |

The root starts a restore as inexact if it has a block or an accepted write in flight, and expires the writes that were resolved before the restore. One case stays unseen: a removal, a change of blocks or the end of a load's part that
passed its gateway before the restore began, and reaches the root after it.

## What failed

- The calls that start an operation restarted their timeout after the check of the import state. 14 of 200 seeds found it.
- `cluster start` never saw a restarted standby as ready, because it used a fresh read. The first run on real processes found it.
- A ban without a reason keeps a banned node's reason, so an unban and a new ban in one increment left the old reason in the copy. Replaying the unban would have exposed the node, so an increment's bans replace the reason instead.
- The short scans of an increment's head waited for each other. They now overlap.

## The default shard count

A default of at least 12 shards would let a small cluster grow further. These runs had 3 servers on 6 cores of a busy machine, at 30,000 edges/s for 6 s:

| Shards | CPU time of a payment | A check's p50 | Its p99 |
| --- | --- | --- | --- |
| 3 | 255, 281 and 271 us | 8.5, 5.6 and 6.5 ms | 25, 20 and 29 ms |
| 12 | 300, 286 and 221 us | 9.6, 6.0 and 31 ms | 50, 27 and 94 ms |

The last run with 12 shards shared its cores with a test suite, and one further run gave no result. The runs are too noisy to show that 12 shards are free. Every replica also holds the rules of each removal, so a server's
limit for removals would fall to a quarter. **The default stays the server count.** A move to a standby with more shards pauses the writes for about 2 s.
