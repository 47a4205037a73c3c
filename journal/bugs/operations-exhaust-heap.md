# Audits and loads exhausted the heap of a server with many shards

- **Found by** an independent model-run test of audits. Heap dumps of loads at the documented limits showed the other causes.
- **Symptom.** With 128 shards, 256-byte keys and a 320 MiB heap, an audit stopped a majority, and again after each restart. With 192
  shards and batches of 4 MiB, the upload alone stopped a server.
- **Cause.** Buffers were bounded for each replica, by a constant or a count of keys, and all replicas fill theirs at once.

| Buffer | Bound now |
| --- | --- |
| A worker's served nodes, key lookups, deltas, decoded edges, read-ahead, hot keys and hidden records | Its share of 1/32 of the heap, each |
| The links and summaries of a round, which had no bound | The same; the round appends them in several steps |
| Batches that had timed out, which timers and calls kept alive (118 MiB in one dump) | Released when the request ends |
| The leaders' queues of staged edges, which also kept whole frames (68 MiB) | 1/16 of the heap for all shards |
| The merges of edge stores, 175 at once (180 MiB) | 1/8 of the heap for all stores |

- **Cost.** Only on a small heap with many shards: more thread switches and appends, and merges that wait for each other. A leader
  copies each slice of edges once more.
- **Tests.** `MinimumHeapIT`, `EdgeStageTest.mergesATierOnlyWhenTheServerHasHeapForIt`, and for the correctness of the small steps
  `BulkLoadTest.mergesAndAuditsThroughTheSmallestBuffers`. By hand, three servers with 192 shards and 320 MiB each loaded, merged
  and audited 1.6 million keys of 256 bytes.
