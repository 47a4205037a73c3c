# A diverged server was chosen as a move's target

- **Found by** a lead from an independent model-run test.
- **Symptom.** One of six running servers was `diverged` by its deltas. `remove-server` of the other server in its zone timed out.
- **Cause.** Such a server drops the frames that it receives, but still sends reports, so the root counted it as healthy.
- **Fix.** A report states the divergence. `Report.canAcceptReplica` excludes the server from manual and automatic moves, and a move that had begun [gets another target](move-waits-for-stalled-target.md).
  Withholding its reports was rejected: the automatic replacement would release files that the operator has yet to save.
- **Cost.** One byte in each report, and wire version 6.
- **Test.** `AbandonedUpgradeTest.movesNoReplicaToDivergedServer`
