# Rows were dropped as comments

**Found by** an independent model-run test of the importer.

**Symptom.** A row that started with `"# 12, 4th Cross"` or `########` was skipped without a message.

**Cause.** The rule was applied to the parsed first field. For the same reason a comment's quote could enclose later rows.

**Fix.** `RowReader` recognizes a comment before it splits the line. A comment whose other cells look like keys is reported,
unless it is evidently a disabled row.

**Cost.** A row with quotes now gets a CSV parser of its own. With the other checks of each row, `--dry-run` of 3 million rows
took 5.4 s of processor time instead of 3.6 s (medians of 3), and 7.7 s instead of 3.1 s with quotes (one run), on a busy machine.

**Test.** `MisreadInputTest.readsUnambiguousInput`, `reportsRowAndKeepsOthers`, `GeneratedTableTest`
