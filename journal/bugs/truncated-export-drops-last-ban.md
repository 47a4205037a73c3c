# A truncated export removed the last ban of an older one

- **Found by** a model-run review of `BanSet`.
- **Symptom.** `import --allow-incomplete-export` of a complete export and a truncated newer one omitted a ban at the first file's own version, and exited with 0.
- **Cause.** A change at a file's last version was dropped if any newer file named the node, because a salvage can end with a request that failed.
- **Fix.** Only a complete file without bad rows drops such a change, and only from a file without a `historyId`.
- **Cost.** Beside a damaged backup, a salvage's failed last request takes effect, as it does without a backup.
- **Test.** `RestoreRulesIT.keepsLastBanOfExportBesideTruncatedNewerOne`
