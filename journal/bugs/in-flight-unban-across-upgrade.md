# An unban that was in flight when 0.4.0 stopped beat a later backup's ban

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** The copies from before an upgrade were restored, and a backup of the upgraded cluster was imported. A banned account stayed unbanned, and was listed as skipped.
- **Cause.** Entries of 0.4.0 have no [`loggedVersion`](in-flight-unban-beats-backup.md), so the unban counted as a decision from after the branch.
- **Fix.** If the write's entry has an earlier format and its outcome's entry the current one, it was in flight across the upgrade. It is dated by the shard's previous ban write.
  Both facts are in the log, so all replicas agree.
- **Test.** `ShardLogTest.datesUnbanOfEarlierReleaseOnlyIfItsOutcomeFollowsUpgrade`.
