# A backup overrode a salvage's last unban without a report

- **Found by:** An independent model-run test of salvages.
- **Symptom:** An unban was acknowledged just before all servers stopped. After an import of the salvage and a backup from a moment
  earlier, the node was banned and not listed.
- **Cause:** The survivor had not logged the outcome, so the unban has a lower bound as its version, and equals one that failed before the backup.
- **Fix:** `import` no longer drops the unban. It sends both states, the shard keeps the ban, and the node is listed as skipped.
  A salvage whose lower bound equals the backup's version is no longer refused as a contradiction.
- **In a later run**, the backup's ban replaced the unban, so nothing was skipped or listed. Skipping that ban would make the result depend on the order of the runs.
  `import` now sends bans with `keepLaterUnbans`, for which the shard also skips such an unban. It repeats the skipped nodes without the flag, and lists
  and counts those that are then written. The states are therefore the same as without the flag.
- **Cost:** A second request for skipped bans, and wire version 7. The flag is neither logged nor stored. A run that is killed between that request and its end lists nothing.
- **Tests:** `RestoreRulesIT.appliesOrReportsSalvagedUnbanWithoutOutcome`, `reportsSalvagedUnbanThatBackupOfLaterRunReplaces` and
  `reportsNoSalvagedUnbanThatPrecedesBanOfBackup`, `BanRecordTest.keepsLaterUnbanOfSalvageOnRequest`.
