# A rerun of a bulk load banned a node that was unbanned since

- **Found by** a model's review of [the same mistake for unbans](resumed-part-lifts-ban.md).
- **Symptom.** `import --bulk --load-name x bans.csv`, an unban, and the same command again left the node banned, with exit code 0 and
  no report. So did the rerun of a load that had failed after its bans, which starts a new load.
- **Cause.** Each run based its bans on the current version.
- **Fix.** The rows of a ban list are based on the finish version of the first run that may have written them. That is an earlier run of the
  same part, or a part with the same digest in an earlier load that got all its parts and is not done. `finishedParts` now shows the digest.
  Skipped nodes are reported.
- **Rejected.** Basing a first run's bans on its finish version too. In a restore, the unban in another part's export would then make
  the ban list's row be skipped.
- **Limit.** A new load after one that is done is a new decision, like a repeated ordinary import: nothing distinguishes it from a
  deliberate one. The root keeps the last 100 ended operations, so an older failed load is not found.
- **Cost.** One listing of the operations for a part with a ban list. A rerun of a part that 0.4.0 finished has version 0, so it skips and
  reports the ban of every node that ever had an unban.
- **Tests.** `BulkImportClusterTest.keepsALaterUnbanWhenAPartWithItsBanIsRerun`, `keepsLaterDecisionsWhenAFailedLoadIsRerunAsANewOne`.
