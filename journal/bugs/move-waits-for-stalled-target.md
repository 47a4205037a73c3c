# A move waited for ever for a target whose disk had stalled

- **Found by** a model-run review of [an earlier fix](stalled-disk-gets-replicas.md).
- **Symptom.** A disk stalled while its server received a replica. `remove-server` did not finish, and a shard of a dead server kept two copies. A target that had filled up did the same.
- **Cause.** `ServerReplacer` replaced only servers that were silent.
- **Fix.** After the replacement delay, each moving group gets another target in place of a server that is stalled, suspended or diverged. That server keeps its other replicas.
- **Cost.** The partial copy is discarded. A new root leader starts the delay again. Without another eligible server, or with replacement turned off, the move waits as it does for a dead target.
- **Tests.** `StalledDiskTest.finishesMoveWhoseTargetHasStalled`, `finishesMoveWhoseTargetIsFull` and `keepsSettledReplicasOfStalledServer`. On seven running servers with a delay of 10 s, the removal took 21 s.
