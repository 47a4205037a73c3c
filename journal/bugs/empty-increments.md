# Empty increments were refused, or left the cluster read-only

- **Found by** an independent model-run test.
- **Symptom.** Two hours without a write made `import` refuse an intact chain. If the last increment was empty, a repeated import exited with 0 and
  left the cluster read-only. A directory of increments skipped `x.jsonl.bak` without a note.
- **Cause.** Equal first lines counted as shards of one increment, and an empty increment has the version of its predecessor.
- **Fix.** Empty increments need no shards, and a last one is applied again while the import is unfinished. A run that leaves another import
  unfinished exits with 1. Increments that the cluster has passed are skipped, and each skipped file is named.
- **Cost.** None.
- **Tests.** `IncrementIT.importsEmptyIncrementsAndNamesSkippedFile`.
