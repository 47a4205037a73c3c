# A ban list was dropped beside an export

- **Found by** an independent model-run test of restores.
- **Symptom.** `import backup.jsonl bans.csv` exited with 0 and ignored each row whose node had a ban change in the backup.
- **Cause.** The highest version won, and a row has version 0.
- **Fix.** `BanSet` keeps a node's list row apart from its history in exports, and the row decides. A row without a version also
  follows an earlier row that has one.
- **Tests.** `RestoreRulesIT.appliesABanListAfterTheExportBesideIt`, `RestoreModelIT`.
