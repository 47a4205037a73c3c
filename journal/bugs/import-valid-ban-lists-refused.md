# Valid ban lists of one column were refused

- **Found by:** An independent model-run test of the importer's latest fixes.
- **Symptom:** The import stopped at `cus_LTC7CRr9iu00Id`, `mike1985user` or `b@ucm.madrid`, reported
  `# ticket FRAUD-1234` as a row, and skipped a last `card:77` below longer accounts as truncated.
- **Cause:** The checks for joined headers, joined comments and truncation matched text that ordinary lists have.
- **Fix:** A joined header needs evidence: a name like `device_id`, a long name or a sampled top-level domain at the end
  of an email address, or other keys that are all decimal or hexadecimal. A node at the end of a comment needs a type,
  or a word of prose before it. A key of another type is not compared by length.
- **Cost:** Joins that equal a valid list are not detected: `mike1985` followed by the header `user`, and `# ----`
  followed by `5002`, or a comment followed by an email address without a type.
- **Test:** `MisreadInputTest.readsUnambiguousInput`, `readsShorterLastKeyOfAnotherType`. Expected to fail:
  `bansNoWordThatContinuesWithHeader`, `readsOrReportsNodeThatContinuesCommentAfterPunctuation`
