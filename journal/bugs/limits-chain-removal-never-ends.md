# The removal of one edge in a long chain never ended

**Found by** an independent model-run test of the limits.

**Symptom.** The middle edge of a chain of 300,000 nodes stayed at "finding the parts". Each attempt timed out after 60 s.

**Cause.** The local planner advances each side of a chain by one node in a round trip. Its only limits were on nodes, which here
meant 125,000 round trips, and each attempt chose it again.

**Fix.** All of its reads pass through `BoundedReader`, which hands over to the full planner after 4,096 sequential rounds, or after 32 that
have taken 10 s. That also covers the pages of a listed hub, and the count of a dry run, which had no limit. Time alone does not hand over,
because an unavailable shard would then start a pass over the whole graph.

**Cost.** Up to 10 s of search are discarded. A chain that the local planner would have finished in 10 to 60 s now takes up to two audits.

**Test.** `SlowSwitchTest.splitsLongChainInFirstAttempt`, `SplitSearchTest.endsReadsBeyondTheirLimits`
