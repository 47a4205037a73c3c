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

An independent model-run test found two faults in that fix. A failed unban overrode a newer backup's ban, so `import` now drops a change
at a file's last version if a newer file has the node. A load's upload gave the salvage the load's version, so it now has that of the labels
(`InputOrderTest.ignoresLastChangeOfSalvageThatNewerExportLacks`, `SalvageTest.returnsUploadOfLoadThatFinishedLater`).

**Limits.** A node without an edge or a ban is omitted unless the labels have it. An upload whose commit the survivor lacks is omitted once 100 later operations have ended. The root then no longer knows whether that load was cancelled.

**Cost.** The shard's log entries have format 5, and its checkpoint format 4.

**Tests.** `ForcedVerificationTest.advisesVersionWithEveryEdgeOfSurvivor` and `suspendsRootThatLacksVersions`, `SalvageTest`, `ShardLogTest.restoresCompleteVersionFromCheckpoint`.
