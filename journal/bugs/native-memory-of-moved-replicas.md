# The index memory of moved replicas stayed resident

**Found by** a model-run review of the journal, and shown on running servers.

**Symptom.** After half of a server's replicas had moved away, `label_index_bytes` fell from 248 to 124 MiB, and the server would
admit that much growth. Its anonymous memory stayed at 454 MiB, and at 445 MiB after a forced collection.

**Cause.** The pages of all replicas were interleaved in prefaulted chunks, and a chunk was released only with its last slice. And
a release needs a collection of the old generation, which only the heap's use started.

**Fix.** Each slice frees its pages when it becomes unreachable: the same case now ends at 330 MiB. `CollectionTrigger` starts a
collection when the native segments exceed 7/8 of the index budget, at most once for each 1/16 of it that is allocated. Freeing
the pages when the replica stops was rejected, because a worker that still copies them would write a snapshot of zeros.

**Cost.** Those collections, which pause a server that uses the serial collector. A partly freed chunk loses its huge pages.
Far below the budget, the memory still waits for the next ordinary collection.

**Tests.** `NativeMemoryTest.releasesUnreachableSliceBesideReachableOnes` and `startsOneCollectionWhenAllocationsApproachTheBudget`.
The trigger was not isolated on running servers.
