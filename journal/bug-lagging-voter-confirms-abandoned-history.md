# A lagging voter confirmed an abandoned history

**Found by** an independent model-run test of the comparison of histories.

**How it showed.** After a rollback from 0.4.0 to 0.3.0, server 1 stopped before the first new write. In the upgrade to 0.5.0, server 2 had
its abandoned directory, and server 0 started last. Server 2 led every group while server 0 loaded its labels. Fresh reads returned the
abandoned nodes and lacked acknowledged ones, and server 0 became `diverged`.

**Cause.** Server 1 had a prefix of both histories, and its confirmation opened server 2's `ComparisonGate`. Server 0's heartbeats, which
precede its checksums, verified server 2's disk. Server 1 then fetched the abandoned deltas, which gave them a majority.

**Fix.** On a server that started with raised terms, a prefix does not count while a voter that answers that shard's heartbeats has not
answered the comparison. This is evaluated at each use, so the heartbeat that verifies a disk also closes the gate. An intact cluster waits only
for a load of labels: a voter that is dead, cannot receive or does not run the replica answers no heartbeat, and one whose disk has
stalled for 4 s sends an `Abstention`.

**Cost.** Such a start can wait for the slowest voter's labels. In the case above, neither history has a majority, so the cluster serves
nothing until the abandoned directory is emptied and its server started. Both servers log that remedy.

**Open.** If the only voter with the newer history is down or stalled, the abandoned history can still win. The other two then look like two
intact replicas at different versions, so waiting for the third would stop an intact cluster beside one failed server
(`AbandonedUpgradeTest.servesNoAbandonedHistoryBesideLaggingAndStalledVoters`, expected to fail).

**Tests.** In `AbandonedUpgradeTest`: `awaitsLoadingVoterAfterConfirmationOfCommonPrefix`, and for an intact cluster
`servesIntactHistoryBesideLaggingVoterAndVoterThatNeverAnswers`. `InterruptedRecoveryTest` covers a move.
