# An older backup ended a restore while a newer one was loading

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** Two imports overlapped. The newer one's edges were served without its bans until it finished.
- **Cause.** The restore learned an export's version only after its edges.
- **Fix.** A run announces the version of its intact files before their first edge. A pipe states its version only in its last line, so its edges still precede that.
  A bulk load needs no announcement, because its bans precede its edges.
- **Cost.** After an interrupted run, an older export ends the restore only with `cluster end-restore`.
- **Tests.** `RestoreRulesIT.replacesTheStatesOfAnOlderRunThatOvertakesIt` and `endsWithOlderExportAfterCancelledLoadOfNewerOne`.
