# A bulk load skipped the edges of a node whose unblock was done

**Found by** an independent model-run test.

**Symptom.** A batch that was sent after an unblock's `done` reached a server that had not fetched the new blocks. It got a 200 with a skipped edge, which was never stored.

**Cause.** A gateway confirmed its copy of the blocks only for the first batch of each load.

**Fix.** If the copy skips an edge of a batch, the gateway confirms it and filters the batch again, as it does for a write.

**Cost.** A batch with a blocked node takes one more round trip, and is filtered twice.

**Test.** `BlockTest.loadsEdgeOfUnblockedNodeThroughServerThatMissedTheUnblock`
