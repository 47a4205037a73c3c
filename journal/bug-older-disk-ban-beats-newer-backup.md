# A restored disk's decisions beat a newer backup

- **Found by** an independent model-run test of the operator's tools. **Open.**
- **Symptom.** An account was unbanned before a copy of the disks, and banned before an export. After both were restored, it stayed unbanned,
  and `import` listed it as skipped.
- **Cause.** An export's state gives way to any decision, also one that its own history has reversed.
- **Undone.** If an export had the cluster's id and a version in a gap, its states replaced the decisions before that gap. An independent
  model-run test then lifted bans silently in two ways: a redeployed cluster has the same id and another history, and an export can have branched
  before the gap. That is worse than a reported skip.
- **Left to try.** Send the versions of each node's changes, so that the shard can find its own last change among them.
- **Test.** `RestoreRulesIT.replacesOnlyDecisionsOfRestoredDiskWithItsNewerExport` is expected to fail.
