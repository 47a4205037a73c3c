# A bipartite edge list was imported into one id space

**Found by** an independent model-run test of the importer.

**Symptom.** In a KONECT file, user 6 and device 6 were one node.

**Cause.** The line `% bip` was skipped as a comment.

**Fix.** It requires a prefix. A comment that names the kinds of the columns is read as the header.

**Test.** `MisreadInputTest.refusesAmbiguousInputBeforeAnyEdge`
