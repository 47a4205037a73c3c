# A transient read error on every server left a permanent gap in intact histories

- **Found by** an independent model-run test of the core.
- **Symptom.** Reads of all disks failed for one pass of the scrubber. Every server then stayed unready, also after a restart, and an emptied one never caught up. No answer was wrong.
- **Cause.** An unreadable extent left the history's index, and the next snapshot stored that index, so nothing read those bytes again. The peers had the same gap.
  Likewise, a history that was wholly unreadable at a start was renamed to `deltas.rejected`.
- **Fix.** While a history has a gap, or its labels are behind and make no progress, it periodically scans the bytes that its index does not cover, and the rejected file. It adds their intact
  batches. That needs no record of the error, so it also heals after a restart.
- **Corrections.** An independent model-run test of the first form found three faults. It kept a wholly unreadable file and appended to it without bound, so such a file is rejected again.
  It read the page cache, which hid a bad sector. And it looked for an unreadable end, which the append of a lagging peer's prefix concealed.
- **Cost.** With permanent damage that no peer repairs, those scans take up to a tenth of that history's worker.
- **Open.** If all histories have the same real gap, and a read error at a start hides the snapshot's last block, the snapshot that covers the gap is deleted. Keeping it would not suffice: it has
  positions in the file that was rejected. `DamageTest.keepsSnapshotThatCoversGapAfterReadErrorAtStart` is expected to fail.
- **Not tried.** Like blocks after a gap, blocks that a rescan adds were not part of the comparison of histories at the start. That matters only in a directory from an abandoned upgrade.
- **Tests.** `DamageTest.closesGapAfterTransientReadErrorInEveryHistory` and `findsUnreadEndOfHistoryAfterPrefixOfLaggingPeer`.
