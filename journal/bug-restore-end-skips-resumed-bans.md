# A ban list that resumed after a restore's end skipped its bans

- **Found by** an independent model-run test of the fixes to the order of bans.
- **Symptom.** The end of a restore failed a running ban list. The resumed run listed each node that the backup unbans as skipped.
- **Cause.** Its version was no longer readable, so it used version 0, which also gives way to a restore's states.
- **Fix.** It uses version 1. If the restore began in an empty cluster, its bans use the first version after the restore.
- **Cost.** Those bans then replace an unban that was sent during the restore, which is the safer of the two errors
  (`RestoreRulesIT.keepsUnbanFromDuringRestoreWhenBanListResumesAfterIt`, expected to fail).
- **Open.** The first run still fails, as in 0.4.0. No fix was attempted, and `RestoreRulesIT.finishesBanListAcrossEndOfRestore` is expected to fail.
- **Test.** `RestoreRulesIT.appliesBanListOfRunThatResumesAfterEndOfRestore`
