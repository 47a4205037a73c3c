# Rows of a ban list were skipped as a header or as titles

- **Found by:** An independent model-run test of `import`.
- **Symptom:** A short list without a header lost its first rows, with exit code 0.
- **Cause:** A random id with fewer than four digits had the shape of a word. Above other ids, or beside a reason such as `device`, it
  was a header. Rows above a header were titles unless their shapes occurred below it.
- **Fix:** A field with the length and the character classes of its column's codes is no evidence of a header, unless it is a well-known
  name. In a ban list, only a name in the numbered node column shows a header, and a row above the header stops the import if that column has
  anything but a word without digits, a date or text with spaces. A second model-run test found the first form of these rules incomplete, and
  too strict for edge lists, where the field must now have a digit. A third found `id,banned` below a title missed, so `banned` above booleans shows a header too. So does a well-known name with `--header`,
  but, as a fourth test showed, only between titles and codes. A fifth found lost bans and banned cleared nodes on the two sides of that rule.
  After a sixth, a later row is taken only below titles of one cell, with its well-known names above codes. Any other row that can be both data and the header below a title stops the import.
- **Cost:** Such a list needs `--header` or `--no-header`, and a title such as `export_2027` needs `--skip-lines`, as does such a row.
- **Tests:** `MisreadInputTest.readsUnambiguousInput`, `refusesAmbiguousInputBeforeAnyEdge`, `GeneratedBanListTest`
