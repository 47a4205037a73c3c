# Account and card ids that overlapped after the sample became one node

**Found by** an independent model-run test of the importer.

**Symptom.** With both column options and no prefix, card 501 and account 501 were one node.

**Cause.** Only the values in the first 200 lines were compared. A column such as `source_type` was also checked only there.

**Fix.** `IdSpaces.RowCheck` compares classes of ids instead of values, and runs on every row, so it stops before the first
row that could collide. Sets of the values would be exact, but unbounded, and would refuse only after much of the file is
stored.

**Cost.** Numeric columns of two kinds need prefixes even if their ids never meet, as the manual had said. Two test cases
that expected them to load now expect the refusal.

**Test.** `MisreadInputTest.refusesNumericIdsOfTwoKindsThatOverlapAfterSample`, `stopsAtRowThatRefutesSample`
