# A retention passed its check of the space, and then filled the disk

- **Found by** an independent model-run test of the fix for retentions on full disks.
- **Symptom.** With keys of 200 bytes on disks that refused edges, a server's disk ran out, and its replicas stopped until it had room.
- **Cause.** The estimate of a base was half of the index's memory, which holds only for short keys. It also left out the chunks' copy in the log.
- **Fix.** The estimate is the index without 32 bytes for each node, if that is more, plus the log's share. Such a retention now waits before it writes, and its phase says how much is missing.
- **Test.** `RetentionTest.waitsForTheLargerBasesOfLongKeys`.
