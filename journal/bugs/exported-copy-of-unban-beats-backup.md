# An unban that was imported and exported again beats a newer backup's ban

- **Found by** a model-run review of the order of bans. **Open.**
- **Symptom.** On three servers, the disks were copied, and an account was banned, unbanned and banned, with an export after each step. The disks were restored.
  The cluster imported the first two exports, and was exported. A new cluster that imported that file and the third export approved the account, in one run and
  in either order of two. It listed the account only if the third export came last.
- **Cause.** An export dates a change by the version at which its own cluster applied it. The copied unban is therefore newer than the lost ban. It is not the node's
  first change after the gap, so [the rule for requests in flight](in-flight-unban-beats-backup.md) does not apply.
- **Attempt.** `import` ordered every unban after a gap at the first gap's beginning. That kept the ban, but also skipped an operator's ban and unban after a recovery, and so failed
  `RestoreRulesIT.appliesNewestChangesOfExportsFromTwoBranches`. The ban lines of the two cases are equal, and a live import leaves no trace in `historyId`,
  so no rule over the present files separates them.
- **What a fix needs.** A line of an export must carry the change version that the shard has stored with an imported state of the same cluster id. `import` of 0.4.0 accepted such a field on an unban. This is not built:
  - Copied bans need it too. Otherwise the recovered cluster's earlier export, with the copied ban, beats its later one.
  - The scans of an export and a salvage must read the decision store, and wait for it to reach their version.
  - A later request changes the field, so it must not count in the first line by which a restore identifies a file.
- **Test.** `RestoreRulesIT.keepsBanAgainstOlderUnbanThatWasImportedAndExportedAgain` is expected to fail.
