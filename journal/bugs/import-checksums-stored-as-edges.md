# A list of checksums was restored as edges

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** A `SHA256SUMS` in a backup's directory gave one edge from each hash to its file name, with exit code 0.
- **Cause:** Two columns without a header are an edge list.
- **Fix:** A file whose sample has a row of a checksum and the name of another input is refused, and so is a file without a
  header in a directory or archive beside an export. None is skipped by its name, because `cards.sha256` may be a ban
  list. Checking only the first row missed a list that began with `_SUCCESS`.
- **Cost:** Such a directory is imported by naming its data files.
- **Test:** `ExportInputTest`
