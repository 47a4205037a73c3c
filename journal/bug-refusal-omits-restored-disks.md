# A refusal after a mixed restore does not name its cause

- **Found by** the simulation, with seed 9202598. **Open:** no fix was attempted, and it was not run on real servers.
- **Symptom.** With disks from different moments, a pinned read got "shard 0 has no reachable majority".
- **Cause.** Not established. The shard's audit passed, one replica was diverged, and the labels of the other two stayed behind the root.
- **Test.** `RestoredDisksTest.namesCauseOfRefusalAfterRestoreFromDifferentMoments` is expected to fail.
