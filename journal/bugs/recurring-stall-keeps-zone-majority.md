# A recurring stall kept shards' majorities in one zone

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** A removal beside a stalled server put two replicas of a shard into one zone. While any disk stalled every 30 s, they stayed, and that zone's loss stopped the shard.
- **Cause.** Only rebalancing added zones, and it waits until no shard's server has failed for 30 s.
- **Fix.** A shard that lacks a zone moves one replica there whenever its own servers respond. The target must not have failed for 30 s: an independent
  model-run test of a first form moved replicas to a server that was mostly down, so one more crash stopped writes.
- **Test.** `VoterCountTest.regainsThirdZoneUnlessItsServerPausesRepeatedly`.
