# A backup that had lost a ban line ended a restore

- **Found by** a model-run reading of the code.
- **Symptom.** A backup with a ban change deleted restored with exit code 0.
- **Cause.** The last line counted only edges.
- **Fix.** The `export` command adds `banChangeCount`, and `import` compares it. Older files have no such count.
- **Cost.** A backup whose ban changes were filtered needs `--allow-incomplete-export`.
- **Test.** `RestoreRulesIT.exportsBareNodesForEveryReaderAndCountsBanChanges`.
