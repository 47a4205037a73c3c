# Restored disks of 0.3.0 beat a newer backup

- **Found by** an independent model-run test of restores and salvages, as a lead. Only a unit test shows it.
- **Symptom.** A cluster is upgraded and exported. Its disks of 0.3.0 are restored and upgraded again. `import` skips and lists the export's states that differ from the disks' decisions.
- **Cause.** Each upgrade chooses a random tag, so the two `historyId` values show no common prefix.
- **Open.** The cluster id cannot replace the tag: [a redeployed cluster](older-disk-ban-beats-newer-backup.md) has the same one, and its bans were lifted that way.
  Release 0.3.0 may also have taken decisions on the restored disks.
- **Why no fix is exact.** Take two histories. In one, the disks were copied after the unban. In the other, they were copied before it, and an analyst
  unbanned the node on the restored 0.3.0, after the export, at the same version. Release 0.3.0 leaves a gap only after a forced verification, so both give the same
  labels and the same export, and a digest of the history is equal too. The ban must win in the first and lose in the second. `import` therefore keeps the decision and lists the node.
- **Test.** `BanRecordTest.replacesUnbanFromBeforeRepeatedUpgrade` is expected to fail.
