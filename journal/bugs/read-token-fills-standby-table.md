# One read token could fill the table of standbys

- **Found by** a model-run review of the standbys' leases.
- **Symptom.** After 32 reports of invented standbys, `replicate` got a 409.
- **Cause.** Only the table had a limit.
- **Fix.** A token without the admin role owns at most 8 records. The count is checked after the lease is stored, so concurrent reports cannot pass it together.
- **Cost.** A further standby needs another token. An invented record still delays `erase --now`, which names its token.
- **Test.** `BackupAccessTest.oneTokenCannotFillTheTable`
