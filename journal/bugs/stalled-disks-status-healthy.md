# `status` said `HEALTHY` while stalled disks stopped every write

- **Found by** an independent model-run test of stalled disks.
- **Symptom.** With the syncs of two of three servers blocked, every write got a 504, and `status --check` exited with 0.
- **Cause.** A stalled server stays ready, because its gateway needs no disk, and no field of the status had its `DiskHealth`.
- **Fix.** The gauge `disk_stalled` has it, for `status` and the alert `DiskStalled`. `writeRefusal` names the stalled servers that a group
  needs for its majority. Clearing `ready` was rejected: a stall of all disks would take every gateway out of a load balancer, and so stop the reads.
- **Cost.** None.
- **Tests.** `StalledDiskTest.reportsUnhealthyStatusWhileSyncsOfMajorityBlock` and `reportsStallOfMinorityWithoutWriteRefusal`,
  `StatusReportTest.namesReadyServerWithStalledDisk`, `AlertRulesIT`.
