# A rerun part of a restore lost its bans to the export

- **Found by** an independent model-run test of the clients.
- **Symptom.** One part had a backup, and another a newer ban list. The second was killed and run again, and skipped each node that the backup unbans.
- **Cause.** Its rows were based on the version of its upload, so the export's later unbans counted as newer decisions.
- **Fix.** The shard [tells an export's state from a decision](bug-restore-keeps-other-bans.md).
- **Cost.** None of its own.
- **Test.** `BanRecordTest`
