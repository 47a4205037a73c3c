# An export from after a disk restore replaced a newer ban

- **Found by** a model-run review of the order of bans.
- **Symptom.** A backup had a ban that a restore of older disks then lost. The recovered cluster was exported too. A new cluster that imported both files
  ended with the older unban, in one run and in either order of two.
- **Cause.** The second file has the higher version, so all of its states counted as newer, also those from before the branch. In one run, the
  ban was dropped like a salvage's failed request, because it had the backup's last version.
- **Fix.** `import` sends each state with `epochEndVersion`, the last version before the gap that follows its change, and the shard dates the unbans of
  one deployment by it, which needs no version for each node. A ban has [its export's version](older-export-lifts-newer-ban.md). `BanSet` attributes a state to the newest file that has its
  change, and drops no change of a file with a `historyId`.
- **Cost.** That of [the history's id](older-disk-ban-beats-newer-backup.md).
- **Files without a `historyId`** do not show a branch, so separate runs still ordered them by version. `import` now sends the version of each node's
  last change, and the shard stores it with the state. An unban replaces a ban only if that change is later too. This adds up to 9 bytes to each stored state.
- **Tests.** `RestoreRulesIT.appliesNewestChangesOfExportsFromTwoBranches` and `keepsNewerBanBesideOtherBranchWithoutHistoryId`,
  `BanRecordTest.findsEndOfEpoch` and `liftsBanOnlyWithLaterChangeOfNewerExport`.
