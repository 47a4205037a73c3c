# Removed and uncommitted Databricks files were imported

- **Found by** a model's review of the commands, and then reproduced.
- **Symptom.** A directory with an overwritten part file stored the old and the new rows, with exit code 0.
- **Cause.** `_started_ID` and `_committed_ID` were skipped unread. Databricks leaves such part files until a `VACUUM`, and its readers hide them.
- **Fix.** `CommitMarkers` reads the markers of directories, archives and expanded wildcards. The import is refused before its first write if
  a marker removes a file, or if a file's job has a marker that does not add it.
- **Cost.** Such a directory needs a `VACUUM`. The files are refused and not skipped, because Databricks does not specify the markers' content:
  a misread marker must not lose rows. The tests use markers in the commonly described form, not those of a real job.
- **Test.** `InputFormatsTest.refusesPartFilesThatDatabricksHasRemovedOrNotCommitted`.
