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
(`AbandonedUpgradeTest.ignoresPlacementOfMemberWhileRootIsDown`, expected to fail). On the real programs it shows in the first
start of 0.5.0: three of six shards had no leader until that server was emptied. No answer was wrong.

**Failed attempt.** A server passed on no placement, by gossip or to a subscriber, while its `ComparisonGate` was closed. The intact
servers kept their epoch in the simulation but did not resume, and on the real programs they still received the placement. The gate is open until a majority
of the voters is in contact. It cannot close earlier, because a voter may need that placement before it admits the server's frames.
Histories that differ only in their placements would also pass the comparison.

**Tests.** `AbandonedUpgradeTest`, `LineageGateTest.takesPlacementFromUnknownServerOnlyWithEvidence`.
