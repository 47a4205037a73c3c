# One unreadable block stopped a server at every start

- **Found by** an independent model-run test of replication, which made `pread` fail with `EIO` for one block.
- **Symptom.** `stopping: cannot read ...` at every start, for a block of an edge run, a history, a log segment or `placement`.
- **Cause.** A failed read was an `UncheckedIOException`. The scrubbers counted it as damage, and nothing else did.
- **Fix.** `ChannelFile` reports a failed read as `CorruptDataException`, which every reader handles. The log and the history read an
  unreadable block as zeros, so only its records are lost. The history never appends to a block that failed, because the kernel would
  have to read it. Damage in a run that is found while the shard is still restoring now fails that restore; the report was ignored.
- **Transient errors.** A history's unreadable end is not cut off. A start is refused, with no file changed, if the whole log is
  unreadable or a single voter may have lost records. Without the marker, an unreadable log block counts as lost data.
- **Cost.** A transient error while running makes the replica copy a checkpoint, or [read its own again](transient-read-errors-stop-root.md) if it has no peer.
- **Tests.** `DamageTest.survivesUnreadableBlockInEachFile`, `ChannelCacheTest.reportsFailedReadAsDamage`, and the tests of unreadable
  blocks in `DeltaHistoryTest` and `LogRecoveryTest`.
