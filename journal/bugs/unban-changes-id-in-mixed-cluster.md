# Beside a server of 0.6.0, an unban during a removal changed a component's id

- **Found by** an independent model-run test of the fix for expiries that restart.
- **Symptom.** In a mixed cluster, the only remaining part of a component got a new id. Sizes, bans and connectivity stayed right.
- **Cause.** A new worker no longer ended the attempt at such an unban, and relied on a check that workers of 0.6.0 do not run. The messages between workers had changed their meaning without a new cluster version.
- **Fix.** Until the finalization, such an unban begins another attempt, as in 0.6.0.
- **Test.** `RemovalCatchUpTest.startsAnotherAttemptAfterUnbanOfIsolatedNodeBeforeFinalization`.
