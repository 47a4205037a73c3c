# A server was restartable although a peer's replica was damaged

**Found by** a model-run review of open leads, and shown in the simulation.

**Symptom.** While one of three replicas was damaged and fetched a checkpoint, `/health/restartable` of the others was 200.

**Cause.** The probe counted every connected peer with a verified disk and a current log. A damaged or diverged replica has both.

**Fix.** It counts only peers whose heartbeat says that they are intact, and a diverged replica no longer says so. A server in another
lineage was never counted, because its frames are dropped.

**Cost.** A rolling restart waits for the repair.

**Test.** `DamageTest.blocksRestartWhilePeerIsDamaged`
