# `cluster start` reported a hung server as ready

**Found by** an independent model-run test of membership changes.

**Symptom.** With one server stopped and another hung, it printed "3 servers are ready" and exited with 0.

**Cause.** It waited only for the servers that it had started, if there were any.

**Fix.** It waits for all.

**Test.** `LocalClusterIT.reportsHungServerThatWasAlreadyRunning`
