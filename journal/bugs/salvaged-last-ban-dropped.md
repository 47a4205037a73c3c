# An earlier backup removed a salvage's last ban

- **Found by** an independent model-run test of restores and salvages.
- **Symptom.** A ban was acknowledged just before a crash. After an import of the salvage and an earlier backup, the node was unbanned and not listed.
- **Cause.** The ban had no logged outcome, so the salvage gave it a lower bound, which was below the backup's version. The backup then seemed to refute it.
- **Fix.** Only a later change of that node replaces a ban, in one run and [in separate ones](export-of-other-branch-lifts-ban.md).
  A first fix marked such a ban with a second line, which also blocked a later unban from another run.
- **Cost.** A salvaged ban that had failed stays.
- **Tests.** `RestoreRulesIT.keepsSalvagedBanWithoutOutcomeBesideBackup` and `liftsSalvagedBanWithLaterUnbanOfBackup`, `SalvageTest.includesBanWithoutLoggedOutcome`.
