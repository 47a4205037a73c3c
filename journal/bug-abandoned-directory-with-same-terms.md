# A directory from an abandoned history with the same terms served its own graph

**Found by** the simulation, during the work on [an abandoned upgrade](bug-abandoned-upgrade-outvotes-majority.md).

**How it showed.** Three servers ran 0.4.0 twice from the same copies, either those of 0.3.0 or those of 0.4.0 with their markers.
Then they started 0.5.0, server 2 with its directory from the first run. Both runs often have the same terms. On the real programs:

| Writes in the abandoned and the second run | Server 2 starts | Before | After |
| --- | --- | --- | --- |
| 6 and 6 | With the others | It answered with the 6 abandoned nodes, and without the 6 acknowledged ones | It is `diverged` |
| 4 and 12 | With the others, or later | It stopped with "does not continue cutIndex" | It is `diverged` |
| 12 and 4, without markers | With the others | Both intact servers took its log, and stopped with an exception | It is `diverged` if its labels load before the elections end |
| 12 and 4, with markers | With the others | The root's audit fails, and the cluster is read-only | The same, and it is `diverged` |

In the first two cases the cluster served throughout, and server 2 answered correctly once it was emptied.

**Cause.** The two histories have one lineage. Terms, generations, versions and epochs can all be equal, so only the content differs,
and nothing compared it. Release 0.4.0 stored no checksum over a log, and replicas take checkpoints at different indexes.

**Fix.** `HistoryComparison`: a shard replica that has loaded a history asks the voters for the checksum of its last delta block. A
voter that is behind answers with its own last block. The replica neither answers nor appends deltas until a majority, itself included,
agrees. If a majority differs, the whole server is `diverged` and keeps its files.

That loses a race. With 500,000 edges the elections ended before the labels were loaded, and the third case failed as before,
twice in two runs.

**Undone.** To close that race, a server that started with the raised terms of an upgrade or a recovery dropped replication messages until
its histories were confirmed. An independent model-run test then deadlocked an intact cluster for good, by a power loss during a replica's
copy: the new replica knew only the founding voters, which no longer hosted the shard, and could learn the others only through
replication. That is an ordinary fault, and so worse than the race.

**Cost.** Two new messages, and one round trip and one read of a peer's history after each start. If a majority of a shard restarts
at once, the shard answers when a majority has loaded its labels, instead of when the first replica has.

**Open.** The comparison is evidence, not a proof. Histories whose last blocks are equal in every shard of the server pass it, and so
does a server without shards, or one that first hears an emptied voter. A checksum of a whole history would need a new file format, or
a read of all of it on every voter at each start.
`AbandonedUpgradeTest.servesNothingFromAbandonedDirectoryWithSameLastBlocks` and `acceptsWritesAfterUpgradeBesideLongerAbandonedDirectory` are expected to fail.

**Tests.** In `AbandonedUpgradeTest`: `servesNothingFromAbandonedDirectoryWithSameTerms` and
`isolatesLongerAbandonedDirectoryThatStartsTogetherWithOthers`.
