# `remove versions` took a Unix time for a version

**Found by** an independent model-run test.

**Symptom.** `remove versions $(date +%s) LAST --yes` removed every edge and exited with 0, and so did a FROM of `20270110`. Beside other writers, the
undo that `import` printed also removed their new edges.

**Cause.** Versions begin near 4.5e14, so such a number precedes all of them. Reads refuse it, and the removal did not check its bounds. `import`
printed a range without knowing whose edges it had.

**Fix.** The gateway refuses a bound inside the cluster's first gap, other than the gap's first number, to which a time before the first version
resolves. A bound in a later gap stays valid: it is next to real versions, and matches no more than they do. The command prints the resolved range.
`import` keeps a hash of up to 2 million edges, reads the increment of its range, and prints the range only if every new edge is its own. Otherwise it
prints `remove edges` with its options and files. Comparing acknowledged versions would not do, because writers share versions.

**Cost.** One fresh read for each such removal. An import reads its new edges back once, up to the first foreign one, and holds up to 32 MB.

**Test.** `RemovalRangeTest`, `CommandReportsIT.undoOfImportBesideAnotherWriterKeepsItsEdges`
