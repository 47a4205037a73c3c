# A salvage brought erased nodes back

- **Found by** an independent model-run test.
- **Symptom.** After the restore of a salvage no node was blocked, and one that was erased after the copy of the disks was back with its edges.
- **Cause.** Only an ordinary export of shard 0 had the blocks, and a salvage applied only the removals that its shard still had.
- **Fix.** Every salvage has the root's blocks, and leaves out their nodes' records up to that version. Its last line says that it is a salvage, and whether the
  root has answered. A removal without a block that the shard has lost still returns, which `export` says.
- **Cost.** A hash of each salvaged key, and the blocks in every file.
- **Tests.** `BackupAccessTest.salvageHasTheBlocksAndNotTheirNodes`.
