# Damage that was found during a start left a replica without label files

- **Found by** an independent model-run test of the core.
- **Symptom.** With one inverted bit in a bulk load's label file, 2 of 4 starts left the server unready for good. Its next checkpoint had no label file, counted as repaired,
  and left a replica that copied it unready too. No answer was wrong.
- **Cause.** The labels read the file while the edge store was still being restored. The chunk store emptied itself, and the replica ignores damage during a restore.
  The end of the restore asked only the edge store.
- **Fix.** It asks all three stores: edges, bans and label chunks. The root reads no file between its checkpoint and the end of its restore.
- **Limit.** A replica that has already written such a checkpoint stays unready until its data directory is emptied.
- **Test.** `ShardLogTest.failsRestoreDuringWhichLabelFileIsFoundDamaged`.
