# A loader's heartbeats stopped after one exception

- **Found by** a model's reading of the code. It was not seen in a run.
- **Cause.** `scheduleAtFixedRate` drops a task that throws, so a loader with a slow input could be failed as silent 10 minutes later.
- **Fix.** Each heartbeat runs in a task of its own. A rerun that only reads its finished part now sends them too. It costs nothing.
- **Test.** `BulkImportTest`.
