# Ordinary writes and unbans restarted an expiry

**Found by** an independent model-run test.

**Symptom.** Beside returning customers, or one unban a second, an expiry with `removeIsolatedNodes` was in its 17th attempt after 70 s.

**Cause.** A round gave up in two cases. A label was absorbed whose nodes all reached it by links, so no shard offered its group a unit. Or an isolated node lost the ban for which it had stayed.

**Fix of the first case.** A group without a unit also moves its linked nodes. No message changes.

**The first fix of the second case was taken out again.** Commit eeafb379 removed the unbanned node, which left its vertex empty. An independent model-run test of it found three bugs:

- **Every server could crash at the switch, again after each restart,** with `label=N changes after it was absorbed`. By the code, the emptied unit U is linked to its label L, but L's row never gets U's shard. A later link from L to a larger label skips that shard.
- Beside a worker of 0.6.0, the only remaining part of a component got a new id. The messages between workers had changed their meaning, so a further attempt needs the new cluster version.
- If the node had kept its label, and another part remained, the attempt still started again. That part must keep the id, and is not among the round's changes.

The seeds had passed, and two scripts of the simulation with one unban and one later merge for each customer did not reproduce the crash either. On three real servers with five shards and a round trip of 10 ms, it took
400 banned accounts whose only edge expires, unbanned every 20 ms during the expiry, and a payment of each one's card to one shop 60 ms later.

**Fix of the second case,** from cluster version 7 on. A label's row keeps the shards of its empty vertices. If a label's own vertex is emptied, each member shard names one remaining part, which
then competes for the label like any changed part. The count of such labels travels with an existing barrier, so other rounds are no longer.
A list of each label's units at its home would avoid that search, but costs memory for every part, and must move with each merge.

The first version of this fix could stop every server too, at a later merge, with `absorbedLabel=N has no members`. The stage got only each node's latest assignment. A node that was unbanned before the first staged round
thus never joined its unit, while its shard stayed in the rows, and ended up in a part's summary. The stage now gets every assignment in order. Random removals on real servers found that in 3 of 4 runs of three minutes.
130 seeds had missed it, because they changed nothing before the first staged round. With such changes, 7 of 24 fail.

**A third cause.** Writes that used up the spare labels also began another attempt. The coordinator now replaces only the stage, in one root command that names the old one. A drop and a second reservation would not do:
a late copy of the first reservation could open a stage with fewer labels than the workers use. Spares for the worst case, one for each removed node, would use up a shard's label numbers in about 200 large expiries.

**Cost.** One more record for each such linked node. The search reads a component's members until it finds one that stays.

**Tests.** `RemovalCatchUpTest`. Its `needsOneAttemptWhileIsolatedNodesChangeInManyRounds` loses twelve switches, so that each round has only a few changes. Without the shards of the empty vertices, 8 of 8 seeds
stop a server with the message above. Without the search, 6 of 8 give a component a new id. The earlier seeds had only three rounds, and few unbans of isolated nodes.
