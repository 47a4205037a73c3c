# Transient read errors on every server stopped the root until a restart

- **Found by** an independent model-run check of clients' histories.
- **Symptom.** After 3 s of `EIO` on all three servers, every root replica stayed `damaged`. A restart restored service.
- **Cause.** [The fix for shards](bug-transient-read-errors-stop-shard.md) is part of the repair of runs, which the root lacks.
- **Fix.** While no peer is intact, the root restores its own checkpoint again, once.
- **Open.** Errors that outlast that attempt still need a restart: `DamageTest.resumesAfterLongReadErrorsOnEveryRootReplica` is expected to fail. Left to try: repeat it with a growing delay.
- **Test.** `DamageTest.resumesAfterTransientReadErrorOnEveryRootReplica`.
