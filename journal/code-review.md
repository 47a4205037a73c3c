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

- **Native memory** of a removed or restored replica is released only by a collection of the old generation. Closing
  an arena instead would need every worker that reads it to have ended first.
- **History is never dropped.** The summaries of a shard's heavy components have 128 GiB of address space.

# The code against its libraries

**Method.** A second reading, beside the sources of MicroRaft 0.9, of Netty's `netty-transport` 4.2.21, of its epoll handler on
the 4.2 branch, and of the JDK 25.0.3 classes that copy buffers for file I/O. The kernel was not read: there our use was
checked against the documented contracts. Netty's TLS and HTTP codecs have [their own section](#nettys-tls-and-http-codecs). Every warning and switch in the manual was
reread.

## Mismatches

| Finding | Fix | Test |
| --- | --- | --- |
| **The log leaked native memory.** For `O_DIRECT`, the JDK copies a heap buffer into a cached native one. `Util.getTemporaryAlignedDirectBuffer` drops a misaligned one without freeing it, so it leaks until `malloc` returns an aligned address by chance. In a loop of 3,000 writes, those of 16 KiB to 1 MiB in mixed sizes leaked 5 to 55 MB. Those of exactly 1 MiB, the unit in which large batches are written, leaked 3 GB. | `DirectFile` has its own aligned buffer | `keepsNativeMemoryBoundedAcrossLargeLogWrites`: 211 MB before the fix |
| Recovery read the log through the page cache, although the design says that it bypasses it | It opens the segments for direct I/O | The restart tests; the difference itself needs a failing device |
| MicroRaft guards against a lower term only with `assert`, and its handlers log an exception and continue. No caller passes one. | `RaftCore` compares the two terms after every call | Every replication test runs the check |
| The manual's caveat about moving a server could lose writes by default | [Generations](disk-verification.md#a-server-that-returns-to-an-earlier-machine) | `distrustsDiskOfMachineThatServerReturnsTo` |
| The manual's caveat about forcing a lagging group allowed wrong labels | [Audits](forced-verification.md) | `ForcedVerificationTest` |
| `add-server` on a cluster of one advised a retry that cannot succeed, and left a configuration behind | It deletes the configuration after a definite refusal | `LocalClusterIT` |
| The manual did not say that a snapshot with memory defeats the marker | It is among the limits | |

## Assumptions that hold

| Library | Checked |
| --- | --- |
| MicroRaft | Only effective voters count in votes and pre-votes. A vote reaches the store before its response reaches the transport, and we hold the response until the sync. Its smaller commit quorum for even groups and its shortcut for a lone voter are never reached. Its log has 6,348 slots for at most 1,024 uncommitted entries, and a restore at any index keeps its snapshots on schedule. A store exception terminates the node, which `finishCall` detects. `ReplicateTask` would swallow an `OutOfMemoryError`, but the server's JVM exits on one. |
| Netty | The loop calls `runAllTasks` after every poll, and checks for tasks after it has armed its wakeup, so no task is missed. It is never suspended. Frames are copied into a buffer that the write owns, and inbound buffers are released by the handlers. Both ends count unwritten bytes themselves and do not use writability. Exceptions in listeners are only logged, so no protocol code runs in one. The acceptor requires a client certificate, and both sides check the server id in it. |
| Files | Short reads and writes are continued. Each file is synced before the rename or record that names it, and its directory after that. Any failed write or sync halts the process and is never retried. After such a halt the page cache may hold data that the disk lacks: the log bypasses it, unfinished checkpoints are deleted, and a delta history that later turns out shorter is only behind. Scratch mappings reserve their blocks first. No thread that holds a `FileChannel` is interrupted. |

# The changes since 0.1.0

**Method.** A reading of the changes since 767ecb9 to the servers, the client and the fault tests, then one experiment
for each suspicion. No wrong answer and no lost write was found. The gaps were in the tests.

## Are the changed tests as strict as before?

