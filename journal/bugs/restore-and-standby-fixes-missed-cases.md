# Six cases that the fixes of restores and standbys missed

**Found by** an independent model-run test of those fixes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An older export of a standby ended the block of its source's newer export, and an erased customer returned | `EndedBlocks` compared the versions of two clusters | With several clusters, the block wins | `IncrementIT.keepsBlockBesideOlderExportOfAClusterWithHigherVersions` |
| A read token recorded a version far ahead for a standby without an owner, and `erase --now` did not wait | No upper bound | A version above the source's is a 400. A reader that keeps reporting the present version can still take a record that nobody owns, which `replicate` then prints. | `BackupAccessTest.refusesRecordOfAVersionThatTheSourceLacks` |
| A refused import of another cluster's export made the restore refuse increments | Its unforced beginning raised `newestVersion` | It changes nothing | `ExactRestoreTest.staysExactAfterAnUnforcedBeginningForAnotherCluster` |
| After the root had lost a block, `export` said that only removals without a block need a repetition | The note took any answer of the root for complete | **Only the note is corrected.** The block is gone with the root's disks. | |
| After a restore by the `import` of 0.6.0, increments are refused | Its writes do not name the restore, so they cannot be told from a payment | An upgrade step. Trusting them would bring back the inexact copies. | |
| A promotion that 0.6.0 has recorded leaves the lease | That release deletes one of the two entries | **Open.** Ignoring a lease while no retention has run would race with the first one. | `BackupAccessTest.forgetsStandbyWhosePromotionTheEarlierReleaseHasRecorded`, expected to fail |
