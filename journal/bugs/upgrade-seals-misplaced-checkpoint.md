# The upgrade sealed a misplaced checkpoint

**Found by** an independent model-run test of upgrades, which replaced one server's checkpoint of 0.3.0 with an earlier one or another shard's.

**How it showed.** No damage was reported. As the root's leader, that server failed the audit and advised an export that lacked
acknowledged writes. As a follower it kept a wrong ledger. With a shard's checkpoint it exited at every start.

**Cause.** The first start writes a manifest for whatever a directory holds, and nothing compared the state with its log or group.

**Fix.** The files name no index or group, and 0.4.0 has sealed such directories and written new checkpoints from them. So the state
is checked, not the directory, and a mismatch is damage that a peer's checkpoint repairs:

- The root's state must have the cut that each report continues, and the version that each gap follows. Every upgrade logs a gap.
- A shard's state must have the cut and the entry that each outcome names.
- A shard's checkpoint of 0.3.0 or 0.4.0 must have only its own keys in its first 256 edges and at the start of each waiting write.
- If no entry follows the checkpoint, the replica may lead and fail the audit. A shard's replica then hands over leadership once, and
  the root's does so if a majority of the voters agree on a later version. A failed audit discards no state.

A state that was built from the whole log is not suspected: a peer would have the same.

**Limits.** A root checkpoint that is ahead of its log, such as another cluster's, is revealed only if a report follows it. Otherwise
it fails the audit. Entries that a wrong state has logged as leader under 0.4.0 stay in the log.

**Cost.** One short scan when a checkpoint of an earlier release is restored. A shard that has lost writes changes its leader up to
once for each start of a replica.

**Tests.** `MisplacedCheckpointTest`, `ShardLogTest.rejectsReleasedCheckpointOfAnotherShard`.
