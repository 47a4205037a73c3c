# A standby's lease outlived a promotion that 0.6.0 had recorded

- **Found by** an independent model-run test of a rollback.
- **Symptom.** The source listed a promoted standby again, and `erase --now` waited for it and failed.
- **Cause.** Release 0.6.0 deletes the reported version and not the lease. A retention leaves the same entries.
- **Fix.** The lease's key has the reported version. If no retention reaches past that, the version was deleted, and the lease has ended. A server's status can lack the last retention, so the root's list of operations is read after the entries.
- **Cost.** One more root entry for each report, to delete the previous lease.
- **Tests.** `BackupAccessTest`: `forgetsStandbyWhosePromotionTheEarlierReleaseHasRecorded`, `keepsStandbyWhoseVersionARetentionHasDroppedBeforeTheStatusShowsIt`
