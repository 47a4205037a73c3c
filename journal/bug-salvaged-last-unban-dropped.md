# A backup overrode a salvage's last unban without a report

- **Found by:** An independent model-run test of salvages.
- **Symptom:** An unban was acknowledged just before all servers stopped. After an import of the salvage and a backup from a moment
  earlier, the node was banned and not listed.
- **Cause:** The survivor had not logged the outcome, so the unban has a lower bound as its version, and equals one that failed before the backup.
- **Fix:** `import` no longer drops the unban. It sends both states, the shard keeps the ban, and the node is listed as skipped.
  A salvage whose lower bound equals the backup's version is no longer refused as a contradiction.
- **Open:** If the backup follows in a later run, the node ends with the same state, but is not listed, because nothing is skipped. Skipping that ban instead
  would make the result depend on the order of the runs. `RestoreRulesIT.reportsSalvagedUnbanThatBackupOfLaterRunReplaces` is expected to fail.
- **Test:** `RestoreRulesIT.appliesOrReportsSalvagedUnbanWithoutOutcome`.
