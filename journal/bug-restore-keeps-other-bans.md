# A restore ended with other bans than its export's

- **Found by** an independent model-run test of restores.
- **Symptom.** After a damaged or older file, the export that completed the restore had its bans or unbans skipped as opposite decisions.
- **Cause.** The earlier run's writes looked like an analyst's. Only bans replaced them, and only if that run had finished.
- **Fix.** A run records its export's version in the root before its first ban state (`begin-bans`), and the version of its last one when it
  finishes. The newest export writes a skipped node again if its own history shows that such a run can have left the opposite state, based
  on that run's last version. A late write of the older run is skipped in turn. The restore needs an export at least as new as any ban
  state. A run with a bad row writes no ban state of an export.
- **Cost.** The restore's state has format 2. One case stays open: a decision for a node from before the end of the older run, equal to that
  run's state, gives way with it. `import` lists the node. Telling them apart needs a second version in each shard's ban decisions.
- **Tests.** `RestoreRulesIT` (`replacesTheStates...`, `keepsADecision...`, `storesNoBanOfADamagedExport`), `RestoreModelIT`.
