# An import that ran across a disk restore reported success

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** All disks were restored while `import` waited for a retry. It exited with 0 without its bans and its first edges, and could end a restore.
- **Cause.** Only a resumed run checked that the cluster still had the versions that had acknowledged its writes.
- **Fix.** `AcknowledgedVersions` keeps the highest such version on each side of a gap. The run verifies the earlier ones when the version jumps, and all of
  them after a load's bans and around its last step. It stops if one is lost. A version that only the end of a restore has skipped is not lost,
  and the server's refusal now says so.
- **Corrections.** An independent model-run test of this fix found that a checkpoint with edges from both sides of a gap had only the earlier version.
  It now advances only while one version covers it. A run also begins its restore again if the disks have lost that.
  Its requests in flight have [their own entry](import-requests-outlive-disk-restore.md).
- **Cost.** One to three pinned reads for each run. A forced verification that withholds one of those versions also stops the run.
- **Tests.** `LostVersionIT`, `AcknowledgedVersionsTest`.
