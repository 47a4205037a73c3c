# A JSON ban with a field `source` was skipped

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** With `--skip-missing`, such a line counted as a missing value. A line with both an edge and a ban lost
  its ban. The exit code was 0.
- **Cause:** A field `source` or `target` made a line an edge.
- **Fix:** A line with `node` and `banned` is a ban change. If it also has both keys of an edge, it is a bad row.
  A pair of nulls counts as absent, since a data frame with both kinds of record writes them.
- **Cost:** A line with both needs `--bans` or `--link`.
- **Test:** `MisreadInputTest.readsUnambiguousInput`, `reportsRowAndKeepsOthers`
