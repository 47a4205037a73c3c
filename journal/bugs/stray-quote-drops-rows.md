# Rows between two stray quotes were dropped

**Found by** an independent model-run test of the importer.

**Symptom.** Quotes in the first or second column made one field of several rows, with exit code 0.

**Cause.** The check looked at later columns only, and only in tables that start with a code.

**Fix.** A row of several lines is reported if two of those lines could be rows by themselves.

**Test.** `MisreadInputTest.reportsRowAndKeepsOthers`, `GeneratedTableTest`
