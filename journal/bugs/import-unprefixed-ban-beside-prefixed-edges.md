# A ban list without prefixes passed beside prefixed edges

- **Found by:** An independent model-run test of the importer's latest fixes.
- **Symptom:** The edge had `device:ac:de:48:00:11:22`, and the ban `ac:de:48:00:11:22`, with exit code 0. The same held
  for any bare id after the first 200 rows.
- **Cause:** The check took any text before a colon for a prefix, and read only the sample.
- **Fix:** Every node of the list must start with one of the run's prefixes. A first version dropped the check of the
  sample, so a piped list was refused only after the edges were stored. Both checks now apply the same rule.
- **Cost:** A list with nodes of other types needs a run of its own, as in 0.4.0.
- **Test:** `MisreadInputTest.refusesAmbiguousInputBeforeAnyEdge`, `BanOrderClusterTest.storesNoEdgeIfPipedBanListLacksPrefixes`
