# `largestComponents` stayed short beside a suspended shard

- **Found by** a model-run review, and then reproduced by the test below.
- **Symptom.** After a change of the root's leader, the list had 2 of its 10 components, although the suspended shard answered fresh reads.
- **Cause.** The root sent its scan request only to a leader that had reported its progress, which that of a suspended shard does not.
- **Fix.** After 2.5 s without such a report, the root asks all hosts of the shard.
- **Limit.** If the shard has lost deltas that the root has dropped, it answers neither a fresh read nor a scan. The list then still ends early:
  nothing proves that the shard has no larger component.
- **Cost.** Every replica of such a shard scans.
- **Test.** `ForcedVerificationTest.listsLargestComponentsBesideSuspendedShard`, for both cases.
