# The end of a restore broke a running or resumed ban list

- **Found by** independent model-run tests of the fixes to the order of bans.
- **Symptom.** The end of a restore failed a running ban list. The resumed run listed each node that the backup unbans as skipped.
  After a first fix, its bans silently undid the unbans that were sent during the restore.
- **Cause.** The gateway checked `basedOnVersion` with a pinned read, and the end of a restore makes its versions unreadable. `import` had to
  substitute another version, which was either too old or too new.
- **Fix.** The gateway accepts a version that this history issued between the two gaps of a restore (`Lineage.isRestoreVersion`). The first gap ends
  at a random number above the clock's, so the exported cluster has not used those numbers. Versions from before that gap, and the unused ones, stay refused.
  The exception is an unused version 1, which precedes every request. If its version is refused, `import` substitutes only lower ones: 1 for bans, and then 0.
- **Cost.** If the cluster had versions but no node before the restore, a list from that time uses version 0, and reports each node that the backup unbans as skipped.
- **Tests.** `RestoreRulesIT`: `finishesBanListAcrossEndOfRestore`, `keepsUnbanFromDuringRestoreWhenBanListResumesAfterIt`,
  `appliesBanListOfRunThatResumesAfterEndOfRestore`, `replacesOnlyRestoredStatesWhenBanListFromEmptyClusterResumesAfterRestore`,
  `refusesBasedOnVersionThatExportedClusterMayHaveIssued`.
