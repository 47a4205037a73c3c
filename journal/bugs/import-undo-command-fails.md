# The undo of an import beside other writers did not run

**Found by** an independent model-run test.

**Symptom.** For a pipe, the printed `remove edges` named `/dev/fd/63`, which is another file in another process. For a file with a bad row, it stopped without saying beforehand that it would.

**Cause.** The advice assumed an input that can be read again, without bad rows.

**Fix.** For such an input, `import` reads the new edges of its versions, saves those that it has sent, and names that file. This also spares the edges that were stored before.
Above 2 million edges, or while a shard is down, it prints a placeholder for the pipe, and says what to supply or delete first. Letting `remove edges` skip bad rows would not have helped a pipe.

**Cost.** A file with keys in `TMPDIR`, which the advice names.

**Test.** `BanRulesIT`: `undoOfAPipeWithABadRowRemovesOnlyItsNewEdges`, `undoOfAPipeWithABadRowSaysWhatItNeeds`
