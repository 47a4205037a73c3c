# A server from before a disk restore deleted the restored shards

**Found by** an independent model-run test of membership changes.

**How it showed.** Three servers were copied, grew to six, and went back to the copies. One added server then started. The others
took its placement and deleted all replicas of half the shards.

**Cause.** Any peer's placement was accepted by its epoch, which means nothing across two histories. A replica was deleted on the
placement's word alone.

**Fix.** Two independent mechanisms, both in docs/internals/replication.md.

- Every frame names the sender's lineage, the list of the root's version gaps, and is dropped unless that is the receiver's.
- A placement only stops a replica. Its files go once its group has committed a membership without it.

Before the recovery has ended, the lineages are still equal. So for 20 s after a start, a server that the placement lacks may only add
hosts. If the recovery takes longer, the restored cluster can still take the newer placement. It then refuses, and keeps its files.

| Rejected option | Reason |
| --- | --- |
| A recovery raises the epoch by the clock | It covers placements only, and fails if the abandoned history has a later recovery |
| A server that meets a longer lineage stops itself | One clone of the cluster could stop every server |

**Cost.** After a cluster's first gap, each frame has 9 more bytes. A server that missed a gap joins its groups only once its
labels are loaded. A move takes one more round trip before space is free. A diverged server no longer works as a gateway. The file
`placement` has format version 3.

**Tests.** `AbandonedHistoryTest.ignoresPlacementOfServersThatWereAddedAfterCopy` and
`keepsFilesWhenAddedServerStartsLongBeforeRecovery`.
