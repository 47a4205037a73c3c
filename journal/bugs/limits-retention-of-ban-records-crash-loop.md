# A retention of millions of ban records exhausted every heap

**Found by** an independent model-run test.

**Symptom.** With 3.2 million unbans of absent keys and a heap of 320 MiB, a retention ended all servers with an `OutOfMemoryError`, and again after each restart.

**Cause.** The purge first collected two hashes of each obsolete key in a map on the heap: one for its records, and one for its receipts, which have no key to look up.

**Fix.** The merge's worker asks the label index about each record as it passes, under the index's read lock. Receipts need no lookup: all up to the oldest version go, because a copy of their request
is based on an earlier version and is refused. Batches of keys were rejected, because each rewrites the whole store, and so was a sorted scratch file, which needs disk when it is scarce.
The marks of `BaseWriter`, a 64th of the index's records, have left the heap too, and [the blocks](removal-ended-blocks-never-purged.md) are rebuilt in batches. With 32 million keys and the same heap, the retention takes 14 s.

**Cost.** The event loop can wait for one lookup of that worker. A retention rewrites a ban store whenever it has old receipts, which also frees those of existing nodes.

**Test.** `BanPurgeIT`
