# A late root replica mixed two histories, and could lead

**Found by** an independent model-run test of recoveries.

**How it showed.** Two boots from the same disk copies used the same term. A server from the first appended the second's entries
to its own, became the root's leader, and failed every write.

**Cause.** Raft identifies an entry by its term and index, which two histories can share. Its elections also compare only the ends
of two logs, so an abandoned log with a higher term could win.

**Fix.** Each boot's recovery ends with a gap to a random version, so the two have different lineages and exchange no frames. A
candidate also ignores the vote of a replica whose committed position it lacks.

**Cost.** See [the lineage](late-server-deletes-restored-shards.md).

**Tests.** `AbandonedHistoryTest.isolatesServerFromEarlierBootOfSameCopies` and `electsNoReplicaThatLacksCommittedEntries`.
