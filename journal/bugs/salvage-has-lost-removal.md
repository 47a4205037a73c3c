# A salvage had what a lost removal had taken

- **Found by** an independent model-run test.
- **Symptom.** A shard's only survivor had missed a removal without a block. Its salvage had the removed edges and bans.
- **Cause.** A salvage applied only the rules in its own shard's store.
- **Fix.** Every shard has the rules of all removals since the oldest version. The suspended shard sends each slice to one that is not suspended, which applies its lists of edges and nodes, and its ranges of versions.
- **No fix exists** for the rest. An expiry and an undone load spare an edge that was written again, and those writes are lost with the removal, so two runs with different graphs leave the same disks.
  A removal that no shard has kept, or a block that the root has lost, leaves no trace. `export` tells the operator to repeat them.
- **Cost.** Each slice crosses the network twice more.
- **Tests.** `SalvageTest.omitsEdgeOfRemovalThatTheShardHasLost` and `keepsOnlyWhatLostRemovalsHaveSpared`.
