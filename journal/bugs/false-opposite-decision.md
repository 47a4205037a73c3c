# An import reported opposite decisions that were equal

- **Found by** an independent model-run test of restores.
- **Symptom.** Importing a cluster's own export listed each node that had ever had both a ban and an unban.
- **Cause.** `basedOnVersion` 0 skips a node for any past opposite request.
- **Fix.** `import` reads the skipped nodes, lists those that differ, and names the input's state.
- **Tests.** `RestoreRulesIT.keepsAnsweringDuringItsOwnExportAndAMerge`.
