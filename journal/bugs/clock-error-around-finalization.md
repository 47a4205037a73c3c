# A clock error around the finalization deleted the graph

- **Found by** a review of the rules for deleting by age.
- **Symptom.** Before the finalization, all servers started on clocks that were 40 days ahead. If the upgrade was finalized during the error, or the error lasted over an hour and the root's leader changed, every edge expired.
- **Cause.** Without offsets, a jump is logged as time that has passed. Three rules distrusted it: for a leader's first hour, in the term that saw it, and while the clocks contradicted it. None outlasted a lasting error.
- **Fix.** `FoldedAges` replaces two of them with a lower bound on the age that needs only the samples. No stride between them counts for more than an hour, and the sum loses an hour. One jump is within one stride, so it adds nothing.
- **Cost.** A downtime has the same samples as a jump, so no rule can count one without the other. Before the finalization, a time without writes therefore counts for at most an hour, and a purge is up to two hours late.
  This lasts until the setting's duration has passed since the finalization. `PurgeDelayed` reports it.
- **Tests.** `ClockStepTest.deletesNothingByALastingErrorAroundTheFinalization`. `countsTheAgeThatVersionsHaveAtTheFinalization` expected a downtime of 90 days to count, and now has a write every 55 minutes.

**Still open.** Seeds 7501116 and 7501136 of the simulation delete history and an edge too early before the finalization, with durations of seconds. The probable cause is that each step counts for up to an hour; it is not confirmed.
`ClockStepTest.deletesNothingEarlyAfterStepsBeforeFinalization` runs the first, and is expected to fail.
