# A banned placeholder in a backup prevented its restore

**Found by** an independent model-run test of the fixes of restores.

**Symptom.** In a cluster with one early payment, `import` exited with a 400 at every attempt, and began no restore.

**Cause.** To learn whether the export is the cluster's own, it reads a sample of its keys, and a read of an absent
placeholder is refused.

**Fix.** Such a key counts as not stored.

**Test.** `RestoreRulesIT.beginsAfterAPaymentForAnExportThatBansAPlaceholder`
