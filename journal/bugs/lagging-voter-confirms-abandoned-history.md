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

That abstention let the abandoned history win beside a stalled voter. It now counts only for a replica that started on a verified disk which
matched its marker. A directory that was put back does not.

**Cost.** Such a start can wait for the slowest voter's labels. In the case above, neither history has a majority, so the cluster serves
nothing until the abandoned directory is emptied and its server started. Both servers log that remedy.

An intact cluster also waits if it starts with raised terms after a reboot, one voter's disk is stalled, and the other two are at different
versions. The log names the stalled server, and stopping it ends the wait.

**Open.** The abandoned history can still win if the only voter with the newer history is down. It also can if that voter is stalled and the
abandoned server's process restarts after its verification, or still has its marker because the other history ran on another machine (`AbandonedUpgradeTest.servesNoAbandonedHistoryBesideLaggingAndDeadVoters`,
expected to fail). No fix is possible, because servers 1 and 2 cannot distinguish these executions:

1. Server 1 stops. Servers 0 and 2 commit writes, and stop. Server 0 goes back to a copy and continues another history with a copy of
   server 2. Servers 1 and 2 start, the latter with its first directory.
2. The same, but nobody goes back, and server 0 has died.

Servers 1 and 2 have the same disks and frames in both. In the second they are a majority with every acknowledged write, and must serve.

**Tests.** In `AbandonedUpgradeTest`: `awaitsLoadingVoterAfterConfirmationOfCommonPrefix` and `servesNoAbandonedHistoryBesideLaggingAndStalledVoters`,
and for an intact cluster `servesIntactHistoryBesideLaggingVoterAndVoterThatNeverAnswers` and `servesIntactHistoryAfterRebootOnceStalledVoterStops`.
`InterruptedRecoveryTest` covers a move.
