# An increment with a large removal could not be restored

- **Found by** an independent model-run test.
- **Symptom.** After the undo of a load of 500,000 edges, or an expiry, `import` of the next increment failed at the limit for removals, even with
  4 GiB, and left the cluster read-only. `replicate` exited in the same way.
- **Cause.** An increment lists what one rule removed on the source, and listed keys stay in the heap until a retention.
- **Fix.** At that limit `RemovalWriter` runs a retention and continues, and halves a list that does not fit an empty heap. It skips the edges of absent nodes. `replicate` reads the whole
  head first, because the source closes a stream that waits. [The design](../increments-and-standby.md#large-removals) has the options.
- **Cost.** Such an increment ends the copy's history, needs all of its servers, and rewrites its edges once for each heap of keys.
- **Tests.** `IncrementIT.replaysRemovalWhoseListsExceedLimitOfCopy`.
