# A promoted standby had lost the retention settings

- **Found by** an independent model-run test.
- **Symptom.** After a promotion, `historyDays` and `edgeLifetimeDays` were unset, so plain erasures were never purged.
- **Cause.** An increment has no settings.
- **Fix.** `replicate` copies the settings before it finishes each increment. It also copies an unset one, because a lifetime that the source has dropped must not delete edges.
- **Cost.** One root entry on each cluster for each increment. A standby has no settings of its own.
- **Tests.** `IncrementIT.promotedStandbyHasSettingsOfSource`.
