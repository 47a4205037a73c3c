# A removed replica's scratch files were deleted after a fixed 60 s

**Found by** simulation seed 3000313.

**How it showed.** A moved replica's edge files kept their disk space for a minute. Nothing showed that its disk work had ended by then.

**Cause.** `LocalReplicas` used a timer in place of the end of that work.

**Fix.** The directory is deleted after the pending tasks of the replica's stores and workers.

**Cost.** None.

**Test.** `AbandonedHistoryTest.deletesFilesOfMovedReplicaWithoutDelay`.
