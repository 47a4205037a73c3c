# A cluster that was rebuilt within 4 s could reuse version numbers

**Found by** an independent model-run review of the documented limits.

**Symptom.** Two clusters that were created within about 4 s could have the same versions, so a pinned read got the other graph.

**Cause.** Each gap went a random 2 to 4 s of versions beyond the clock.

**Fix.** A gap goes to the clock itself, unless that is within 2 s of the last version. A history then stays behind the clock, and so below every later gap.

**Cost.** None. Gaps that follow each other within 2 s still run ahead, by up to 4 s each.

**Test.** `VersionGapTest.skipsClusterThatWasCreatedMomentsEarlier`
