# One stalled disk stopped bans

**Found by** an independent model-run test of availability, which blocked `fsync` and `fdatasync` on one of three servers.

**How it showed.** Every ban with a key of a shard that this server led got a 504, while edges, reads and listings succeeded. 0.4.0 has it too.

**Cause.** Each shard replica synced its delta history on the foreground pool of 2 to 8 threads, so all of them blocked. A round of bans
reads its decisions on that pool. Heartbeats need no disk, so the server kept its leadership.

**Fix.**

- The workers of the histories and of the placement file have their own pool (`WorkerKind.SYNC`), so reads of the edge store never wait
  for a sync. The simulator fails any sync on a foreground worker. A thread for each blocked sync was rejected, because their count grows with the shards.
- That alone does not cover a long stall: the labels stop once the unsynced deltas fill `DeltaBudget`, a load needs syncs, and reads can
  block too. So a server with a call pending for 4 s reports itself as not ready (`DiskHealth`), and reads and new jobs avoid it. After 8 s it
  hands over its leadership. It keeps a group whose other ready replicas are no majority: no successor could be elected, and reads would stop too.

**Cost.** Up to 8 more threads. A stall of 8 s costs an election for each group that the server leads, and another for each shard afterwards.

**Tests.** `StalledDiskTest`, `NettyEventLoopTest.runsForegroundTaskWhileSyncWorkersBlock`.
