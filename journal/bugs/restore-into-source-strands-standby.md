# A restore into an empty source stranded its standby

- **Found by** an independent model-run test.
- **Symptom.** `replicate` exited at every start, because the standby's version was in the restore's gap.
- **Cause.** The restore of an empty cluster skipped all earlier versions.
- **Fix.** Those versions stay readable if the source has a standby.
- **Cost.** None.
- **Tests.** `ExactRestoreTest.restoreIntoEmptySourceKeepsTheVersionOfItsStandby`.
