# A torn write of the delta history was reported as damage

- **Found by** a model-run review, and reproduced by cutting the first write of a stopped server's `deltas` short.
- **Symptom.** `Found damage` after a power loss, whose alert advises replacing the disk. No data was lost.
- **Cause.** A write of several frames can reach the device in any order, which leaves a gap. A torn first write left no frame, so the file was
  rejected, and replaced any earlier `deltas.rejected`.
- **Fix.** Only the last frame of a write is not full, and the next write follows a sync. `HistoryScan` takes a hole for torn if it has a zero sector,
  and no such boundary lies between the frames after it. A file without a frame is truncated if its first frame is incomplete or has a zero sector.
- **Cost.** Damage with those same bytes is repaired without a report, as damage of the last frame always was.
- **Tests.** `DeltaHistoryTest.takesNoTornWriteForDamage` and `takesZeroSectorBeforeLaterWriteForDamage`.
