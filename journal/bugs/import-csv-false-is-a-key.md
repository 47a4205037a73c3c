# `False` and `########` in a table joined accounts

- **Found by:** An independent model-run test of `import`.
- **Symptom:** All accounts with such a cell among their devices became one component, with exit code 0.
- **Cause:** Only JSON's booleans, and columns that had nothing else, were refused. A spreadsheet's overflow sign was known only in the first column.
- **Fix:** The one validation of keys reports both, in every format but an export. An independent model-run test then found that a short
  row passed as unshifted if a boolean had moved into its last key column. An altered key there no longer excuses such a row,
  nor does a placeholder that the sample has only in later columns.
- **Cost:** Real keys of those spellings need `--verbatim-keys`.
- **Tests:** `MisreadInputTest.reportsRowAndKeepsOthers`, `reportsAlteredKeyInEveryFormatButKeepsItInExport`
