# A rerun part of a bulk load lifted a later ban

**Found by** a review of the bulk load's ban order, and an independent model-run test of the operator's commands.

**How it showed.** A part of `import --bulk` had an unban. After its upload, an analyst or another part banned that node. The
command was killed and run again. It lifted the ban, reported nothing and exited with 0.

**Cause.** Each run read the current version and based its unbans on it. Nothing stored the version of the first run.

**Fix.** The root stores its version with a part when it applies the part's first end (`LoadPart.finishVersion`), and
`finishedParts` shows it. Every run bases its unbans on that version, so no checkpoint is needed.

The end of a restore skips its versions. A part that ended in one of them then bases its unbans on version 0 or 1, which precede every ban of that time.

**Cost.** One number for each part in format 2 of the operation table. A part that 0.4.0 finished has version 0, also when its
log entry is replayed, so its rerun skips and reports the unban of every node with a ban request.

**Tests.** `BulkImportClusterTest.keepsABanThatFollowsTheUploadWhenThePartIsResumed`,
`keepsTheBanOfAnotherPartWhenAPartWithItsUnbanIsRerun`, `keepsALaterBanWhenAPartThatEndedDuringARestoreIsRerun`,
`OperationTableTest.keepsTheVersionOfTheFirstEndOfEachPart`.
