# A write token could stop all checks of a live cluster

- **Found by** an independent model-run test.
- **Symptom.** A forced `begin` with the write token made every check a 503, and an invented `finish-files` ended any restore.
- **Cause.** Both calls needed only the write role, whatever the cluster held.
- **Fix.** Beginning, joining and ending a restore into a cluster with nodes need the admin role.
- **Cost.** `import --restore` into such a cluster needs the admin token. Without it, each of those calls takes up to two more root entries.
- **Tests.** `BackupAccessTest.restoreIntoClusterWithNodesNeedsAdmin`.
