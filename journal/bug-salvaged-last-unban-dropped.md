# A backup overrides a salvage's last unban

- **Found by:** An independent model-run test of salvages. **Open:** no fix was attempted.
- **Symptom:** An unban was acknowledged just before all servers stopped. After an import of the salvage and a backup from a moment
  earlier, the node was banned and not listed.
- **Cause:** The survivor had not logged the outcome, so the unban has a lower bound as its version, and equals one that failed before the backup.
- **Left to try:** Keep the ban, and list the node as skipped.
- **Test:** `RestoreRulesIT.appliesOrReportsSalvagedUnbanWithoutOutcome` is expected to fail.
