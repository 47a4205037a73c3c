# Damage on all three replicas stopped a shard

- **Found by** a model-run test of the leads of 0.4.0, which flipped one bit on each of three stopped servers, and rebooted them. No answer was wrong.
- **Symptom.** With a damaged run in each edge store, the shard had no leader, so the root's audit refused every read. With three histories that were
  damaged at the same versions and had no snapshot, reads got `503 shard 0 lacks the labels after version=V`.
- **Cause.** A repair copied a peer's deltas or its whole checkpoint, and no peer had them.
- **Fix.** [Four repairs](../../docs/internals/damage.md#damage-on-every-replica). Replicas have different run files but the same edge order, so they
  exchange ranges of sort keys. A checksum that has located a bit has too little strength left to prove the result: for a frame of 16 KiB, other damage
  passes once in 32,768 cases. So a run's correction must also pass its second checksum, and a frame's must equal a peer's.
- **A second cause** showed in 3 of 12 seeds with running servers. The first replica to find its damage deleted its checkpoint to make room for a peer's, because
  the peers had not found theirs yet. That deleted the last copy of some edges. It now keeps the checkpoint while the disk has over 128 MiB of spare space
  (`keepsDamagedCheckpointUntilItsReplacementIsVerified`). 89 of 90 seeds then pass. In the other, the damage of all three covers the same keys.
- **Cost.** Disk space for both checkpoints during a repair. Three message types, and wire version 6. No file format changes. A repair reads the checkpoint twice, and adds a file for each MiB that it
  fetches, and at least one for each [separate range](range-repair-multiplies-files.md). A gap in a running replica's history can cost a label snapshot.
- **Tests.** `RunRepairerTest`, `DeltaHistoryTest.storesCorrectedBlocksOnlyAfterConfirmation`, and in `DamageTest` the cases with `Every` in their name and
  `combinesEdgeStoresThatHaveLostDifferentBlocks`.
- **On three servers** with 2,500,000 edges, 400 KiB of each one's largest run were zeroed. All were repaired 6 s after the first repair began, and the export had the
  same edges and versions. With the same bit inverted in each history, `verify` found no difference. Before the fix, both clusters stayed unavailable.

## Open

| Damage on every replica | Why it stays | Test in `DamageTest`, expected to fail |
| --- | --- | --- |
| More than single bits, in the same range of sort keys | No replica is known to have those edges. A lost file of a run with one file covers every key. | `servesAfterEveryEdgeStoreHasLostSameEdges` |
| More than single bits at the same versions, found at a start without a later snapshot | Labels depend on the order of the root's reports, whose log is truncated. Labels from the edges would have other component ids. | `servesAfterRestartWithSameBytesOverwrittenInEveryHistory` |

Three cases were not attempted. Except for [single bits in state files](inverted-bit-in-every-state-file.md), a checkpoint's other files still need one intact peer
(`servesAfterRestartWithBytesOverwrittenInEveryStateFile`, expected to fail). Lost ranges are not fetched during a bulk
load, because a checkpoint's files can reflect a stage's commit that follows its index, so a newer checkpoint may still have those edges in the stage
(`RunRepairerTest.takesNoEdgesFromPeerWithStage`). A corrected frame is unused if no second replica can correct its own.
