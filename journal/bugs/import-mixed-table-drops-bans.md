# A table with edges and bans lost its bans

- **Found by:** An independent model-run test of the importer's fixes.
- **Symptom:** With `--skip-missing`, a table with the columns `source`, `target`, `node` and `banned` stored only its edges, with exit code 0.
- **Cause:** Its ban rows counted as edges with missing keys.
- **Fix:** Such a table is refused unless the options say which columns to read, as a JSON line with both records is.
- **Cost:** It needs two runs.
- **Test:** `MisreadInputTest.refusesAmbiguousInputBeforeAnyEdge`
