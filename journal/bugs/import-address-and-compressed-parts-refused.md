# A multi-line address and compressed Databricks parts were refused

- **Found by:** An independent model-run test of the importer's latest fixes.
- **Symptom:** A quoted field with the line `12, Rue de Rivoli` was a bad row. A committed part file was "not committed"
  after `gzip`.
- **Cause:** Any number passed for a numeric key. The commit markers were compared with the exact file name.
- **Fix:** A line with a space after its delimiter is prose if its number is shorter than every sampled key and it has no second key. Names are
  compared without the extension of their compression, which also reveals a removed part that was compressed.
- **Cost:** As in 0.4.0, stray quotes in a ban list go unreported if every enclosed row has both that space and such a short key.
- **Test:** `MisreadInputTest.readsUnambiguousInput` and `reportsRowAndKeepsOthers`, `InputFormatsTest.matchesCommitMarkersToPartFilesWithOtherCompression`
