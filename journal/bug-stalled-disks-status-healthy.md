# `status` says `HEALTHY` while stalled disks stop every write

- **Found by** an independent model-run test of stalled disks. **Open:** no fix was attempted.
- **Symptom.** With the syncs of two of three servers blocked, every write got a 504, and `status --check` exited with 0.
- **Cause.** A stalled server stays ready, because its gateway needs no disk, and no field of the status has its `DiskHealth`.
- **Test.** `StalledDiskTest.reportsUnhealthyStatusWhileSyncsOfMajorityBlock` is expected to fail.
