# Detaching a dense ring paused writes again and again, and never ended

**Found by** an independent model-run test of the limits.

**Symptom.** One edge tied a ring of 25,000 nodes and 3 million edges to a larger component. Beside 20 payments a second, its removal
aborted pause after pause.

**Cause.** The local planner bounded the detached nodes, but not their edges, and reads all of those again in the paused round. That took 10 s.

**Fix.** It hands over to the full planner after 8 MiB of edges (`BoundedReader`), whose rounds follow only the changes. If a later
round exceeds its limits, the next attempt starts with the full planner. The [pause](../switch-pause.md) also follows the measured round now.

**Cost.** Detaching a part with more than about 150,000 edges takes up to two audits.

**Test.** `SlowSwitchTest.readsNoEdgeOfDenseRingInPause`, `SplitSearchTest.endsReadsBeyondTheirLimits`
