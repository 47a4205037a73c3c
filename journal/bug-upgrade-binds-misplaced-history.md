# The upgrade bound a misplaced history

- **Found by** an independent model-run test of upgrades, which swapped two shards' histories of release 0.3.0.
- **Symptom.** `shardId=0 received a delta for shardId=1` at every start.
- **Cause.** Every intact batch got the binding of the directory that it was in.
- **Fix.** A history is bound only if its keys hash to the shard and its summaries have their home there. Otherwise it is kept as
  `deltas.rejected` and fetched from a peer.
- **Open.** With one shard, nothing in such a file identifies its cluster.
- **Cost.** The first start hashes every key of the histories once more.
- **Tests.** `DataUpgradeTest`, `DeltaHistoryTest.bindsEveryIntactBatchOfUnboundFileOnce`.
