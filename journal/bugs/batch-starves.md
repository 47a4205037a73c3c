# One batch of an import starved while the others succeeded

**Found by** an independent model-run test of loads, with slow syncs and repeated pauses of a majority.

**Symptom.** `import --bulk` failed after 60 s with a 429, although about 200 other batches had succeeded meanwhile. Nothing was lost.

**Cause.** A refused batch waits before its retry, while the batch that follows a success is sent at once and takes the free slot.

**Fix.** `BulkLoad` and `EdgeWriter` start no batch while an earlier one has used a quarter of its timeout.
With long keys on busy servers, the 31 running batches alone could outlast the rest of it. So a batch that times out on 429s is sent again if another has succeeded
meanwhile. No new batch starts then, so the writer ends, or fails after a whole timeout without progress.

**Cost.** One slow shard then pauses the writer's other shards too. Another client's batches can still take the slots.

**Test.** `BatchGateTest`
