# SIGTERM left the temporary directory of `export --per-shard`

- **Found by** a model's review of the commands, and then reproduced.
- **Symptom.** `OUTPUT.partial.N` stayed, with the finished shards' files.
- **Cause.** Only a `finally` block deleted it, and that does not run at a signal.
- **Fix.** A shutdown hook deletes it. The hook renames the directory first, so the export cannot publish a directory from which files are
  being deleted. It costs nothing.
- **Test.** `OutputFileTest.leavesNoPartialDirectoryAfterSigterm`.
