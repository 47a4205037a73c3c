# A manual retention postponed those of `historyDays`

**Found by** an independent model-run test.

**Symptom.** Beside frequent retentions of an old version, `historyDays` never ran, and an erased key stayed readable.

**Cause.** The interval counted from the start of any retention.

**Fix.** A routine retention also starts once a version has outlived `historyDays` by one interval.

**Cost.** None.

**Test.** `ClockStepTest.runsHistoryDaysBesideFrequentRetentionsOfOlderVersions`
