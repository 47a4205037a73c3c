# Ordinary writes and unbans restarted an expiry

**Found by** an independent model-run test.

**Symptom.** Beside returning customers, or one unban a second, an expiry with `removeIsolatedNodes` was in its 17th attempt after 70 s.

**Cause.** A round gave up in two cases. A label was absorbed whose nodes all reached it by links, so no shard offered its group a unit. Or an isolated node lost the ban for which it had stayed.

**Fix.** A group without a unit also moves its linked nodes. The unbanned node is removed, which leaves its vertex empty. No message changes.

**Open.** If that node had kept its label, and another part of the component remains, the attempt still starts again. I first let the label end, but the only remaining part must keep the id. Passing it on needs another barrier.

**Cost.** One more record for each such linked node.

**Test.** `RemovalCatchUpTest.needsOneAttemptWhileDormantCustomersReturn`, `needsOneAttemptWhileIsolatedNodesAreUnbanned`
