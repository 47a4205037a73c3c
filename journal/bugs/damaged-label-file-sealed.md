# A damaged label file was sealed into a checkpoint

- **Found by** an independent model-run test of the core, which flipped a bit in a bulk load's label file before the next checkpoint.
- **Symptom.** The server never noticed. A new replica downloaded its checkpoint 300 times in 90 s and never became ready.
- **Cause.** The manifest's checksums of label files were computed from the disk, so they vouched for the damage. The receiver read the
  file only after it had adopted the checkpoint, and then asked the same peer again.
- **Fix.** The checksums are computed while the file is written. A load's activation asks for a checkpoint, which puts its files under
  the scrubber. A receiver verifies label files before it adopts them, and otherwise turns to the next peer.
- **Cost.** One more checkpoint for each shard and load, and one read of the label files for each received checkpoint.
- **Files that release 0.4.0 sealed with damage** match their manifest. After each start, the scrubber therefore reads every label file
  once against the file's own checksum, at its usual 4 MiB/s.
- **Tests.** `DamageTest.repairsNewLabelFile` and `repairsLabelFileWhoseManifestIncludesDamage`.
