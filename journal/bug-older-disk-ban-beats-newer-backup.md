# A restored disk's decisions beat a newer backup

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** An account was unbanned before a copy of the disks, and banned before an export. After both were restored, it stayed unbanned.
- **Cause.** An export's state gave way to any decision, also one that its own history had reversed.
- **Fix.** If an export has the cluster's id and a version that a recovery has lost, the gateway bases its states on the last version before the loss.
  Decisions after the recovery stay.
- **Cost.** None. An export of 0.3.0 has no id, so its nodes are still skipped and listed.
- **Test.** `RestoreRulesIT.replacesOnlyDecisionsOfRestoredDiskWithItsNewerExport`
