# Transient read errors on every server stopped a shard until a restart

- **Found by** an independent model-run test of the repairs of damage.
- **Symptom.** After 2 s of `EIO`, every replica stayed `damaged`, although no byte had changed.
- **Cause.** Nothing read the own checkpoint again.
- **Fix.** A repair that finds no damage restores that checkpoint. It did so once for each checkpoint. [Longer errors](transient-read-errors-stop-root.md) needed another fix.
- **Test.** `DamageTest.resumesAfterTransientReadErrorOnEveryReplica`.
