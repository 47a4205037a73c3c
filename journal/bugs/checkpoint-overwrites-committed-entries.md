# A checkpoint replaced committed entries without comparison

**Found by** a model-run review of the journal and the code.

**How it showed.** In simulation, a replica returned to a group that had been forced without its last entries. It was further behind
than the leader's log, so it took a checkpoint, and the only copy of those entries was gone.

**Cause.** Logs were compared only where the leader still had entries. A replica that was known to have diverged also fetched checkpoints.

**Fix.** A checkpoint lists where each of its last 32 terms ended. The leader and the receiver both compare the replica's committed
position with that list, and a diverged replica fetches nothing. A replica that is more than 32 terms behind is protected only
by the [lineage](late-server-deletes-restored-shards.md), which covers every write whose version it has seen.

**Cost.** The log has format version 4, and a group's state record up to about 200 more bytes.

**Test.** `DiskVerificationTest.replacesNoCommittedEntryWithCheckpoint`.
