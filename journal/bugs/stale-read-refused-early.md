# Stale reads were refused at 90% of `maxLagMillis`

**Found by** an independent model-run history check.

**Symptom.** Without a majority of the root, reads with `maxLagMillis=60000` got a 503 from 54 s on.

**Cause.** `Read` reuses the last confirmed version only below 90% of the bound, so that the read can finish within it, and
had no fallback when the root did not answer.

**Fix.** While the root is unavailable, or once the confirmation has failed, it uses that version for as long as it is within
the bound.

**Test.** `RefusalRegressionTest.servesStaleReadsWithoutRootUntilMaxLagHasPassed`
