# After three clean stops, the first two servers could not serve

- **Found by** an independent model-run test.
- **Symptom.** C, A and B stop in turn. C and A start with their markers, and wait for B.
- **Cause.** The root needed A when it stopped, so A's stop record named B, and a marker does not excuse the confirmer.
- **No record can allow both starts.** Suppose that A's stopped disk may run beside B without a marker, and beside C with one. Let it run beside C and commit. Then restore
  the stopped disk, with C down. B and that disk are in the same state as in the first case, so they serve without the commit: one old disk loses a write.
  C and A cannot exclude that by B's own stop, because they cannot tell it from a partition. A lease would allow each start only for part of the time.
- **Fix.** So the stop chooses by what it knows, and any choice is safe. It writes no record if each absent voter has announced its stop in the last minute, and the marker outlives the
  process. Process 1 belongs to a container and loses its marker, so it always writes one.
- **Cost.** A host that reboots within a minute after a peer's clean stop now waits for that peer. `/health/restartable` fails during that minute.
- **Test.** `CleanStopTest.servesWithAnyMajorityAfterAllHaveStoppedInTurn`, and `writesRecordBesideStoppedPeerInContainerOrMuchLater` for the other choice.
