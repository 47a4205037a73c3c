# A second header was missed in a comment or after a missing line end

- **Found by:** An independent model-run test of `import`.
- **Symptom:** The rows of the second of two concatenated files were stored by the columns of the first.
- **Cause:** Comments were not compared with the header, and a name that continued the last cell of a row was not
  recognized.
- **Fix:** Both forms stop the import if they differ from the header.
- **Cost:** Not measured.
- **Test:** `MisreadInputTest.stopsAtRowThatRefutesSample` and `GeneratedTableTest`
