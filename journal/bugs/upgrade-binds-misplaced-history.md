# The upgrade bound a misplaced history

- **Found by** an independent model-run test of upgrades, which swapped two shards' histories of release 0.3.0.
- **Symptom.** `shardId=0 received a delta for shardId=1` at every start.
- **Cause.** Every intact batch got the binding of the directory that it was in.
- **Fix.** A history is bound only if its keys hash to the shard and its summaries have their home there. Otherwise it is kept as
  `deltas.rejected` and fetched from a peer.
- **One shard.** Nothing in such a file identifies its cluster, so a single server answered with another cluster's nodes. `EdgeComparison`
  now requires the leader's labels to connect 1,024 of its stored edges before the upgrade's audits pass. Otherwise the server is `diverged`.
- **Open.** With one shard, a foreign file passes if a majority of the replicas has it, it ends at the same version, and it has every
  sampled edge. `ForeignHistoryTest.servesNothingFromForeignHistoryThatHasSampledEdges` is expected to fail.
- **Cost.** The first start hashes every key of the histories once more. With one shard, only its leader answers until the first recovery ends.
- **Tests.** `DataUpgradeTest`, `ForeignHistoryTest`, `DeltaHistoryTest.bindsEveryIntactBatchOfUnboundFileOnce`.
