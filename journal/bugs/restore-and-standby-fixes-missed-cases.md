# Six cases that the fixes of restores and standbys missed

**Found by** an independent model-run test of those fixes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An older export of a standby ended the block of its source's newer export, and an erased customer returned | `EndedBlocks` compared the versions of two clusters | With several clusters, the block wins | `IncrementIT.keepsBlockBesideOlderExportOfAClusterWithHigherVersions` |
| A read token recorded a version far ahead for a standby without an owner, and `erase --now` did not wait | No upper bound | A version above the source's is a 400. A reader that keeps reporting the present version can still take a record that nobody owns, which `replicate` then prints. | `BackupAccessTest.refusesRecordOfAVersionThatTheSourceLacks` |
| A refused import of another cluster's export made the restore refuse increments | Its unforced beginning raised `newestVersion` | It changes nothing | `ExactRestoreTest.staysExactAfterAnUnforcedBeginningForAnotherCluster` |
| After the root had lost a block, `export` said that only removals without a block need a repetition | The note took any answer of the root for complete | **Only the note is corrected.** The block is gone with the root's disks. | |
| After a restore by the `import` of 0.6.0, increments are refused | Its writes do not name the restore, so they cannot be told from a payment | An upgrade step, and the refusal names the cause. See below. | |
| A promotion that 0.6.0 has recorded leaves the lease | That release deletes one of the two entries | [Its own entry](lease-outlives-promotion.md) | |

## Why a restore by the `import` of 0.6.0 cannot count as exact

Take two runs. In one, that command restores an export. In the other, the same command also imports a table of payments during the restore. The second import's requests have the token, the
headers and the form of the first's, and `finish-files` has no counts, so they equal those of one restore of a larger export. A server that takes increments after the first run takes them after the second.

Trusting a `begin` that does not announce the header would accept that, and also a service's payments and an analyst's bans, which an increment then lifts. Trusting only writes with `Stitchgraph-Required-Version`
would exclude those, but not the second import. Refusing such a `begin` would stop every restore by 0.6.0, although most are followed by no increment. So the refusal comes with the increment, and no wrong answer does.

## Why a later run cannot end a block

A cluster is restored from an export with a block, and a newer export, merged later, has the node. In one run nothing else happens. In the other, the customer asks again, and the operator erases the node in this cluster too, before or during the merge.
Both leave the same block, and the import must store the node only in the first. Ending the block would need a fence against erasures, which is what an [increment](../../docs/backup.md#increments) has: it carries the unblock.
The merge names the node and exits with 1, so nothing is lost silently.
