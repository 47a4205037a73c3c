# An unban that the cluster had discarded came back from a disk copy, and beat the backup's ban

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** An unanswered unban was in one replica's log when the disks were copied. The cluster discarded it, and acknowledged another ban. After the copies and a later backup were restored, the account was unbanned.
- **Cause.** [A request in flight](bug-in-flight-unban-beats-backup.md) gave way only to a later change in the export, and a repeated ban is none.
- **Fix.** An export's ban replaces every request that was logged before the branch. Its unban still needs a later change.
- **Tests.** `InFlightBanTest.replacesUnbanInFlightWithBanThatHasNoLaterChange`. Two cases of `BanRecordTest` had asserted that the unban stays. They now assert the ban, and their old expectation holds for the opposite states.
