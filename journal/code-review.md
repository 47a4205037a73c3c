# What a review of the code found

**Method.** A reading of `replication`, `protocol`, `storage` and the server's platform and network classes, and of
MicroRaft's append handler, for missing syncs, races between the loop and workers, and limits. The simulation cannot
find most of these, because it has one thread, tiny requests and no heap limit. No missing sync, data race or wrong
answer was found.

## Bugs that a test reproduced before the fix

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| Adding a server with id 2147483647 stopped every root replica, at every restart too | The API accepted the id, but `readVarint32` excluded that one value. A gateway on the root's leader passes the request without encoding it, so it reached the log. | The decoder takes every int that is not negative | `LimitsTest.acceptsLargestServerId` |
| The heap grew with the shard count | Each shard kept up to 32 MiB of entries until its checkpoint: 8 GiB for 256 replicas, which a restart loads again | More than 8 replicas share the limits of 8. The root is exempt, because its checkpoint has a large fixed cost. For that reason a rule of "checkpoint the largest group" was rejected. | `LimitsTest.boundsHeapOfServerWithManyShards` |
| A cursor of an earlier cluster with the same configuration stopped the gateway's server | Its hash is valid, and a contradiction with the graph counted as a violated invariant | A 400 on later pages | `LimitsTest.refusesCursorOfEarlierClusterWithSameSettings` |
| A write of 10,000 edges got a 429 whenever any other write was in flight | From 53 servers up, a gateway's share of the window is below that cost, and such a request was admitted only alone | A request needs at most half of the limit to be free | `LimitsTest.admitsLargestWritesBesideSmallOnes` |
| Slow edge scans got a 503 on a healthy cluster, 1,172 of 1,200 in the test | A gateway repeats a scan every 100 ms and takes 2 s of silence for a lost majority. Each repeat joined the edge store's queue, which had no bound. | A replica runs a scan once, answers repeats with `IN_PROGRESS`, and refuses with a 429 above 1,024. A bound inside the store was tried first, but its refusal is a 503 too. | `LimitsTest.waitsForSlowEdgeScansAndRefusesExcessAsOverload` |
| Removing a shard during a checkpoint leaked its directory until a restart | The closed edge store never ended the checkpoint | `ShardLog` ends it behind the store's disk work | `RegressionTest.removesReplicaThatHasJustCapturedCheckpoint`, 5 of 6 seeds |

## Bugs found by calculation

- **Entries above 16 MiB,** which stop the leader. A ban's keys were estimated at 32 bytes each instead of up to 258, and
  a gateway's batch was bounded by its edges but not by its summaries, whose shard sets grow with the shard count. Both
  are now counted. `WriteBatchTest` covers the first; the second needs thousands of shards and has no test.
- **`vm.max_map_count`.** Each 1 MiB page of a heavy component's history was its own file mapping, so 64 GiB of history
  would exhaust the default of 65,530. Pages now share files of up to 64 MiB (`NativeMemoryTest`).
- **A checkpoint transfer synced a directory for each 256 KiB chunk,** on both sides, because `openDirectory` syncs.
  Each side now opens it once. The gain was not measured.

After the fixes, three real servers with 256 shards and heaps of 1 GiB took writes of 10,000 edges and of 10,000 bans with
256-byte keys, and then 3,000,000 such edges, with no failed request and no wrong answer in 3,850 checked.

## A suspicion that was wrong

Catch-up seemed to need the whole transfer to fit within one backlog of writes. It does not: a replica that is still
behind pulls again and links the files that it has, so each round is shorter.
`CheckpointTest.convergesInRoundsWhenGroupWritesSeveralBacklogsDuringTransfer` shows it. Only the manual was wrong.

## Left as it is

- **Forced verification of a shard that lags.** In a simulation with five servers, two wiped replicas and a survivor that
  lacked three versioned writes, the leader stopped at `checkEndOf` if the root still had the outcomes, and otherwise
  accepted no write again. The labels hold merges whose edges are gone, so there is no consistent state to resume from.
  The manual now says so. An offline export of the surviving edge store would be the useful addition.
- **A server that returns to an earlier machine,** where its old data directory and marker both remain, trusts that disk.
  Detecting it needs the peers' reports after every process crash, which is the wait that the marker exists to avoid.
- **Native memory** of a removed or restored replica is released only by a collection of the old generation. Closing
  an arena instead would need every worker that reads it to have ended first.
- **History is never dropped.** The summaries of a shard's heavy components have 128 GiB of address space.
