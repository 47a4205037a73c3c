# A header after a missing line end became part of a banned key

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** Two concatenated lists of one column banned `b@example.comemail` or `5002card_id`, with exit code 0.
- **Cause:** The check needed the table's own name, directly after two digits.
- **Fix:** The import also stops at any well-known name of ids after an email address or a hexadecimal id, and at any
  word after a number in a column of numbers. A later test found `u5029account`, so it also stops at a name after an id
  that differs from a sampled key only in its numbers.
- **Cost:** A real key of that form needs `--verbatim-keys`. A header after a key that is a word cannot be recognized.
- **Test:** `MisreadInputTest.stopsAtRowThatRefutesSample`
