# The id of a server that release 0.3.0 removed was used again

**Found by** an independent model-run test of upgrades.

**How it showed.** Server 3 of four was removed under 0.3.0. After the upgrade, `cluster add-server` gave a new server id 3.

**Cause.** Release 0.3.0 stored no removed ids.

**Fix.** A founding server that the placement lacks counts as removed, and `add-server` goes on to the next id. A
server that was both added and removed under 0.3.0 leaves no trace. Its id can come back if it
was the highest and its directory is gone from the cluster's. Its old process is refused until then.

**Cost.** None.

**The number can return.** No later release can tell such an id from an unused one: only the epoch has changed, and moves change it too. Skipping as many
ids as the epoch allows was rejected, because every upgraded cluster that ever moved a replica would get unpredictable ids.

Since 0.6.0 that reuse is harmless. A process of 0.3.0 cannot connect, and the [migration](../migration.md) has given its stamp only to the servers of the placement, so the old directory is refused under any later release.

**Tests.** `RemovedIdsTest`, and `MigrationTest.refusesOldDirectoryOfServerWhoseIdIsUsedAgain`, which replaces an expected failure that demanded the refusal of the number.
