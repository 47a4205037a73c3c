# An export of an incomplete standby passed as a backup

- **Found by** an independent model-run test.
- **Symptom.** `export --per-shard` of a standby wrote 34,415 of 200,000 edges with exit code 0, and the files passed every check.
- **Cause.** The command took its version from a read of no nodes, and then exported pinned. A standby answers both.
- **Fix.** The version comes from `/v1/replication`, whose state must be writable. The servers also refuse a pinned export until the first copy is complete.
- **Cost.** To save an incomplete first copy, promote it with `--force` first.
- **Tests.** `IncrementIT.refusesFreshExportOfStandbyAndAnyExportOfIncompleteFirstCopy`.
