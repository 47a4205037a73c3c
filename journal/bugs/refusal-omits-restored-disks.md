# A shard's audit counted the history of a diverged replica

- **Found by** the simulation, with seed 9202598.
- **Symptom.** With disks from different moments, a pinned read got "shard 0 has no reachable majority". Two replicas' labels stayed behind
  the root for good, and the shard was not suspended, which a salvage requires.
- **Cause.** `ShardAudit` passed once any replica reported a history with the deltas that the root had dropped. That replica had the newest disk
  and was diverged, so it served no deltas.
- **Fix.** The audit passes only on a replica that serves deltas and has committed an entry of the leader's term, after which it cannot
  diverge from that leader. A diverged replica reports no history, so a salvage does not wait for it, and it is no part of the majority
  that lets the root drop deltas.
- **Cost.** One more byte in `HistoryProgress`. A leader whose own history is short or still loading can wait for one more report, or 500 ms.
- **Tests.** In `RestoredDisksTest`: `suspendsShardWhoseOnlyCompleteHistoryIsOnDivergedReplica`, and for the seed
  `servesOrNamesCauseOfRefusalAfterRestoreFromDifferentMoments`.