| Change | Verdict |
| --- | --- |
| The checker no longer samples from 20 servers up | Stricter. At any size, every server must write and read every shard that has a majority, during and after each fault, and must refuse each that has none. Every server does the final pinned reads. A side without the root probes only its own replicas' shards and one more for each server. Gap probes still come from about ten servers, but gaps are not judged. |
| The checker bounds its requests in flight from 20 servers up | **Lighter**, by up to a factor of (pause + latency) / pause, with a pause of 15 ms. Restored below 100 servers. From 100 up it stays: there the requests queued for 1.8 s inside the checker, which widened the intervals that freshness is judged by. The total load exceeds that on 5 servers at any size, but the load on each server is far lower. |
| The checker's focused clients, contention and `--beside-bench` | Additions; the last two are off by default. A fault still follows 2 s of load. |
| Defect patches 1, 2 and 4 | The same defects in the current code. The checker detects each, with 633, 3,577 and 166 violations. |
| `servesWithAnyMajorityAfterProcessCrash` lost its assertion of immediate verification | **Dropped.** Verification now needs an exchange of heartbeats, so the assertion is back with 20 ms for that. |
| `sharesHeartbeatsBetweenGroups` allows 250 idle frames instead of 220 | **Looser**, and kept. It is a cost limit that follows from the heartbeat period, now 250 ms instead of 300. All frames of an idle simulated cluster in 10 s fell from 817 to 300 with 3 servers, and from 2,500 to 1,260 with 6, and `FailoverTest` now bounds that total. |
| `MOVED_SERVER` in the simulation and in `FaultSchedule` | Stricter. A new fault changes what each seed draws, but the suite still requires every fault to occur. |
| All large simulated clusters had dedicated servers | **Narrower**: the default layout of 25 to 99 machines was gone. Now about half have it. |
| The benchmark's oracle takes one snapshot of the sent writes for each answer | Equal for point reads and stricter for listings. Component ids are compared by a 64-bit hash. |
| Other edited tests | New signatures or added assertions only |

## Does the simulation reach the new paths?

Each row is one change to a server class, run on the suite's seeds. "Reached" rows throw where the path begins.

| Mutation | Before | Now |
| --- | --- | --- |
| A digest ignores links; ignores bans; a gap in the stream is ignored | Seed 2 | |
| A version without a digest is ignored | **Passed** | Seed 7, `RecentChangesTest` |
| Evicted digests are ignored | **Passed** | `RecentChangesTest` |
| Facts from a later version are accepted | | Seed 9 |
| The leader's source lookup drops the resolved edges; acknowledges on a timeout; forgets the target's version | Seeds 5, 5, 38 | |
| A summary's later version replaces the label's | **Passed** for the leader's lookup | One method for both callers; seed 126 |
| Two entries commit in the wrong order; the ban fence forgets an entry in flight | Seed 2 | |
| A relay turns an expiry into an acknowledgement | Seed 30 | |
| A forwarded request counts as its forwarder's | | Seed 4 |
| A small root entry overtakes the worker; a leader starts before the worker is idle | | Seed 1 |
| Reached: a checkpoint behind the worker; dedicated servers | Seeds 1, 23 | |
| Reached: spaced root checkpoints; a large cluster without dedicated servers | **Never** | Seeds 4, 82 |
| Reached: three root entries in flight | | Seed 7 |
| A page forgets open shards that it did not scan | Only `ListingTest` | |
| A cursor forgets the items that a short scan has not yet skipped | **Passed** | `ListingTest` |
| A higher generation is ignored | Only `DiskVerificationTest` | |
| `completeVersion` is one too high | | Only `ShardLogTest`. It needs two outcomes of one version in different log entries. |

The simulation gained bulk writes and large heaps for this. Seeds 700001 to 702000 then passed.

## Suspicions that were wrong

- **The rewritten planner might derive another founding placement,** which a cluster stores nowhere until its first
  change. Both releases agreed on 4,000 random layouts of up to 220 servers. `PlacementPlannerTest` now pins six.
- **The window's new filter bits might miss keys of an old checkpoint.** A checkpoint holds entries, and a restore
  rebuilds the chains. Five servers of 0.1.0 with 7 shards, over a million edges and a root checkpoint were killed with
  SIGKILL under load, and restarted with the current build. The export and 5,000 answers of an old version were
  identical, every acknowledged edge of a sequential writer was present, and `verify` found no difference at that
  version or the latest.
- **The head scanner might frame a stream differently from Netty's decoder.** 12,000 pipelines of up to four requests,
  one of them mutated and half of them split at a random byte, got the same statuses and keys from 0.1.0 and the current build.
- **A prefaulted chunk is released only with its last slice,** so short-lived pages could be held by permanent ones. The
  window reuses its pages and the label index frees none, so only a replaced replica leaves such pages. Not measured.

## Structure

