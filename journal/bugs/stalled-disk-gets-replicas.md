# A server with a stalled disk got new replicas

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** `remove-server` moved a shard to the stalled server, and did not finish. So did an automatic replacement, and no later one began.
- **Cause.** `PlacementChanger` and `ServerReplacer` excluded only servers that were down or full. A report did not tell a stall from a warm-up.
- **Fix.** Both treat a stalled server as unavailable: it gets no replica, and a move that waits for it delays no other. A server that warms up still gets replicas.
- **Limit.** A stalled server keeps its replicas. A move that began before the stall [gets another target](move-waits-for-stalled-target.md).
- **Cost.** Automatic moves avoid a server for 30 s after its stall.
- **Tests.** `StalledDiskTest.movesReplicasToWarmingServerUnlessStalled`, `replacesDownServersBesideStalledDisk` and `replacesDownServerWhileMoveWaitsForStalledDisk`.
