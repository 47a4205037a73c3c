# An earlier backup removed a salvage's last ban

- **Found by** an independent model-run test of restores and salvages.
- **Symptom.** A ban was acknowledged just before a crash. After an import of the salvage and an earlier backup, the node was unbanned and not listed.
- **Cause.** The ban had no logged outcome, so the salvage gave it a lower bound, which was below the backup's version. The backup then seemed to refute it.
- **Fix.** In one run, only a later change of that node replaces a ban. For separate runs, the salvage writes such a ban twice, and `import` sends it with the
  highest export version. Another run's unban is then skipped and listed.
- **Cost.** A salvaged ban that had failed, or that a backup in another run has lifted, stays. So does one that a salvage repeats for another reason at its last version.
  A salvage without the second line needs one run, as the procedure says.
- **Tests.** `RestoreRulesIT.keepsSalvagedBanWithoutOutcomeBesideBackup` and `liftsSalvagedBanWithLaterUnbanOfBackup`, `SalvageTest.repeatsBanWithoutLoggedOutcome`.
