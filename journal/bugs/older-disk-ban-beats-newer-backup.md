# A restored disk's decisions beat a newer backup

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** An account was unbanned before a copy of the disks, and banned before an export. After both were restored, it stayed unbanned,
  and `import` listed it as skipped.
- **Cause.** An export's state gave way to any decision, also one that its own history has reversed. Nothing in an export named that history.
- **Fix.** The last line has `historyId`: the cluster's first random tag, and its version gaps (`HistoryId`). The shard's leader compares it with its
  ledger. With equal tags, the histories are equal up to the first gap that only one of them has. A request up to that version does not block a
  later, exact export.
- **Withheld versions.** A forced recovery makes the last versions unreadable, because a new leader of the root may have given their writes later ones.
  Such a decision can therefore follow the export. An export's ban replaces it, and its unban is reported as skipped.
- **Rejected.** A first fix used only the cluster's id and a version in a gap. An independent model-run test then lifted bans silently in two ways: a
  redeployed cluster has the same id and another history, and an export can have branched before the gap. The tag and the export's own gaps exclude
  both. Comparing the versions of a node's changes is no proof: two deployments that begin with one ban list have the same ones.
- **Cost.** One more field in the last line, two in `write-bans`, and up to 17 bytes in each stored state of an export. A flag marks them, so earlier states
  are still read. Exports without `historyId` behave as before.
- **Tests.** `RestoreRulesIT.replacesOnlyDecisionsOfRestoredDiskWithItsNewerExport`, `BanRecordTest.replacesOnlyDecisionBeforeBranchOfExport` and
  `replacesWithheldDecisionOnlyWithLaterBan`. It was also run on three servers with deleted markers. `import` of 0.3.0 and 0.4.0 accepted the new last line.
