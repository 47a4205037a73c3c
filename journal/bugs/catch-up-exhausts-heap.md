# Catch-up exhausted the heap of a server with many shards

- **Found by** an independent model-run test of replication: 96 shards, a 320 MiB heap, and 500 MiB of missed edges.
- **Symptom.** `OutOfMemoryError` a few seconds after the start.
- **Cause.** Each group kept up to 4 MiB of decompressed entries from each peer, and all groups caught up at once. Checkpoint chunks,
  delta fetches, unsynced deltas and the archive's responses were also bounded only for each replica.
- **Fix.** Each kind of transfer takes a permit of the server, in the order of the requests, and its size follows the heap. A group
  whose queued entries cannot be appended gives its permit up after 2 s, so it blocks no other. Unsynced deltas have one total.
- **Cost.** With more than 8 shards, replicas take turns, and a silent source delays the others by its timeout. Below a heap of
  1 GiB, archive responses are smaller than 4 MiB, which slows one shard's catch-up over a long round trip.
- **Tests.** `ManyGroupsTest`, `DeltaFetchTest`, and `CatchUpHeapIT` with 192 shards, 256-byte keys and 10,000 edges a request.
