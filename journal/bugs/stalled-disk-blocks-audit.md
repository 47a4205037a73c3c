# One stalled disk read kept the cluster in the root's audit

**Found by** an independent model-run test of upgrades, which blocked the reads of one delta history on one of five servers.

**How it showed.** Every server answered `503 ... waits for servers [2]` for as long as the read blocked. Killing that server restored service.

**Cause.** Each report of labels that were still loading reset the server's timeout in `RootAudit`, without a bound.

**Fix.** A server reports its disk as stalled while one read, of at most 1 MiB, has been pending for 4 s. Such a report does not reset
the timeout, so the server is treated like a dead one: it joins the new lineage only after its labels have loaded and show no lost version.
A timeout for the whole load was rejected, because a healthy server with a long load may hold the only evidence of lost writes.

Later tests blocked `open`, and the sync that ends a load, with the same effect. So `FileCalls` counts every call of the file system.

**Cost.** The audit waits about 12 s for a stalled disk. It still waits for the slowest load that makes progress. A sync that
takes that long counts as a stall even if it progresses, and a wait for free space does not. Each call makes one insertion into, and one removal from, a concurrent map. The audit's message has one more byte for each replica.

**Tests.** `StalledDiskTest`, `PendingFileCallsTest`.
