# A full server beside a dead one stops fresh reads

Open.

- **Found by** an independent model-run test of three servers.
- **Symptom.** One server lacks blocks or inodes, writes go on, and then another dies. Fresh reads get a 503 until there is room.
  Stale and pinned reads succeed. Each of the three servers showed it as the full one. It does not show if the death comes first,
  or if the full server has missed little: with the default settings, 25,000 edges were no problem.
- **Cause.** The full server has stopped its replicas, and is behind the log that its peer keeps. The root's new leader must commit an entry
  before it serves, and for that the full server must store a checkpoint.
- **Why the leader cannot just serve.** Its last entry may have been acknowledged, so a read must include it. It may also be lost later, if
  the other two elect a leader, so a read must not. Only a durable record on the full server settles that, and the log format has none
  that is smaller than the entries. A leader whose whole log is known to be committed could serve; that was not tried.
- **Inodes.** 83be0cb1 served in this case, because it did not notice the shortage and kept appending. That lasts only until the backlog is
  full, and [the writes of that server's shards can time out](no-inodes-stops-writes.md), which needs only one fault. So that fix stays.
- **Attempts**, on three running servers with a tmpfs of 400 MiB and checkpoints of 1 MB:

| Attempt | 30,000 edges missed | 300,000 edges missed |
| --- | --- | --- |
| Checkpoint downloads may use the whole reserve | Reads succeed | With no free blocks, reads get a 503 |
| A server that lacks only inodes keeps its replicas running | Reads succeed | [Its log filled the disk](log-grows-without-spare-segment.md), and it ran out of heap |

  The second was not kept after the log's fix either: only a stopped or stalled server is avoided by loads, audits and moves that wait.
- **Test.** `CapacityTest.servesFreshReadBesideDeadServerAndFullOneThatNeedsCheckpoint`, which is expected to fail.
  `servesFreshReadBesideDeadServerOnceFullOneHasStoredCheckpoint` is its control.
