# Counts, column numbers and timestamps were stored as keys

**Found by** a model-run review of the journal, which had listed them as undecidable.

**Symptom.** In two numeric columns without a header, a first line of counts or `0,1` became an edge, and a timestamp became
a node.

**Cause.** Every such table was read as an edge list.

**Fix.** `CountLine` defers a first row that could be counts, and reports it if it equals the number of later rows. `0,1`
above larger numbers, and one column of Unix times, are refused.

**Cost.** An edge list that matches by chance needs `--no-header` or the column options. Counts that do not match the rows,
and other timestamps, are still read as keys.

**Test.** `MisreadInputTest.reportsRowAndKeepsOthers`, `refusesAmbiguousInputBeforeAnyEdge`
