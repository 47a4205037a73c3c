# One inverted bit in each replica's state file stopped a group

- **Found by** a model-run review of [the repairs of damage on every replica](damage-on-every-replica.md), which left this case open.
- **Symptom.** After a restart with one inverted bit in each server's `shard`, `edges`, `bans`, `root` or `stitcher` files, every replica stayed `damaged`.
- **Cause.** Only run files were corrected, and the root had no repair.
- **Fix.** The repair's copy corrects each unshared file with the manifest's CRC-32. The restore confirms the result with the file's own CRC32C, and the damaged
  checkpoint stays until then.
- **Open.** More than one bit in a chunk: replicas take checkpoints at different indexes, so no peer has the same file. The manifest has only one checksum,
  which cannot both locate a bit and confirm it. Label and spill files were not attempted.
- **Tests.** In `DamageTest`, `servesAfterRestartWithDamagedStateFileInEveryCheckpoint` and `refusesCorrectionOfStateFileThatFailsItsOwnChecksum`.
  `servesAfterRestartWithBytesOverwrittenInEveryStateFile` is expected to fail.
- **On three servers,** writes resumed 9 to 12 s after the start for each of four kinds of file, and the export had every acknowledged edge. Before the fix, the shard stayed down.
