# A restore with other writes counted as an exact copy

- **Found by** an independent model-run test.
- **Symptom.** After an interrupted restore of an older export, a newer one gave the state `restored`. The standby built on it kept an erased
  node with its edges. A payment, a ban list or an earlier block beside a restore did the same.
- **Cause.** The root knew only the finished files and the highest begun version, and nothing marked the restore's own writes.
- **Fix.** Those writes have the header `Stitchgraph-Restore-Id`, and anything else ends exactness ([design](../increments-and-standby.md#an-exact-restore)).
  An increment also fails if the cluster skips one of its edges.
- **Cost.** Each write tests whether a restore is open. The first other write during one waits for a root entry. Own importers must send the header.
- **Tests.** `ExactRestoreTest`, `IncrementIT.bulkRestoreFromPipeIsExactUnlessTheRunHasOtherEdges`.
