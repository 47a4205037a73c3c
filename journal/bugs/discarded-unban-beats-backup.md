# An unban that the cluster had discarded came back from a disk copy, and beat the backup's ban

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** An unanswered unban was in one replica's log when the disks were copied. The cluster discarded it, and acknowledged another ban. After the copies and a later backup were restored, the account was unbanned.
- **Cause.** [A request in flight](in-flight-unban-beats-backup.md) gave way only to a later change in the export, and a repeated ban is none.
- **Fix.** An export's ban replaces every request that was logged before the branch. Its unban still needs a later change.
- **Open.** An independent model-run test of this fix retried that unban on the restored cluster, with its idempotency key. The retry is a copy, so it is acknowledged without a new decision,
  and the backup's ban replaces it without a report. Recording a copy as a decision would [skip later requests](late-copy-skips-ban-change.md). The export cannot show whether the ban was repeated,
  so the fix stays: this error keeps a ban, and the old one lost a ban. `InFlightBanTest.keepsUnbanInFlightWhoseRetryWasAcknowledged` is expected to fail.
- **Tests.** `InFlightBanTest.replacesUnbanInFlightWithBanThatHasNoLaterChange`. Two cases of `BanRecordTest` had asserted that the unban stays. They now assert the ban, and their old expectation holds for the opposite states.
