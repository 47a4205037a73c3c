# A disk that stalls during an audit blocks all operations

- **Found by** an independent model-run test of stalled disks. **Open:** no fix was attempted.
- **Symptom.** The audit stayed at 19%, and a later load waited until the audit was cancelled. Edges, bans and reads continued.
- **Cause.** `Job` ends an attempt only if a member's event loop is silent. `DiskHealth` affects only new assignments.
- **Left to try.** End the attempt when a member's disk is unresponsive, and its shards have other ready replicas.
- **Test.** `AuditTest.finishesBesideDiskThatStallsAfterStart` is expected to fail.
