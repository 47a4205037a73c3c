# Forced empty replicas outvoted a complete survivor

**Found by** an independent model-run test of membership changes.

**How it showed.** In a cluster that had grown from three servers to five, the documented forced verification elected an empty
root, which advised an export at version 0.

**Cause.** An empty replica knows only the founding voters, and two forced ones were a majority of those. Forcing skipped the
comparison with the peers' logs.

**Fix.** A forced replica neither votes nor campaigns below the newest log that a voter has reported. It keeps that position if the
survivor stops, and its verification becomes durable only once it has reached it. Other replicas apply the same limit from a forced
term until its first entry.

**Cost.** If the survivor is lost for good in the middle of the procedure, the forced servers need a restart and a second forcing.

**Tests.** `ForcedVerificationTest.continuesFromOnlySurvivorOfGrownCluster` and `waitsForSurvivorThatStopsDuringForcing`.