`ShardScanner`, `SummaryPublisher` and `LeadershipNotifier` were split from `ShardReader`, `RootLeader` and
`GroupReplica`. Seeds 1 to 20 gave the same hash of all frames before and after.

# Netty's TLS and HTTP codecs

**Method.** A reading of `SslHandler`, `ByteToMessageDecoder`, `HttpObjectDecoder`, `HttpObjectEncoder`, the closing paths of
`ReferenceCountedOpenSslEngine` and the allocation path of `AdaptivePoolingAllocator` at 4.2.21, and of the list of fixes in
4.2.22, beside `http`, the peer connection and the client. `SslContextBuilder` and the certificate checks were not read in
source: the tests of refused certificates and host names stand for them.

The HTTP tests had run on NIO and the JDK's TLS, while a server runs on epoll and BoringSSL. The first two findings
need BoringSSL to show. The tests now use epoll, and `TlsTest` runs both providers with TLS 1.2 and 1.3.

## Mismatches

| Finding | Fix | Test, which failed before the fix |
| --- | --- | --- |
| **A client without a token could fill a server's memory.** After the client's `close_notify`, BoringSSL's engine consumes nothing, and `SslHandler` only fires an event and keeps all later bytes. We ignored the event, and the idle timeout is 10 minutes. With TLS 1.3, 64 MiB sent after it stayed allocated. With every provider the connection stayed open. | The event closes the connection | `closesConnectionAfterCloseNotify` |
| **The same after the server's own `close_notify`,** which followed a refusal such as a 413. We meant to read and discard the rest of the body, but BoringSSL decrypts nothing after that. The test of the 413 passed on BoringSSL only because the body was kept, and it failed once the first fix was in. | A refusal half-closes TCP and sends no `close_notify`. Its response has a length. | `deliversPayloadTooLargeToClientThatSendsTheWholeBodyFirst` |
| A half-close dropped the pipelined requests before it. Epoll reports the end of the input while reading is off, and the decoder then frees what it has not decoded. | The paused decoder defers that event | `answersEveryPipelinedRequestThatPrecedesAHalfClose` |
| After a malformed chunk in the body of a request that was already refused, the decoder discards everything, and the client waited 30 s | The server half-closes at once | `closesAtOnceAfterMalformedChunkOfARefusedRequest` |
| 4.2.22 fixes a race in the default allocator that lets a buffer grow over other live buffers. It needs threads that share a pool: our HTTP workers, and every thread if the heap is at most 512 MiB. Responses grow in place and have no checksum. That release was not available to the build. | HTTP uses `PooledByteBufAllocator`. A check cost 12.1 to 16.8 µs, against 11.8 to 16.1 before (nine samples each, side by side). | None: 260 million allocations on four threads did not reproduce it |

**Upgrade to Netty 4.2.22 when possible.** It also bounds the replies to TLS key updates that a client requests and never
reads. That case was not tested here.

## Assumptions that hold

| Subject | Checked |
| --- | --- |
| Framing | The decoder refuses `Content-Length` beside `Transfer-Encoding`, two different lengths, a final coding other than `chunked`, and chunks in HTTP/1.0. The head scanner leaves all of these to it. Chunk lines and trailers fall under our two limits of 16 KiB. A truncated body never yields a last part. |
| Pipelining | The decoder passes on each message before it decodes the next, so a pause takes effect between requests. A read during decoding is queued, not nested. |
| `Expect: 100-continue` | The decoder goes on expecting the body after a refusal, and we close the connection. So 4.2.22's fix for a body that is parsed as a request does not concern us. |
| Reference counts | The handler releases each decoded message, a scanned body is copied during the call, and the encoder and `SslHandler` release what a failed write held. A full response leaves the encoder in its initial state, so a write that bypasses it is safe. |
| Backpressure | We wait for each write's promise and never use writability. `SslHandler` completes that promise with the last encrypted record. While reading is off, it requests input only until it has one record. |
| Timeouts | The TLS handshake has Netty's 10 s for clients, and the connection's own timeout between servers. A close waits at most 3 s for `close_notify` to leave. Netty has no other timeout, so the stall and idle timeouts are ours. |
| Identities | The client passes the host and sets the `HTTPS` algorithm. Between servers, the certificate's server id is checked before any frame is delivered. |

A TLS client could not half-close, which is [fixed for TLS 1.3](bugs/close-notify-drops-responses.md).
