# Transient read errors on every server stopped the root until a restart

- **Found by** an independent model-run check of clients' histories.
- **Symptom.** After 3 s of `EIO` on all three servers, every root replica stayed `damaged`. A restart restored service. A shard did the same if the errors
  outlasted its one repair, or if it had no peer.
- **Cause.** [The fix for shards](transient-read-errors-stop-shard.md) read the checkpoint again only once, as part of the repair of runs, which the root lacked.
- **Failed attempt.** Restoring the own checkpoint once missed longer and repeated errors. It also restored a state that had been rejected for another reason
  than its files, which `CheckpointTest.keepsOnlyCopyOfDamagedCheckpoint` forbids.
- **Fix.** While no peer is intact, `CheckpointReverifier` reads each chunk from the device until it passes, and then restores the checkpoint, as a restart would.
  It changes no file. State machines now report a failed read or checksum with `reportFileDamage`. A checkpoint that does not match its log still goes to
  `rebuildFromPeers`, and needs a peer or the operator. A repair of runs outlasts a failed restore, so that the two cannot starve each other.
- **Cost.** Permanent damage costs one read of 256 KiB every 8 s. If the manifest vouches for damage from release 0.3.0, the checkpoint is read twice every 5 minutes.
- **A failed repair** of permanent damage was final too, even if a transient error had ended it. It is now repeated with a growing delay: `DamageTest.repeatsRepairThatReadErrorHasEnded`.
  An independent model-run test of the core found the same cause for shards. Another found that a repair takes an unreadable run for a lost one, and waited for peers without end.
  Such a wait now ends after the same delay: `repeatsRepairThatWaitsForPeersAfterReadError`.
- **Tests.** `CheckpointTest.restoresOnlyCopyOfCheckpointOnceEveryChunkIsReadable`, and in `DamageTest` `resumesAfterTransientReadErrorOnEveryRootReplica`,
  `resumesAfterLongAndRepeatedReadErrorsOnEveryReplica` and `resumesAfterRepeatedReadErrorsOnOnlyReplica`.
- **On three servers,** `pread` failed for 30% or all reads of checkpoint or run files, seven times in a row for 10 to 30 s. Writes resumed within 6 s each time,
  and the export had every acknowledged edge. Before the fix, the first fault stopped the cluster.
