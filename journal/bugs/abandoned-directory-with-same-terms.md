# A directory from an abandoned history with the same terms served its own graph

**Found by** the simulation, during the work on [an abandoned upgrade](abandoned-upgrade-outvotes-majority.md).

**How it showed.** Three servers ran 0.4.0 twice from the same copies, either those of 0.3.0 or those of 0.4.0 with their markers.
Then they started 0.5.0, server 2 with its directory from the first run. Both runs often have the same terms. On the real programs:

| Writes in the abandoned and the second run | Server 2 starts | Before | After |
| --- | --- | --- | --- |
| 6 and 6 | With the others | It answered with the 6 abandoned nodes, and without the 6 acknowledged ones | It is `diverged` |
| 4 and 12 | With the others, or later | It stopped with "does not continue cutIndex" | It is `diverged` |
| 12 and 4, without markers | With the others | Both intact servers took its log, and stopped with an exception | It is `diverged`, and the others wait until it is emptied |
| 12 and 4, with markers | With the others | An audit failed, and the cluster was read-only | It is `diverged` |
| 16 and 16, of which the last 15 are equal | With the others | The same | It is `diverged` |

Except in the third case, the other two serve without it.

**Cause.** The two histories have one lineage. Terms, generations, versions and epochs can all be equal, so only the content differs,
and nothing compared it. Release 0.4.0 stored no checksum over a log, and replicas take checkpoints at different indexes.

**Fix.** `HistoryComparison`: a shard replica that has loaded a history asks the voters for the checksum of all blocks up to its last. A
voter that is behind answers for its own last block. The replica neither answers nor appends deltas until a majority, itself included,
agrees. If a majority differs, the whole server is `diverged` and keeps its files. The checksum is computed as blocks are stored or
replayed, and the label snapshot keeps it. If damage hides it, only the last blocks are compared.

That alone loses a race: with 500,000 edges the elections can end before the labels are loaded. So `ComparisonGate` keeps a server that
starts with raised terms from campaigning and from reporting to the root's audit during the comparison. It drops no message, and waits
only for voters that are in contact, which avoids the deadlock below.

**Undone.** In a first attempt at that race, a server that started with the raised terms of an upgrade or a recovery dropped replication messages until
its histories were confirmed. An independent model-run test then deadlocked an intact cluster for good, by a power loss during a replica's
copy: the new replica knew only the founding voters, which no longer hosted the shard, and could learn the others only through
replication. That is an ordinary fault, and so worse than the race.

**Cost.** Two new messages, and one round trip and one short read of a peer's history after each start. If a majority of a shard restarts
at once, the shard answers when a majority has loaded its labels, instead of when the first replica has. Label snapshots have format
version 2. A start from one of 0.4.0 reads the whole history, and then replaces that snapshot. An upgrade holds its elections
after the labels are loaded, and waits while a shard has one dead replica and another with a stalled disk.

**Open.** The comparison is evidence, not a proof. A server without shards passes it, and so does one that first hears an emptied voter.
In a large cluster, a server that reaches the root's voters before those of its shards can still lead the root or fail its audit.
If two voters differ and the third is gone, the upgrade waits until the abandoned server is stopped. A voter that is behind caused
[a deadlock](comparison-gate-deadlock.md) and [a false confirmation](lagging-voter-confirms-abandoned-history.md).

**Tests.** In `AbandonedUpgradeTest`: `servesNothingFromAbandonedDirectoryWithSameTerms`,
`servesNothingFromAbandonedDirectoryWithSameLastBlocks`, `isolatesLongerAbandonedDirectoryThatStartsTogetherWithOthers` and
`acceptsWritesAfterUpgradeBesideLongerAbandonedDirectory`. `DeltaHistoryTest` covers the checksums, and `InterruptedRecoveryTest` an intact cluster.
