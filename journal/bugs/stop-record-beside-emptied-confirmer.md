# Two bad disks beside a stop record lost a ban silently

- **Found by** an independent model-run test.
- **Symptom.** Of three servers, C is dead. A stops cleanly, starts again and commits a ban with B, its confirmer. A then returns with its disk from the stop, B with an
  empty one, and C with its own. The cluster served without the ban. Release 0.5.0 would not have acknowledged it.
- **Cause.** The evidence "one voter more than a majority, at most one known to have lost data" counted A's disk as intact, although only B could have known of the later run.
- **Fix.** While its confirmer reports lost data, a replica with a stop record reports the same. Nothing is stored, so the confirmer's own disk still resolves it.
- **Cost.** The disks are identical if A never ran again and only B's was lost. So that sequence, a failure of C, a stop of A and then the loss of B's disk, now needs
  `force-verify`, which keeps A's log. One of three had to go: that, the service of a recreated pod beside a dead one, or the refusal. A whole cluster's stop
  [no longer writes a record](first-two-of-three-cannot-serve.md), which removes the likeliest way into it.
- **Remains.** If B returns with an old copy instead of an empty disk, the disks equal those after a power loss.
- **Test.** `CleanStopTest.refusesCopyFromStopBesideEmptiedConfirmer`.
