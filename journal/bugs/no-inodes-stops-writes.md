# A disk without inodes stopped writes while `status` said `HEALTHY`

- **Found by** an independent model-run test of the core.
- **Symptom.** One server could create no file. Writes to the shards that it led timed out.
- **Cause.** Its calls waited for space, but only free blocks counted for the shortage.
- **Fix.** While a call waits for space, the disk has none, so the policy for full disks applies. That also covers a quota, which was not run.
- **Test.** `FullDiskIT.reportsDiskWithoutInodesAsFull`. Without the fix it times out, because `writeRefusal` stays null.
