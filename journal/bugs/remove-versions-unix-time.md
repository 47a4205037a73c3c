# `remove versions` took a Unix time for a version

**Found by** an independent model-run test.

**Symptom.** `remove versions $(date +%s) LAST --yes` removed every edge and exited with 0, and so did a FROM of `20270110`. Beside other writers, the
undo that `import` printed also removed their new edges.

**Cause.** Versions begin near 4.5e14, so such a number precedes all of them. Reads refuse it, and the removal did not check its bounds. `import`
printed a range without knowing whose edges it had.

**Fix.** The gateway refuses a bound inside the cluster's first gap, other than the gap's first number, to which a time before the first version
resolves. The command prints the resolved range.
`import` keeps a hash of up to 2 million edges, reads the increment of its range, and prints the range only if every new edge is its own. Otherwise it
prints `remove edges` with its options and files. Comparing acknowledged versions would not do, because writers share versions.

A later test found two more such bounds: a Unix time in microseconds, which is above the latest version, and a source's version in a later gap of a
restored cluster. So every bound must also be within about a million of a version that the cluster has used, or be 2^53 - 1 or more.

**Cost.** One fresh read for each such removal. An import reads its new edges back once, up to the first foreign one, and holds up to 32 MB.

**Test.** `RemovalRangeTest`, `RangeReadsTest`, `CommandReportsIT.undoOfImportBesideAnotherWriterKeepsItsEdges`
