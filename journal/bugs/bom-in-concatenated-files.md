# A later file's byte-order mark stayed in a key

**Found by** an independent model-run test of the importer.

**Symptom.** The first account of each later file was not banned.

**Cause.** Only the first mark of the input was removed.

**Fix.** It is removed at the start of every line, and one inside a key is reported.

**Test.** `MisreadInputTest.readsUnambiguousInput`, `GeneratedTableTest`
