# A server was restartable although its stop made the cluster refuse payments

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One of three servers was below its disk margin, and the cluster went on. Another answered `/health/restartable` with 200.
From 3 s after its stop, every edge got a 429.

**Cause.** The probe counted the full server as one of the remaining majority, but the policy for shortages refuses writes once a group
needs such a server.

**Fix.** The root's summary lists the servers with a shortage, and the probe does not count them. While writes are refused anyway it
does, because a rolling restart with more memory is then the remedy.

**Cost.** A rolling restart waits until the full server has room. That server itself stays restartable.

**Test.** `CapacityTest.blocksRestartThatWouldMakeFullServerNecessary`
