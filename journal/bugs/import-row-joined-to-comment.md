# A comment without a line end hid the next file's first row

- **Found by** an independent model-run test of `import`.
- **Symptom.** `cat a.csv b.csv | import` lost the first row of `b.csv` with exit code 0 if `a.csv` ended in `# end` without a line end. So did
  whitespace-separated lists, ban lists and JSON Lines. If that row was a header in another order, the later rows had swapped columns.
- **Cause.** A comment was compared with a row only from its start.
- **Fix.** A comment is a bad row if it ends in a row whose first cell directly follows other text, and has the type, label or length of its
  column's values. A joined header with the table's names in another order stops the import.
- **Undecidable.** `# ` followed by `a:2,b:2` has the bytes of a row that is commented out, and `# rows: 2` followed by `3 4` those of a comment
  with other numbers. Keys that are plain words look like the comment's text. Reporting these would refuse most files with comments.
- **Cost.** A real comment that ends in that way needs `--comments`, or in JSON Lines a space before its object.
- **Tests.** `MisreadInputTest.reportsRowAndKeepsOthers`, `stopsAtRowThatRefutesSample`. Expected to fail: `readsOrReportsRowThatContinuesEmptyComment`.
