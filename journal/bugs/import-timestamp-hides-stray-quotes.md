# A timestamp in the first column hid stray quotes

- **Found by:** An independent model-run test of the importer's latest fixes.
- **Symptom:** Rows such as `2026-03-04 12:00:01,5003,erin,fraud` between two stray quotes were dropped with exit code 0.
- **Cause:** `12:00:01,5003` passed for a number in prose, like `total 1,200`, whatever the table's rows looked like.
- **Fix:** That exception applies only if the first column holds keys, none in the sample has a space, and the line has
  several words there.
- **Cost:** In other tables, such a note needs `--multi-line-fields`.
- **Test:** `MisreadInputTest.reportsRowAndKeepsOthers`
