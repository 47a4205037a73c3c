# Ordinary JSON Lines started a restore

- **Found by** an independent model-run test of the documented limits.
- **Symptom.** Edges with a field `version` made an empty cluster refuse all reads.
- **Cause.** The first line with an export's four fields began the restore.
- **Fix.** A file must have shown its last line, or both edges and ban changes. A pipe's edges wait in a temporary file until it has.
  Input that never does is refused with nothing stored, since it may be a truncated export.
- **Cost.** A piped export takes temporary space for its edges up to its first ban change.
- **Tests.** `RestoreRulesIT.beginsNoRestoreForOtherLinesWithAVersion`.
