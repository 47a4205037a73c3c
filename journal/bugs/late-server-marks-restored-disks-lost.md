# A late server made restored servers mark their disks as lost

**Found by** an independent model-run test of recoveries.

**How it showed.** Four servers rebooted twice after their disks were copied, and were then restored. When the fifth started, all
four took their disks for outdated, and the cluster stopped.

**Cause.** The late server knew generations from the abandoned history, which were higher than those that the recovery claimed.

**Fix.** A late server with lost writes cannot join the lineage, so its heartbeats are dropped. One without lost writes joins. For
that case a claim is at least the wall clock's second, which is above every earlier claim. With a clock that has gone back, the
outage can still occur there, but nothing is lost.

**Cost.** A generation takes 4 bytes in a heartbeat instead of 1, after a reboot.

**Test.** `AbandonedHistoryTest.ignoresGenerationsFromRebootsAfterCopy`.
