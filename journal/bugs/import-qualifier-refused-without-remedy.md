# No option accepted ids beside a mixed `source_type`

- **Found by:** An independent model-run test of restores and imports.
- **Symptom:** Files with different values of `source_type` were refused even if their ids were unique, and even with
  `''` as both prefixes.
- **Cause:** The check ignored the prefixes.
- **Fix:** Empty prefixes for all key columns state that the ids are the keys, and the message says so.
- **Test:** `MisreadInputTest.readsUnambiguousInput`
