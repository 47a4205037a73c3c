# Neither an unblock nor a retention freed the memory of a block

**Found by** an independent model-run test.

**Symptom.** After 11 cycles of blocking and unblocking 10,000 keys with a heap of 320 MiB, `rule_limit_percent` stayed at 84 without any block, and removals failed.

**Cause.** [Ended blocks were never purged.](removal-ended-blocks-never-purged.md)

**Fix.** A retention purges them, in the root and in every gateway.

**Cost.** See there.

**Test.** `BlockListTest.freesEndedBlocksInRootAndCopy`
