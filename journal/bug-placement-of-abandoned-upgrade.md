# A server that was added during an abandoned upgrade stopped half the shards

**Found by** an independent model-run test of the separation of histories.

**How it showed.** The server started beside the healthy cluster of the second upgrade. The founders stored its placement and stopped
their replicas of three shards for good.

**Cause.** Release 0.3.0 makes no gap, so both histories had one lineage. From 20 s after its start, a server took any higher epoch from anyone.

**Fix.** A server that the root serves takes placements only from the root. An unknown server needs a root quorum, or a root log that
continues the receiver's. Restored disks now also recover beside an added server that has neither.

**Cost.** A server learns a placement from other peers only 2 s after it has lost the root.

**Open.** While the root is down, a member's placement is still taken on its word, which matters if the abandoned
upgrade was to 0.4.0 and so made no gap
(`AbandonedUpgradeTest.ignoresPlacementOfMemberWhileRootIsDown`, expected to fail).

**Tests.** `AbandonedUpgradeTest`, `LineageGateTest.takesPlacementFromUnknownServerOnlyWithEvidence`.
