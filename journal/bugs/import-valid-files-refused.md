# The checks against misread rows refused valid files

- **Found by:** An independent model-run test of `import`.
- **Symptom:** `import` refused multi-line notes and addresses, a late ban line in JSON Lines with `source_type`,
  hexadecimal ids without a letter, the comment `# nodes: 4, edges: 2`, and `user:auth0|7,card:7`.
- **Cause:** Each check was wider than its evidence: a line narrower than the table counted as a row, the check of kinds
  switched to a parser without bans, and all numbers were one form of ids.
- **Fix:** A line inside quotes counts only if it has the row's width. The JSON Lines parser runs the check of kinds
  itself. Numbers of different lengths are different forms. A colon before a space marks no key, and a delimiter that
  yields two typed keys excludes one that does not.
- **Cost:** JSON lines with kinds are parsed twice. A real multi-line field whose lines are complete rows is still
  reported.
- **Test:** `MisreadInputTest.readsUnambiguousInput`, `readsBanLineAfterSampleOfEdgesWithKinds` and `GeneratedTableTest`
