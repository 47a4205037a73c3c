# A cluster with an interrupted increment was healthy

- **Found by** an independent model-run test.
- **Symptom.** Every check got a 409, but `status` said `HEALTHY` and 0 ms behind, and no alert could fire.
- **Cause.** The status knew only restores and the lag of a standby.
- **Fix.** An unfinished import of increments sets `restore_in_progress`, which makes the cluster `UNAVAILABLE` and fires `RestoreIncomplete`.
- **Cost.** None.
- **Tests.** `IncrementIT.resumesInterruptedImportFromPipe`.
