# A server was restartable although it was the only connection between the others

**Found by** an independent model-run test of recovery.

**Symptom.** With three servers and the link between two of them cut, `/health/restartable` of the third was 200. Its stop ended all service.

**Cause.** The probe counted the voters that were connected to this server, and not whether they were connected to each other.

**Fix.** Two servers with a cut link exchange frames through a third, and keep a spare. Their probes tell an intermediary that has no
spare, and it reports a `restartBlocker`.

**Cost.** The probe is 503 even if every group would keep a majority without that pair. Two idle servers notice a cut within about 2 s.

**Test.** `CutLinkTest.blocksRestartOfOnlyIntermediaryUntilLinkReturns`
