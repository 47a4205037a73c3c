# The advised export of a forced shard omitted the survivor's last writes

**Found by** an independent model-run test of forced verification.

**Symptom.** The only survivor of a shard had stored a write of 300 edges. The message advised an export at an earlier version, which had none of them.

**Cause.** There were two.

1. The next outcome, which the log lacks, may have the version of its last one. So `ShardLog` vouched only for the version before
   that, and for none after it had restored a checkpoint.
2. No exact version has all that a survivor holds. A write is acknowledged before its outcome is logged, and the labels, from which an export
   takes the bans, can end before or after the log. The shards of a suspended root also have writes above its version.

**Fix.**

1. The leader marks an entry whose outcomes reach the root's cut, and the checkpoint stores the resulting version. The advised version is then that of the last logged outcome.
2. `export --content salvage`, which the refusal now names first, reads the labels, both stores, the uploads of finished loads and the writes without an outcome (`SalvageScan`). It is a separate
   content, so every read and export at a version stays exact.

A write without an outcome may have expired, or never have reached the root. A client did send it, and the root may have dropped the outcome that would tell, so the salvage includes it. It omits such
a ban or unban if the labels are complete, or have a later change of that node.

An independent model-run test found two faults in that fix. A failed unban overrode a newer backup's ban, so `import` now drops an unban
at a file's last version if a newer, complete file has the node. A load's upload gave the salvage the load's version, so it now has that of the labels
(`InputOrderTest.ignoresLastChangeOfSalvageThatNewerExportLacks`, `SalvageTest.returnsUploadOfLoadThatFinishedLater`).

A model-run review found two more omissions.

- A node without an edge or a ban came only from the labels, which a power loss sets back. The salvage now also reads the writes of nodes that have no
  outcome, and a record that each outcome leaves in the store of ban decisions (`SalvageTest.returnsBareNodeWithoutLoggedOutcome`).
- An upload whose commit the survivor lacks was omitted once 100 later operations had ended, because the root no longer knew whether that load was
  cancelled. The root now keeps the ids of finished loads (`SalvageTest.returnsOnlyFinishedUploadAfterManyLaterOperations`).

The documented order for a backup of 0.3.0 was run on five upgraded servers with one shard. The salvage ended the restore. The later run with `--merge`
exited with 0, kept the salvage's newer ban and unban, and listed both as skipped.

**Cost.** The shard's log entries have format 5, its checkpoint format 4, and the operation table format 3. A shard stores one record for each node that
`/v1/nodes` creates. The table, which every server copies, grows by up to 8 bytes for each finished load.

**Tests.** `ForcedVerificationTest.advisesVersionWithEveryEdgeOfSurvivor` and `suspendsRootThatLacksVersions`, `SalvageTest`, `ShardLogTest.restoresCompleteVersionFromCheckpoint`.
