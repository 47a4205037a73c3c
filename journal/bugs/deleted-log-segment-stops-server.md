# A deleted log segment stopped a running server

**Found by** a model-run review of open leads.

**Symptom.** Some seconds after its log files were deleted, a server under load stopped with `cannot rename ... NoSuchFileException`.
Deleting its history files or all of its scratch files did not stop it: it repaired them.

**Cause.** The scrubber repairs a missing segment, but recycling could come first, and it renames the file.

**Fix.** A segment that is missing when it is recycled is created anew. No group needs its records by then.

**Cost.** None.

**Test.** `DamageTest.keepsRunningWhileFilesAreDeleted`, for the log, the histories, the scratch files, the archive and the checkpoints.
