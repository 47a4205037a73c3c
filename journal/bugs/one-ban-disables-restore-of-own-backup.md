# One ban disabled the protection of a restore into the same deployment

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** After a forced start on empty disks, one repeated ban made `import` take the backup for a live import.
  Checks were answered from the partial graph.
- **Cause:** The export counted as part of the cluster's history if its version was not above the cluster's. A recovery
  jumps above every lost version.
- **Fix:** The cluster must also be able to read the export's version.
- **Cost:** Importing an export from inside a recovery's gap refuses checks until it is whole, unless `--merge` is
  given.
- **Test:** `RestoreRulesIT.beginsAfterAKnownBanForAnExportThatARecoveryHasLost`
