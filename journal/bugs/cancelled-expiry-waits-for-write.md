# A cancelled expiry was not repeated without a write

**Found by** an independent model-run test.

**Symptom.** On an idle cluster, the edges of a cancelled routine expiry stayed for ever.

**Cause.** The expiry was named by its period alone, and the failed record counted as done. Only a new version starts another period.

**Fix.** The name also has the number of the present period, and only a record that is `done` ends the attempts.

**Cost.** None.

**Test.** `ExpiryTest.repeatsACancelledExpiryOnAnIdleCluster`
