# A transient read error on every server left a permanent gap in intact histories

- **Found by** an independent model-run test of the core.
- **Symptom.** Reads of all disks failed for one pass of the scrubber. Every server then stayed unready, also after a restart, and an emptied one never caught up. No answer was wrong.
- **Cause.** An unreadable extent left the history's index, and the next snapshot stored that index, so nothing read those bytes again. The peers had the same gap.
  Likewise, a history that was wholly unreadable at a start was renamed to `deltas.rejected`.
- **Fix.** While a history has a gap or an unreadable end, it periodically scans the bytes that its index does not cover, and adds their intact batches. That needs no record of the error,
  so it also heals after a restart. An unreadable file is not rejected.
- **Cost.** With permanent damage that no peer repairs, those scans take up to a tenth of that history's worker.
- **Test.** `DamageTest.closesGapAfterTransientReadErrorInEveryHistory`.
