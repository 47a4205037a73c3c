# A salvage lacked the writes of a replica that had returned

- **Found by** an independent model-run test.
- **Symptom.** One replica resumed from a snapshot with its memory, and elected a leader with one that lagged. The shard was suspended. The third replica, which had the lost writes, returned, and the salvage still lacked them.
- **Cause.** Only the leader answered a salvage, and the returned replica was `diverged`. If it had not recorded the commit of its last write, the leader even replaced that entry.
- **Fix.** A leader whose recovery check has failed replaces no entry of a log that is newer than its own last payload. It delegates the salvage to that replica, which counts its whole log as committed.
- **Rejected.** Emptying the two other replicas would let the root's witness resume the shard. But it deletes two copies on the word of one that nobody has scrubbed.
- **Open.** The election itself cannot be prevented: the two replicas are in the states of a run in which the third failed before the writes (`DiskVerificationTest.waitsAfterRollbackOfDiskTogetherWithMemory`).
  A replica that returns before the check has failed can still lose the entries whose commit it had not recorded.
- **Cost.** One new message, sent only by a suspended shard.
- **Tests.** `SalvageTest.hasWritesOfReplicaThatReturnsAfterPeerResumedWithItsMemory`.
