# A small removal that split a component paused all writes

**Found by** the run on 200 servers, and a review of the design.

**Symptom.** Three removals that each detached 1,000 nodes took 19 to 36 s, and paused all writes 12 times for up to 2 s. 0.8% of the writes missed.

**Cause.** The switch required the version of its last plan, so nobody could write during a round over all shards.

**Fix.** From cluster version 7, a local plan fences only the keys on which it depends, and the root computes the remainders' totals at the switch. A pause waits for one round of shipping instead of
two and their interval. [key-fence.md](../key-fence.md) has the design.

**Cost.** A lookup tests whether its shard has a fence, the gateway compares its result with one more marker, and the root compares each report with one more version. A write that names a fenced key waits
for about 30 round trips, and can get a 429 from a busy server. Before the finalization, the pause remains.

**Test.** `KeyFenceModelTest`, `KeyFenceTest`, `SlowSwitchTest.removesEdgeWithoutPauseOrFailedWrite` and `waitsForNoIntervalOfShippingInPause`
