# A retention on a copy made the bans of an increment fail

- **Found by** a model-run review of the import of increments.
- **Symptom.** A 410 ended `import` or `replicate`, which advised replacing the standby. Running it again worked.
- **Cause.** The bans were based on the version of the import's last write. A retention, the import's own or an operator's, could pass it.
- **Fix.** Such a request is repeated with a fresh version. Only the import can write, so that skips no decision.
- **Cost.** None.
- **Test.** `IncrementIT.appliesBansOfIncrementAfterRetentionHasPassedItsLastWrite`
