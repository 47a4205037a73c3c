# Clocks that were behind for 5 s deleted live edges and the history

**Found by** an independent model-run test, after a review of the design.

**Symptom.** All clocks were 40 days behind, and then right again. Edges of 10 days ago expired under a lifetime of 30.

**Cause.** The step gave every later version the wrong time, so they were 40 days old after the correction.

**Fix.** A version's age is in [served time](../served-time.md), which no wall clock changes.

**Cost.** As for [clocks that are ahead](clocks-ahead-delete-graph.md).

**Test.** `ClockStepTest.deletesNothingByAStepOfAllClocks`, `keepsWhatWasWrittenWhileAllClocksLackedTheDowntime`
