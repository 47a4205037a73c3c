# Restored disks of 0.3.0 beat a newer backup

- **Found by** an independent model-run test of restores and salvages, as a lead. Only a unit test shows it.
- **Symptom.** A cluster is upgraded and exported. Its disks of 0.3.0 are restored and upgraded again. `import` skips and lists the export's states that differ from the disks' decisions.
- **Cause.** Each upgrade chooses a random tag, so the two `historyId` values show no common prefix.
- **Open.** The cluster id cannot replace the tag: [a redeployed cluster](bug-older-disk-ban-beats-newer-backup.md) has the same one, and its bans were lifted that way.
  Release 0.3.0 may also have taken decisions on the restored disks.
- **Left to try.** Derive the first tag of an upgraded cluster from a digest of its history. That helps only if both upgrades begin at the same version.
- **Test.** `BanRecordTest.replacesUnbanFromBeforeRepeatedUpgrade` is expected to fail.
