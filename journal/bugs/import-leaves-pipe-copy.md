# An interrupted import left the copy of its pipe

- **Found by:** An independent model-run test of the importer's latest fixes.
- **Symptom:** Each Ctrl-C on a large compressed pipe left a temporary file of up to the input's size.
- **Cause:** Only a normal exit deleted it.
- **Fix:** The file loses its name when it is opened.
- **Cost:** None. Parquet and zip input from a pipe still needs a named copy, as in 0.4.0.
- **Test:** `PipeCopyTest`
