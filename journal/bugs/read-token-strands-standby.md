# A read token could strand a standby, and so could a retention

- **Found by** an independent model-run test.
- **Symptom.** Any read token could drop a standby's record, so `erase --now` did not wait, and the standby kept the key. A retention up to the
  standby's own version dropped the record too.
- **Cause.** A record had no owner, a full table evicted the standby that was furthest behind, and the reported version trailed the real one.
- **Fix.** A [lease](../increments-and-standby.md#who-owns-a-record-and-when-it-ends) names the token and bounds the standby's version. A full table refuses. `erase` names the token.
- **Cost.** Three root entries on the source for each increment that has a change, instead of one a second. The limit is 32 standbys.
- **Tests.** `BackupAccessTest`, `ExactRestoreTest.furtherStandbysEvictNone`.
