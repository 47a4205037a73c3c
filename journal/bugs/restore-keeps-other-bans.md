# A restore ended with other bans than its export's

- **Found by** an independent model-run test of restores.
- **Symptom.** After a damaged or older file, the export that completed the restore had its bans or unbans skipped as opposite decisions.
- **Cause.** A shard kept only the versions of a node's last ban and unban request, so the earlier run's writes looked like an analyst's.
- **Fix.** `import` sends an export's states with that export's cluster and version (`write-bans`), and the shard stores them apart from the
  requests of users (`BanRecord`). A user's request takes precedence over every export's state. An export changes a state only if it
  supersedes each export that has set it. Neither rule depends on the order or the end of a run. The root records the newest version whose
  ban states were begun (`begin-bans`), and only an export at least as new ends the restore. A run with a bad row writes no ban state of an
  export.
- **Rejected.** A first version let the importer infer who had written a state, from the versions between which each run wrote. An analyst's
  decision could then give way: an unban of an unbanned node leaves no trace to read, and a killed run has no last version.
- **Cost.** The restore's state has format 2, and a shard's log entries and checkpoints have format 4. A shard stores one record for each
  node and each export that has a ban change of it. A live import also replaces the states of an older export of the same cluster, and
  `basedOnVersion` above 0 skips no node for a restore's state.
- **Limits.** The states that `import` of 0.3.0 or 0.4.0 has written count as a user's, because its requests are the same. Outside a
  restore, an export of 0.3.0 has no order with other exports, because it names no cluster. In both cases `import` lists the skipped nodes.
- **Tests.** `RestoreRulesIT` (`replacesTheStates...`, `keeps...`, `appliesADecisionThatAnExportHasOvertaken`,
  `storesNoBanOfADamagedExport`), `RestoreModelIT`, `BanRecordTest`.
