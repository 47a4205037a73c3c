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
A server without differing deltas [still has no evidence](placement-of-abandoned-upgrade.md).

**Open.** An empty root voter without a root quorum still joins on one peer's word, and must then be emptied again. It holds no data.
It receives the same frames from an abandoned directory as from the root's only survivor, which it must join before a forced
verification. Leaving the lineage later was rejected: by then the server has taken that history's terms and disk generations, which can
mark intact disks as lost. `LineageGateTest.joinsNoAbandonedLineageAsEmptyRootVoter` is expected to fail.

**Failed attempt.** The empty voter joined only once half of the root had announced the lineage. That test then passed, and
`ForcedVerificationTest.neverReusesNumbersOfLostVersions` failed: the emptied servers ignored the root's only survivor, so forcing both would
have made a cluster without its data. The voter's disk is empty in both executions, the peer sends the same attestation, and the third server is
silent, so no rule on those inputs separates them. Only the operator's `force-verify` does. Joining at that moment was rejected, because
the forced replicas would not yet have heard the survivors' logs, which keep them from outvoting those survivors.

**Tests.** `AbandonedUpgradeTest.joinsNoLineageOfAbandonedDirectory`, `joinsNoLineageOfMemberWithSameTermsThatStartsFirst`, `LineageGateTest`.

**Second failed attempt.** `force-verify` joined the newest announced lineage, and forced each replica after the reports of that lineage's peers. An independent
model-run test then lost acknowledged writes with the documented recovery: a shard's only survivor had missed one recovery, so it could not report
yet, and the forced empty replicas outvoted it. That is worse than this bug, so the change was reverted.
