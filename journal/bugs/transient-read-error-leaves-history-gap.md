# A transient read error on every server left a permanent gap in intact histories

- **Found by** an independent model-run test of the core.
- **Symptom.** Reads of all disks failed for one pass of the scrubber. Every server then stayed unready, also after a restart, and an emptied one never caught up. No answer was wrong.
- **Cause.** An unreadable extent left the history's index, and the next snapshot stored that index, so nothing read those bytes again. The peers had the same gap.
  Likewise, a history that was wholly unreadable at a start was renamed to `deltas.rejected`.
- **Fix.** While a history has a gap that its labels are past, it periodically scans the bytes that its index does not cover, as the device has them, and adds their intact
  batches if they reproduce a checksum that it already has. Without that proof, an independent model-run test made it adopt the unread end of an abandoned history.
  It needs no record of the error, so it also heals after a restart.
- **Cost.** With permanent damage that no peer repairs, those scans take up to a tenth of that history's worker.
- **Errors at a start.** Two attempts were reverted in 0.5.0. One kept a wholly unreadable file, which then grew while the error lasted. The other scanned the
  file's end and the rejected file while the labels were stalled; those blocks had missed the comparison of histories at the start, so an abandoned directory could spread them.
  The migration has since replaced that comparison, and a read error stops it.
- **The rule of 0.6.0.** A read error at a start renames and deletes nothing, and no snapshot is written until the labels have caught up. If they make no progress, the replica is
  stopped and started, which repeats the whole load. Refusing to load until the file is readable was rejected: three replicas with bad sectors at different offsets would
  no longer repair each other. Adding the late blocks to a running index was rejected too, because it cannot use a snapshot that has become readable.
- **No checksum.** With real damage in the rescanned range, or a snapshot of 0.4.0, there was no checksum to reproduce. The history now remembers the extents that a
  read error has removed from its index, and trusts those without one.
- **Tests.** `DamageTest.closesGapAfterTransientReadErrorInEveryHistory`, `DeltaHistoryTest.rescansOnlyBlocksThatReproduceChecksum`.
