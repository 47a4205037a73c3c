# A restart during a catch-up reported damage on an intact disk

**Found by** an independent model-run test of availability, which killed a server while it downloaded a peer's checkpoint.

**How it showed.** The next start logged `Found damage` and counted it in `damaged_files_total`, whose alert advises replacing the disk.
No data was lost. 0.4.0 has it too.

**Cause.** A replica deletes its checkpoint to make room for a large download, and recorded that only in memory. The log still named the checkpoint.

**Fix.** `CheckpointStore` renames the directory to `NAME.discarded`, syncs the rename, and then deletes the files. That tombstone stays
while the log names the checkpoint. A start that finds it waits for a peer's checkpoint without a report. A checkpoint that is missing without one is still damage.

**Cost.** One rename and one sync of a directory for each discarded checkpoint.

**Test.** `CheckpointTest.reportsNoDamageAfterRestartWithDiscardedCheckpoint`.
