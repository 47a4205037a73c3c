# Ordinary writes and unbans restarted an expiry

**Found by** an independent model-run test.

**Symptom.** Beside returning customers, or one unban a second, an expiry with `removeIsolatedNodes` was in its 17th attempt after 70 s.

**Cause.** A round gave up in two cases. A label was absorbed whose nodes all reached it by links, so no shard offered its group a unit. Or an isolated node lost the ban for which it had stayed.

**Fix of the first case.** A group without a unit also moves its linked nodes. No message changes.

**The second is open, and its fix was taken out again.** Commit eeafb379 removed the unbanned node, which left its vertex empty. An independent model-run test of it found three bugs:

- **Every server could crash at the switch, again after each restart,** with `label=N changes after it was absorbed`. By the code, the emptied unit U is linked to its label L, but L's row never gets U's shard. A later link from L to a larger label skips that shard.
- Beside a worker of 0.6.0, the only remaining part of a component got a new id. The messages between workers had changed their meaning, so a further attempt needs the new cluster version.
- If the node had kept its label, and another part remained, the attempt still started again. That part must keep the id, and is not among the round's changes.

The seeds had passed, and two scripts of the simulation with one unban and one later merge for each customer did not reproduce the crash either. On three real servers with five shards and a round trip of 10 ms, it took
400 banned accounts whose only edge expires, unbanned every 20 ms during the expiry, and a payment of each one's card to one shop 60 ms later. A further attempt must pass that, and first find a seed that fails.

**Cost.** One more record for each such linked node.

**Tests.** `RemovalCatchUpTest.needsOneAttemptWhileDormantCustomersReturn`. `needsOneAttemptWhileIsolatedNodesAreUnbanned` is expected to fail.
