# A table with vertical bars was split at a comma

**Found by** an independent model-run test of the importer.

**Symptom.** `account:1|address:12 Elm St, Leeds` became an edge to `Leeds`.

**Cause.** The vertical bar was tried only if no other delimiter was plausible.

**Fix.** It is a candidate like the others, so such a file is refused as ambiguous. A later row whose key holds two fields
is reported.

**Cost.** CSV without a header, with a vertical bar in most rows, needs `--delimiter`.

**Test.** `MisreadInputTest.refusesAmbiguousInputBeforeAnyEdge`, `reportsRowAndKeepsOthers`
