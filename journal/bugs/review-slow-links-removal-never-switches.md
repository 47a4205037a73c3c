# On slow links, a removal or a load paused writes again and again, and never ended

**Found by** a review of the design, and shown by an independent model-run test.

**Symptom.** With a round trip of 260 ms and 10 writes a second, a small removal or load aborted one pause after another.

**Cause.** A round of any length counted as converged, but a pause had at most 2 s, and the first one 600 ms. The local planner paused
without any measurement.

**Fix.** The timeout follows the measured round, and exceeds 2 s only after three rounds in succession have. Beyond 20 s there is no pause.
The phase names each wait, and `SwitchesAborted` alerts on repeated aborts. [switch-pause.md](../switch-pause.md) has the design.

**Cost.** Where a round takes over 2 s, writes pause once for that long, and some can time out. A local removal whose staging takes over
300 ms runs at least one more round.

**Test.** `SlowSwitchTest.removesEdgeInOnePauseOnSlowLinks`, `finishesLoadInOnePauseOnSlowLinks`, `resumesWritesSoonAfterLastRenewal`,
`SwitchPolicyTest`, `SplitSearchTest.repeatsUnchangedPlanInTwoRounds`
