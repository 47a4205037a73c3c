# A restore ended with other bans than its export's

- **Found by** an independent model-run test of restores.
- **Symptom.** After a damaged or older file, the export that completed the restore had its bans or unbans skipped as opposite decisions.
- **Cause.** The earlier run's writes looked like an analyst's. Only bans replaced them, and only if that run had finished.
- **Fix.** A run records its export's version in the root before its first ban state (`begin-bans`), and the version of its last one when it
  finishes. The newest export writes a skipped node again if its own history shows that such a run can have left the opposite state, based
  on that run's last version. A late write of the older run is skipped in turn. The restore needs an export at least as new as any ban
  state. A run with a bad row writes no ban state of an export.
- **A first version** lifted an analyst's ban along with the older file's, since a shard keeps only a node's last ban request. Now a run
  omits the nodes that are banned already, and the newer export lifts only bans that appeared between that run's versions (`read-bans`).
- **Cost.** The restore's state has format 2, and a restore reads each ban before it writes it. Two cases stay open, and `import` lists
  their nodes. An unban from before the end of the older run gives way to the newer ban, because an unban of an unbanned node leaves
  no trace to read. A run that never finished has no last version, so later decisions count as its own. The list is printed at the
  end, so a killed run replaces such an unban without a report: `RestoreModelIT` fails on that with seed 236.
- **Two fixes in the importer were rejected by reasoning.** If a run omitted the unbans of unbanned nodes, an analyst's unban would stay
  visible, but nothing would keep out the bans of a still older file that is loaded later. If the newer export based each unban on the version
  at which the node became banned, it would keep an analyst's repeated ban. It would also keep the second ban of two older runs, and still lift an
  analyst's ban that came first. A complete fix needs the shard to record whether a ban request is an export's.
- **Tests.** `RestoreRulesIT` (`replacesTheStates...`, `keeps...`, `storesNoBanOfADamagedExport`), `RestoreModelIT`.
