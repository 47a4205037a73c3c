# A second, different header was read as data

**Found by** an independent model-run test of the importer.

**Symptom.** After `cat january.csv february.csv`, all later accounts were joined through `card:EUR`.

**Cause.** A header was recognized only if every key column held a known name, and a repeat only by its key columns.

**Fix.** `LaterHeaders` skips only a repeat of the whole header. It stops at the name of a key column in a key column, at
two such names anywhere, and at a row of names in columns of codes. A generated table also showed that a first file with
another delimiter was skipped as a title; that is refused too.

**Cost.** Concatenated files whose headers differ only in unused columns must be passed separately.

**Test.** `MisreadInputTest.stopsAtRowThatRefutesSample`, `GeneratedTableTest`
