# An ended block was never purged

**Found by** an independent model-run test.

**Symptom.** After an unblock and a retention, the root's checkpoints still had the key's hash beside its secret. Ended blocks also kept their memory, until every listed removal failed for good.

**Cause.** `BlockList` kept every change since the cluster's creation, and no retention trimmed it.

**Fix.** The start of a retention replaces the changes up to the last unblock before its oldest version by the blocks that remain. A page of the list names that version, so a gateway purges its own copy, or fetches
it anew if it has missed the unblock. Refetching every copy would send up to 16 MB to each gateway at once. The list is also rebuilt in batches now, where a start or an export took about 100 bytes of heap for each hash.

**Cost.** It changes how a log entry is applied, so it needs cluster version 7. A retention before the finalization leaves the ended blocks to the next one.

**Test.** `BlockTest.retentionPurgesEndedBlocksOnEveryServer`, `purgesEndedBlocksOnlyAfterTheFinalization`, `BlockListTest`
