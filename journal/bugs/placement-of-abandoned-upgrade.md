# A server that was added during an abandoned upgrade stopped half the shards

**Found by** an independent model-run test of the separation of histories.

**How it showed.** The server started beside the healthy cluster of the second upgrade. The founders stored its placement and stopped
their replicas of three shards for good.

**Cause.** Release 0.3.0 makes no gap, so both histories had one lineage. From 20 s after its start, a server took any higher epoch from anyone.

**Fix.** A server that the root serves takes placements only from the root. An unknown server needs a root quorum, or a root log that
continues the receiver's. Restored disks now also recover beside an added server that has neither.

While the root was down, a member's placement was still taken on its word. That mattered after an abandoned upgrade to 0.4.0, which makes no gap:
if its server reached the others first, three of six shards had no leader. A server with data now takes a placement without the root only
from an attestation, and refuses it in two cases:

- The sender's root log contradicts an entry that the receiver has committed. This alone did not help on the real programs, where both
  histories had the same terms.
- The sender started with raised terms, and lists a shard that the receiver runs and has not confirmed for it. The receiver can answer
  that comparison without the placement, so no cycle of waits arises.

**Cost.** A server learns a placement from other peers only 2 s after it has lost the root, and up to one round trip later than before. In an
upgrade it also waits for both servers' labels. An attestation has one more list.

**Open.** A server still takes the placement if it has no evidence against it: it stopped before the histories branched, or it shares no
shard with the sender and has no root log that differs in a term. The sender's frames then equal those of a member that has a change which the
receiver missed, and a root outage may last until the receiver takes that change
(`AbandonedUpgradeTest.ignoresPlacementOfMemberOnVoterThatStoppedBeforeBranch`, expected to fail). A stalled disk on either side also skips the
comparison of deltas. No file is deleted.

No rule on server 0 can separate these executions, in which it has the same disk and receives the same frames:

1. Server 0 stops. The others change the placement, stop, go back to copies and continue. Server 0 starts beside server 2's first directory.
2. The same, but nobody goes back.

In the second, the change may have made server 0 a voter beside servers whose addresses only that placement has. It must then take the placement before the root can have a quorum.

**Failed attempt.** A server passed on no placement, by gossip or to a subscriber, while its `ComparisonGate` was closed. The intact
servers kept their epoch in the simulation but did not resume, and on the real programs they still received the placement. The gate is open until a majority
of the voters is in contact. It cannot close earlier, because a voter may need that placement before it admits the server's frames.
Histories that differ only in their placements would also pass the comparison.

**Tests.** `AbandonedUpgradeTest`, `LineageGateTest.takesPlacementFromUnknownServerOnlyWithEvidence`.
