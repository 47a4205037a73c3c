# Intact servers joined the lineage of one abandoned directory

**Found by** an independent model-run test of the separation of histories.

**How it showed.** A cluster was upgraded, went back to its copies, and was upgraded again while one server had its directory from the
first upgrade. Intact servers joined that directory's lineage for good. They then reported `diverged` and advised emptying the only
copies of two shards, or marked their own disks as lost.

**Cause.** A server joined any longer lineage in whose gaps it had no version. That shows nothing if its versions lie below the gap,
as after 0.3.0, which makes no gap, or above it, as with a `placement` file of 0.4.0, which has no lineage.

**Fix.** Joining needs proof: the peer has a root quorum, or its root log continues the server's own. A majority of announcements was
rejected, because a root with one voter down could then not finish a recovery.

**Cost.** A server without a root replica joins only once the root has a leader.

An empty server outside the root group waits for a root quorum too.

A root log also seemed to continue the server's own if an abandoned upgrade to 0.4.0 had the same terms, more entries and then a recovery. If that
directory started first, the intact voters joined its lineage, and the root's audit left the cluster read-only. A server now first answers the comparison of deltas
of a peer that has raised terms and no root quorum, and an audit waits meanwhile. That delays such a join by one announcement, or 250 ms.
A server without differing deltas [still has no evidence](bug-placement-of-abandoned-upgrade.md).

An emptied root voter [has its own rule](bug-emptied-voter-joins-abandoned-lineage.md).

**Tests.** `AbandonedUpgradeTest.joinsNoLineageOfAbandonedDirectory`, `joinsNoLineageOfMemberWithSameTermsThatStartsFirst`, `LineageGateTest`.
