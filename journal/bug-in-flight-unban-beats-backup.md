# An unban that was in flight in a disk copy beats the backup's later ban

- **Found by** an independent model-run test of restores and salvages.
- **Symptom.** All disks were copied during bans and unbans. The nodes then got the opposite states, and were exported. After both were restored, a few nodes
  kept the state of the request that had been in flight. `import` lists them as skipped.
- **Cause.** The shard's log has the request without an outcome. It gets one of the first versions after the gap, like a decision from after the recovery.
- **Open.** Counting the first version after the gap as part of the common history failed in two ways. It silently replaced an operator's first unban after a recovery
  (`RestoreRulesIT.replacesOnlyDecisionsOfRestoredDiskWithItsNewerExport`), and on three servers a request in flight also got the second version.
- **Left to try.** Store with each decision the version that the shard's leader knew when it logged the request. That changes the formats of the shard's log and of `BanDecisionStore`.
- **Test.** `BanRecordTest.replacesUnbanThatWasInFlightInDiskCopy` is expected to fail.
