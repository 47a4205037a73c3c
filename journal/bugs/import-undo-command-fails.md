# The undo of an import beside other writers did not run

**Found by** an independent model-run test.

**Symptom.** For a pipe, the printed `remove edges` named `/dev/fd/63`, which is another file in another process. For a file with a bad row, it stopped without saying beforehand that it would.

**Cause.** The advice assumed an input that can be read again, without bad rows.

**Fix.** It prints a placeholder for a pipe, and says what to supply or delete first. It still does not run as printed: the pipe's rows are gone, and a range of versions would take the edges of other writers.

**Cost.** None.

**Test.** `BanRulesIT.undoOfAPipeWithABadRowSaysWhatItNeeds`
