# Transient read errors on every server stop the root until a restart

- **Found by** an independent model-run check of clients' histories. **Open.**
- **Symptom.** After 3 s of `EIO` on all three servers, every root replica stayed `damaged`. A restart restored service.
- **Cause.** [The fix for shards](bug-transient-read-errors-stop-shard.md) is part of the repair of runs, which the root lacks.
- **Failed attempt.** Restoring the own checkpoint once passed this case. It missed longer and repeated errors, and failed `CheckpointTest.keepsOnlyCopyOfDamagedCheckpoint`,
  in which a lone replica must wait for the operator. It was reverted.
- **Left to try.** While no peer is intact, restore the own checkpoint again, with a growing delay. That would also cover errors that outlast a shard's one repair.
- **Test.** `DamageTest.resumesAfterTransientReadErrorOnEveryRootReplica` is expected to fail.
