# An abandoned directory without a readable history is admitted

- **Found by** an independent model-run test of read errors. **Open.**
- **Symptom.** A directory from an abandoned run of 0.4.0 had the cluster's terms, and its history was unreadable at the start. The server became ready, and once answered with the abandoned
  run's component id. In later runs, where only its end was unreadable, intact servers did so too, or became unready. In simulation its export has an abandoned edge.
- **Cause.** No gap separates the two histories, and Raft takes entries with equal indexes and terms for equal. Only the checksums of the delta histories differ, and an empty history passes that comparison.
- **Not attempted.** Refusing every replica without a history would end the repair of that ordinary damage. A peer's checkpoint does not replace the log entries after it. A fix must
  compare the content of the shards' and the root's logs and checkpoints, which have no comparable checksum.
- **Test.** `AbandonedUpgradeTest.servesNothingFromAbandonedDirectoryWithoutHistory` is expected to fail.
