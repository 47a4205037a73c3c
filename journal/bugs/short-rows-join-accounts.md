# A short row shifted its columns

**Found by** an independent model-run test of the importer.

**Symptom.** In a space-separated table, accounts without a device were joined through `device:DE`. A truncated last key was
stored.

**Cause.** A row needed only the fields up to its last key column.

**Fix.** A short row is bad in a whitespace-separated table, at the end of a file without a line end, and if a key does not
look like its column. An extra field is bad even if it is empty, unless the rows usually have it or it follows the last key
of an edge list.

**Cost.** A file that is cut inside its last column can [rarely be told](import-truncated-last-key.md) from a complete one.

**Test.** `MisreadInputTest.reportsRowAndKeepsOthers`, `GeneratedTableTest`
