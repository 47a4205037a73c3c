# A removed replica left a checkpoint on disk

**Found by** simulation seed 7300343.

**How it showed.** A replica moved away between the download of a checkpoint and its restore. The download stayed on disk until the next start.

**Cause.** Only the end of a restore released its directory, and a stopped replica starts none.

**Fix.** Stopping a replica cancels a restore that has not started.

**Cost.** None.

**Test.** `CheckpointTest.deletesCheckpointOfReplicaThatIsRemovedBeforeItsRestoreStarts`.
