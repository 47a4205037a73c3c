# Operations and the upload of a bulk load

## Problem

A bulk load or an audit of a large graph runs for minutes, longer than a server or a leadership can be trusted to last. Its
shards hold staged data that they may drop only when it can never take effect. And the upload must bring 250,000 edges a
second to each of 181 shards without passing the root.

## The table

The root's log holds a small table, as an immutable value beside the stitcher, so that a switch tests its attempt and
marks the operation done in the same step. These choices were made by reasoning about faults, not by measurement.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who coordinates? | A server that the record names | The root's leader: leadership moves for slowness and for restarts, and each move would restart the labeling. |
| What if that server restarts quickly? | It claims an attempt with a token of its process, and gives up one with another token | The server id alone: the new process would run the same attempt again, and its chunks would mix with the old ones. |
| How do servers learn the table? | The overview, which every server follows already, names the revision, and a server that is behind fetches the table | The table inside the overview, which changes twice a second under writes. Polling, which costs an idle cluster frames. |
| What is an id? | The revision, which is at least the root's version | A counter: after a lost root history it would name a second operation, and a shard could commit the first one's edges. |
| What does a recovery of the root do? | It ends the attempt, and the seal verifies the upload | Failing the operation: see [below](#surviving-a-recovery-of-the-root). |
| How is the table bounded? | It forgets ended operations beyond 100, and keeps the highest version that they made | Treating an absent operation as dead: a shard that was away may still have to commit it. |
| How is a status read? | Through a log entry without effect | From the leader's memory: a deposed leader would deny a new operation. Clients poll about once a second, so the entry costs little. |

Progress, silence and the sizes of an upload are soft state of the root's leader. A new leader counts the 10 minutes anew,
which only delays a cleanup.

## Surviving a recovery of the root

At first a recovery failed every unfinished operation, so a power loss cost a whole upload. The difficulty is that servers
cannot tell a power loss from a restore of all disks to an earlier moment. Only the loader knows what was acknowledged, and
a loader that continues or resumes after a restore would finish a part with a hole. The options were judged by reasoning.

| Option | Verdict |
| --- | --- |
| Continue without a check | A restore gives a partial load |
| Compare the staged edges with the parts' `edgeCount` | Retries and resumed loaders send edges twice, most of all around a fault, and each repeat hides a lost edge |
| Count distinct batches | A resumed loader cuts its batches differently, and an input may repeat a batch |
| The loader returns each shard's Raft term and index | Two restores of one copy use the same terms again |
| Each shard leader counts its appends under a random id, and the loader returns the highest counts | Chosen. It is exact, and costs one entry for each shard and leader. |

The root stores receipts only for parts that end after a recovery. Earlier parts are inside its cut, which the shards' own
audits protect. Skipping attempt numbers would have fenced lost attempts too, but users see that number.

## Refusing a load that does not fit

The disk follows from the bytes of the edges, which a loader estimates from a sample. A file's size is not used, because
compression makes it several times too small and unused columns several times too large. The memory follows from the distinct
keys, which no sample predicts: a payment graph has 7 edges a node, and a graph of pairs 2 nodes an edge. So each gateway
keeps an UltraLogLog sketch of 256 bytes, and the root's leader merges them every second. The factors are at the low end of
the measured ones, since a wrong refusal has no remedy and the check is repeated while the load grows.

## Bans and bad rows

Bans are written after the switch, as ordinary requests. Staging them would need a second path through the ban decisions,
and writing them first would leave them behind when the load fails. The cost is a moment in which a live cluster has the
edges and not yet their bans, as in an ordinary import. A restore refuses checks until both are stored.

One part's bad input cancels the whole load, because its staged edges cannot be told from the other parts'.

## The upload

A loader groups edges by shard into batches of 128 KiB and sends each to that shard's leader, which validates the keys off
its event loop and logs the bytes as they are. The batches pass the same kind of queue as large writes, so beside checks a
gateway has one in flight and pauses as long as it took.

Each figure is one run of three servers with three shards, on a 32-core host that other work kept at a load of 30 to 40.
They show that the path is fast enough, and compare no designs.

| Run | Edges/s | Write-then-check p50 / p99 at 5,000 edges/s |
| --- | --- | --- |
| `import --bulk` of four CSV files, 12 million edges | 2.0 million | |
| `bench --bulk`, the loader on 4 cores | 1.9 million | |
| Checks alone | | 3.9 / 9.9 ms |
| `import --bulk` beside the checks | 0.6 million | 4.3 / 19.3 ms |
