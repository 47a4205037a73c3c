# Rows that were all shifted joined accounts

- **Found by:** An independent model-run test of `import`.
- **Symptom:** A producer wrote `Mar 4, 2026` without quotes in every row. Rows with an empty last column were linked to `card:2026`.
- **Cause:** Their extra field was empty, so they counted as rows that end with a delimiter.
- **Fix:** A sampled row of the same length with a value in that field refutes this, unless the header is as long. Such a file equals a spreadsheet with one stray cell, and only that row is reported.
- **No fix for the rest.** If that field is empty in every row, the bytes equal those of a valid table whose rows end with a delimiter. If
  every row lacks one column, they equal those of a table that omits its last, unused field. Both valid forms are documented input.
  If only the header ends with a delimiter, they equal those of the spreadsheet with a stray cell, and the exit code is 1.
  Likewise, if correct rows omit that field, a row with an unquoted delimiter has the header's length, and the correct ones are reported.
- **Tests:** `MisreadInputTest.reportsRowsWithEmptyExtraFieldIfAnotherRowFillsIt`. Expected to fail:
  `storesNoShiftedKeyIfEveryRowHasUnquotedDelimiter`, `storesNoShiftedKeyIfEveryRowLacksOneColumn`, `storesNoShiftedKeyIfOnlyHeaderEndsWithDelimiter`.
