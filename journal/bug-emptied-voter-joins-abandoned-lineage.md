# An emptied root voter joined an abandoned lineage

**Found by** an independent model-run test of the separation of histories.

**Symptom.** An emptied server started beside a directory from an abandoned upgrade, before the intact servers. It joined that lineage, and
answered 503 until it was emptied again.

**Cause.** An empty voter joined on one peer's word, because it receives the same frames from an abandoned directory as from the root's only
survivor. One that already had a placement did too, because every root log continues an empty one.

**Failed attempt.** The voter joined only once half of the root had announced the lineage. Emptied servers then ignored the root's only
survivor, so forcing two of them would have made a cluster without its data.

**Fix.** That rule now holds for every server without entries, and `force-verify` supplies the missing input. Without forcing, an emptied voter
can complete a quorum only beside half of the voters, so it loses nothing by waiting for them. A forced server joins the newest lineage that a peer
has announced in the last 3 s. `VerificationForcer` then forces each replica only after the reports of that group's survivors, which set its election floor.
Meanwhile the server takes no placement from a peer of its own lineage that has no root quorum, because that could conflict with the longer lineage.

**Cost.** Such a forcing takes effect about 100 ms after the command returns. If the survivor stops in between, the replicas wait for it or for another `force-verify`.

**Limit.** Forcing declares the running servers to be the survivors, so it follows an abandoned directory that still runs. Abandoned directories of
half of the root's voters are followed too: they equal the cluster itself after a power loss.

**Tests.** `LineageGateTest.joinsNoAbandonedLineageAsEmptyRootVoter`, `joinsLineageAtForcingOnlyIfItsPeerStillRuns` and
`defersForcingForSilentSurvivorUntilLaterCall`, `AbandonedUpgradeTest.refillsEmptiedRootVoterThatStartsBesideAbandonedDirectory`, and the cases of
`ForcedVerificationTest` with a gap. On five running servers the emptied one now serves the intact history, and a forcing after a gap keeps every edge.
