# A disk that stalled during an audit or a load blocked all operations

- **Found by** an independent model-run test of stalled disks.
- **Symptom.** The audit stayed at 19%, and a later load waited until the audit was cancelled. Edges, bans and reads continued.
- **Cause.** `Job` ended an attempt only if a member's event loop was silent. `DiskHealth` affected only new assignments.
- **Fix.** The root's summary lists the stalled servers. A job ends once a member has been in that list for 20 s, if each of its shards has
  a replica that is neither down nor stalled. The next assignment prefers those, and an audit counts a stalled replica as unchecked.
  A load's switch needs its chunks on a majority, and no longer waits 10 s for a stalled replica.
  Ending the job at once was rejected: one sync of 4 s on a busy disk would repeat a long load.
- **Cost.** An operation waits about 25 s, and then repeats its attempt. A report and a summary each have one more byte.
- **Tests.** `finishesBesideDiskThatStallsAfterStart` in `AuditTest` and `BulkLoadTest`, `BulkLoadTest.keepsAttemptDuringShortStall` and `awaitsNoChunksOnStalledReplica`.
  For them, a slow simulated disk reports the age of its calls, which last 10 µs times its latency factor.
