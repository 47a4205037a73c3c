# An older export lifted a ban that was repeated after a disk restore

- **Found by** an independent model-run test of restores and salvages.
- **Symptom.** A node was banned, the disks were copied, and the node was unbanned and exported. On the restored disks it was banned again and exported.
  A new cluster that imported both files ended with the node unbanned, mostly without a report.
- **Cause.** The repeated ban changed nothing, so the newer export dated it by the first ban, before the gap.
- **Fix.** A ban counts until its export's version, and an unban until the end of its epoch (`SourceExport.hasUnbanAfter`). That is a total order, so the order
  of the runs does not matter. One run sends both states, and the shard skips the unban, which `import` lists.
- **Cost.** The node also stays banned if nobody has repeated the ban, because the files are the same.
- **Tests.** `RestoreRulesIT.keepsBanOfNewerExportAgainstUnbanOfOlderBranch`, `BanRecordTest.liftsBanOnlyWithUnbanAfterItsExport`.
