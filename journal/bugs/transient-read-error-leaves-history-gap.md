# A transient read error on every server left a permanent gap in intact histories

- **Found by** an independent model-run test of the core.
- **Symptom.** Reads of all disks failed for one pass of the scrubber. Every server then stayed unready, also after a restart, and an emptied one never caught up. No answer was wrong.
- **Cause.** An unreadable extent left the history's index, and the next snapshot stored that index, so nothing read those bytes again. The peers had the same gap.
  Likewise, a history that was wholly unreadable at a start was renamed to `deltas.rejected`.
- **Fix.** While a history has a gap that its labels are past, it periodically scans the bytes that its index does not cover, as the device has them, and adds their intact
  batches if they reproduce a checksum that it already has. Without that proof, an independent model-run test made it adopt the unread end of an abandoned history.
  It needs no record of the error, so it also heals after a restart.
- **Cost.** With permanent damage that no peer repairs, those scans take up to a tenth of that history's worker.
- **Open: errors at a start.** Two attempts were reverted after independent model-run tests.
  1. A wholly unreadable file was kept. With a permanent error, it then grew without bound.
  2. Stalled labels also scanned the file's end and the rejected file. Those blocks had missed the comparison of histories at the start. With one directory from an abandoned
     upgrade, intact servers fetched its blocks and answered wrongly, which is worse than this outage. A fix must compare them first.

  A second start during the errors also replaces the rejected file. `DamageTest.findsUnreadEndOfHistoryAfterPrefixOfLaggingPeer` is expected to fail.
- **Open: no checksum.** An independent model-run test found two cases in which the proof is missing, so the gap stays as before this fix: real damage within the rescanned range, and a snapshot of 0.4.0.
  Trusting the ranges that a read error has removed from the index may close both, and was not tried. `DeltaHistoryTest.rescansIntactBlocksAroundRealDamage` and
  `rescansHistoryWhoseStateOfFormatVersion1LacksChecksums` are expected to fail.
- **Open: the snapshot.** If all histories have the same real gap, and a read error at a start hides the snapshot's last block, the snapshot that covers the gap is deleted. Keeping it would not suffice: it has
  positions in the file that was rejected. `DamageTest.keepsSnapshotThatCoversGapAfterReadErrorAtStart` is expected to fail.
- **Tests.** `DamageTest.closesGapAfterTransientReadErrorInEveryHistory`, `DeltaHistoryTest.rescansOnlyBlocksThatReproduceChecksum`.
