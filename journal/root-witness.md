# The root as a witness, and the audit after a power loss

**Problem.** A rebooted disk cannot be told from an old copy. Release 0.3.0 erred on both sides of that.

- With one replica of a shard dead, a reboot of a second stopped the shard for good, as "no reachable majority".
- When all disks were old copies from different moments, every group accepted its own newest copy. With six servers the
  root then reused version numbers and the status stayed healthy, because the audit ran only after forcing.

The two fixes meet after a power loss with a dead machine: the root's audit waits for every shard to have a leader, and a
shard gets one only from an entry in the root's log.

## When an audit is due

| Option | Verdict |
| --- | --- |
| After every election of the root | Each failover would wait for every server and skip versions |
| A counter that travels with the generations | A candidate can collect votes before it has heard of the counter |
| The next multiple of a power of two as the term, as forcing did | Routine recoveries would sooner or later cross the multiple that means "forced" |
| A jump of the term by 128, or by 65,536 when forced | Chosen. No leader can avoid learning the term, and the distance tells the kinds apart. |

The kinds must differ. A forced root declares up to 16 of its last versions unreadable, which after an ordinary power loss
would refuse versions that clients were given. A witness entry hides the jump, so it records the pending audit itself.

**A wrong first guess.** A group's first start was exempted by "no report has an entry". The last founding voter already
sees the first leader's entry, so it raised the term, and 27 of 83 replication tests failed on the extra election. The
exemption now depends on the replica's own log at startup.

## What the root's audit waits for

| Option | Verdict |
| --- | --- |
| Every server | One dead machine stops the cluster after each power loss |
| Only the servers that answer | A shard that starts late may be the only trace of lost writes, and reads would already have missed them |
| A leader of every shard, and 8 s for silent servers | Chosen |

A server that returns after the audit can hold deltas of lost versions. The stream would carry it across the gap with
those deltas applied, and gateways would resolve edges against them. So the ledger lists the numbers that the root never
used, and a replica whose last block has such a number stops. The gaps cannot serve for that: after forcing or a restore
they also contain versions that exist.

A shard without writes of its own has a complete log even when all of its disks are old, and lacks only deltas that the
root has dropped. So the shard's audit compares the delta history too.

## The witness

| Question | Options | Choice |
| --- | --- | --- |
| The silent replica | Evicting it costs a copy of the shard after every such outage, although its log is a prefix of the survivors' unless a disk really was old | It stays a voter. The floor and the new term keep it from winning with a short log. It is deleted only if it turns out to have committed entries that the group lost. |
| Where the fence applies | When an entry is applied, the stitcher's threads would need it | Where the leader queues reports, since the queue's order is the log's |
| What a report is judged by | The term of its last entry would reject a new leader's report of older entries | The sender's term, a new field |
| What the survivors must have | The cut alone misses the later entry that logged an outcome which the root has dropped | The cut, the dropped outcomes and the dropped deltas |
| A fence that no survivor used | The silent replica may return first, and the group elect a leader below the fence | The root tells that leader, which passes the same comparison and gets a new term |

The root has no witness of its own. With three voters, one dead and one rebooted, it still waits, and now says why.

## Copies from both sides of a replica move

A server deletes a replica that has moved away. If its disk is copied after the move and the others before, the old voters
wait for a server that runs and has nothing, and the message told the operator to start it. Seed 100 of the simulation found
this. The simulation was first changed to wait for automatic moves before it copied the disks, which hid the fault, and
that wait is gone again.

The replicas cannot tell whom to wait for, because their membership is the outdated part. So the root's refusal lists the
hosts of its own placement that made no statement. With none, the shard says that its disks are older copies. The root's
replicas conclude the same when a voter that they await is no longer a host. The root's audit now repeats the reason of a
shard that it waits for, since fresh reads show only the root's.

## Evidence

Each rule was removed in turn, and one scripted test failed for each.

| Rule removed | Test |
| --- | --- |
| The comparison with the cut | `waitsAndSaysWhyWhenSurvivorsLackAcknowledgedWrite` |
| The fence on reports | `ignoresLateReportAndReplacesReplicaThatCommittedIt` |
| The pending audit in the witness entry | `repeatsFailedAuditUnderNextLeaderAfterWitnessRecords` |
| A statement whenever there is no leader | `resumesWhenFollowerMissedPromotionOfRebootedReplacement` |
| The unused version numbers | `keepsLostVersionsOfServerThatMissedAuditOutOfAnswers` |

Six local servers on a shared 32-core machine, one run each: with one server dead, a write succeeded 0.3 s after a rebooted
server began to listen, and 4.6 s after the last of five did. Copies taken 3 s apart were refused with the root's reason.
The history checker passed with both faults beside a dead server.

## Limits

- A loss that left no trace on a server that answers passes the audit. The cluster is then exact for an earlier moment.
- A failed audit names a version up to 16 before the root's last for the export, as after forcing.

## Found by 18,000 further seeds

None gave a wrong answer. Each has a scripted test.

| Seeds | Cause | Change |
| --- | --- | --- |
| 2 | Disks were copied during a rebalance, so servers followed a newer placement than the restored root, and moves never finished | The root's leader logs a newer placement before it plans |
| 1 | A learner had committed entries that every voter lacked, and the status said "catching up" for ever | The reason names the older copies |
| 1 | An unverified learner began a recovery while intact voters awaited confirmation, which made a needless gap | Only a voter begins one |
