# A ban list was stored as edges to the node `true`

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** `import --source-column 1 --target-column 2 edges.csv bans.csv` banned nothing and joined all listed
  nodes, with exit code 0.
- **Cause:** Any option for edges overruled the header `node,banned`, and a numbered column was not checked for
  booleans.
- **Fix:** A table of exactly those columns is a ban list in every run. A wider one is refused under column numbers. A
  key column that holds booleans or is named `banned` is refused unless an option names it.
- **Test:** `MisreadInputTest.readsUnambiguousInput`, `refusesAmbiguousInputBeforeAnyEdge`
