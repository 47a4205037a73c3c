# One old disk without a root log stopped the cluster after a power loss

**Found by** an independent model-run check of client histories. The [proof for joining a lineage](lineage-joined-on-word-of-one-peer.md) caused it.

**Symptom.** A server became a root voter, and after a power loss started from a copy that predated both that move and an earlier
recovery. All servers ran, and the root waited for that server's report without end.

**Cause.** The server had the shorter lineage, and needed a proof to join. No peer had a root quorum without it, and it had no root log to compare.

**Fix.** Such a server also joins once a majority of the root in its own placement has announced the lineage. Its own lineage can then have no quorum.

**Cost.** None. If most of that root has been replaced since the copy, the disk must still be emptied.

**Test.** `RestoredDisksTest.recoversWithOldDiskFromBeforeItsServerJoinedRoot`
