# A lack of file descriptors was taken for damage

- **Found by** a model-run review, and reproduced with `prlimit --nofile=10` on three servers for 12 s.
- **Symptom.** `Found damage: ... Too many open files` for intact log segments, and then the servers stopped. The same handlers delete a label snapshot
  or an archive file, turn an extent of the history into a gap, and give up a checkpoint. No write was lost in that run.
- **Cause.** Six classes took every `UncheckedIOException` for damage, and `ChannelFile` every error of a read.
- **Fix.** `FileErrors` lists the errors that concern the stored bytes, and compares their text in the process's locale. Only those are damage
  (`DamagedEntryException`). A call without a descriptor is repeated for 30 s. Any other error stops the server, which changes no file.
  The same run now ends healthy, without a report.
- **Cost.** A file without permission stops the server, instead of being replaced with a peer's.
- **Tests.** `FileCallsTest`, `CheckpointFilesTest`.
