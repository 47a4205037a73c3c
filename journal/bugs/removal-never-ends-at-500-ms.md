# At a round trip of 500 ms, a removal never ended beside steady writes

**Found by** a test of the fix for [slow links](review-slow-links-removal-never-switches.md).

**Symptom.** Each attempt ended with "some edges have not reached their shard".

**Cause.** A read of edges fails if shipping makes no progress for 2 s. The local planner then gave up its attempt, and the next one chose a fresh version, whose shipping took as long.

**Fix.** The planner repeats the read at the same version for up to 30 s, and the operation's `phase` has the reason meanwhile.

**Cost.** A coordinator that cannot reach a shard hands over after 30 s instead of 2 s. A fence or a pause keeps its own timeout.

**Test.** `SlowSwitchTest.removesEdgeAtRoundTripOf500Millis` and `finishesLoadAtRoundTripOf500Millis`
