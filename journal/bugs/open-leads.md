# Two leads that stay open

**Found by** a model-run review of the journal. Each has a test that is expected to fail.

| Symptom | Cause | Why it stays | Test |
| --- | --- | --- | --- |
| A running server that was cut off just before a restore began answered stale and pinned reads for over 1 s, at version 0 and with a true `lagMillis` | No message reaches it | It cannot tell this cut from any other, in which those reads are promised. It never serves a half-restored version. | `RestoreTest.refusesStaleReadOnAServerThatWasCutOffBeforeTheBeginning` |
| In simulation, a second recovery from one backup, with the clock an hour behind, continued below the first one's versions, and so can reach their numbers later | A gap follows the clock | The restored disks have no trace of the lost history. Only the clock or chance separates the two, and 53 bits leave [too little for chance](../version-gaps.md). Component ids still differ. | `ComponentIdTest.skipsVersionsOfLostHistoryAfterClockHasGoneBack` |
