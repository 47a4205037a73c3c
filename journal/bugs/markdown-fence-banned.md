# A Markdown fence counted as a ban

**Found by** a model-run test with files as people save them.

**Symptom.** A list that was copied with its code fence banned one node too many.

**Cause.** The closing fence is a valid key.

**Fix.** A fence around the whole input is skipped in every text format, text after it stops the import, and a fence
elsewhere is a bad row.

**Test.** `MisreadInputTest.readsUnambiguousInput`, `refusesAmbiguousInputBeforeAnyEdge`
