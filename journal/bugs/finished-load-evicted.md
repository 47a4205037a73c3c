# A long load was forgotten as it ended

- **Found by** an independent model-run test of bulk loads.
- **Symptom.** If 100 other operations ended during a load, its loaders got a 404 instead of its result, and never wrote their bans.
- **Cause.** The operation table evicted ended records in the order of their starts.
- **Fix.** Each record has the revision of its last change, and eviction follows that. Operations that 0.4.0 started keep the old
  order, because a forgotten name starts a new operation, and so eviction decides how old log entries replay.
- **Cost.** One number for each record.
- **Tests.** `OperationTableTest.keepsTheOperationsThatEndedLast` and `readsTheTableAndReplaysTheChangesOfFormatOne`.
