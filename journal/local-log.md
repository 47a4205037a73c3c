# Logging a payment where it arrives, and shipping its edges

`docs/internals/shipping.md` describes the result.

## The problem

On 200 machines, 0.5.0 answered a write with its check in 55 to 70 ms at p99, and tuning its pattern did not move that. A payment was split by the shards of its sources, so it was not atomic, and its keys were spread over 181 shards, so no link batched. A search for the nearest ban also needs each edge on the shard of its target.

## The models

Two models ran the messages of each candidate without graph logic: one in virtual time, and one on TCP sockets with `fdatasync`. Neither ran product code.

**The question, written before the run on real machines.** Do versions stamped by the shard, and then a local log and parallel commits, shorten write-then-check on 200 separate machines, or do their further queries saturate the relays? **The rule:** build stamps below 0.65 of the p50 and 0.9 of the p99, parallel commits if they gain another 10%, and a narrow tier only below 0.6 of the p99.

The socket model ran once on 223 machines of 4 vCPUs. Each figure is the median of four interleaved phases of 2.5 s, in ms. Those machines were about twice as slow as earlier ones, so compare only within the table.

| Pattern | Write p50 / p99 (range of the p99) | Read p50 / p99 | Frames/s, thousands |
| --- | --- | --- | --- |
| As 0.5.0 | 48 / 235 (204 to 250) | 22 / 133 | 984 |
| Stamps: the shard gives redundant edges their version | 37 / 248 (180 to 258) | 24 / 136 | 1,064 |
| and the local log | 32 / 208 (149 to 254) | 24 / 146 | 1,102 |
| and summaries with labels | 30 / 179 (152 to 214) | 23 / 137 | 984 |
| and parallel commits of shard and root | 29 / 221 (159 to 231) | 23 / 186 | 980 |
| Parallel commits alone | 45 / 296 (172 to 412) | 22 / 163 | 1,000 |
| Parallel commits and the local log | 38 / 194 (138 to 321) | 22 / 158 | 1,127 |
| Routing to the target, one leader for three shards | 41 / 176 (145 to 242) | 20 / 126 | 842 |
| Logs on the relays | 39 / 144 (116 to 195) | 22 / 119 | 522 |
| **Narrow tier:** 36 servers with labels and local logs, paced links, no relays; 144 receive shipped edges | **39 / 107 (86 to 177)** | **17 / 67** | **290** |

Stamps and parallel commits failed their rule, and the narrow tier passed. The model in virtual time had predicted the opposite: stamps first, and the narrow tier last, at 1.35 times the p99. On real machines the tail followed the number of packets, not of hops. A burst of 3 million edges/s was held with the local log (2.92 million), and not without it (2.39 million), in one phase each.

The model in virtual time also rejected these. Its p50 / p99 for the pattern of 0.5.0 was 29 / 66 ms, and differences below 10% at p99 are noise.

| Candidate | p50 / p99 |
| --- | --- |
| Followers confirm to the root | 32 / 75 |
| Twice as many relays | 33 / 79 |
| No relays on 200 servers | Overloaded |
| Confirmations wait for other frames | 29 / 69 |
| No lookups inside the giant, as a bound for any cache | 28 / 60 |

**Reasons for doubt.** The models have no application CPU cost. The narrow tier changed six things at once, and ran on the better fifth of the machines. An earlier model promised 31 ms where the product reached 55. The local log is the step that the narrow tier needs first. By itself it promised atomic payments and a sixth of the p99 in three zones, and no fewer frames.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Who keeps an edge until it is stored? | The origin, in a replicated outbox | Destinations that pull from every origin need a call for each pair even when idle, and any shard that is down stops all reads of edges. |
| How does a reader know that it has everything? | The root logs each origin's progress, and publishes the minimum with the destination's cut | An empty outbox proves nothing, because the root acknowledges first. Progress in the leader's memory would save a commit, but a deposed leader could pair it with an old cut. The model check shows both. |
| When has a replica applied that cut? | Once it has logged the cut's assignment | The applied index is one commit earlier, but after a forced verification it can name another entry. |
| Does a shipment have its own entry? | It joins the next entry, and takes effect at the commit | Its own entry would double the entries and reports under load. |
| How is a duplicate confirmed? | It is logged without edges, like any shipment | An answer from the watermark needs a second path that waits for the original's cut. |
| Does an origin store its own edges directly? | It ships to itself | A direct path saves 1 / shardCount of the shipped bytes, but would need its own search for repeats, and ties edges to the servers of their labels. |
| Are reverse entries derived by the source's shard from its new edges? | The origin routes both directions | Deriving them would not ship the reverse entries of repeats, but needs a second round, with a second outbox and minimum. It was not built or measured. |
| Does a slow destination hold up a round? | For 500 ms, once | A statement for each pair would put shardCount² numbers into the root's log and state. |
| How does the root's recovery check see a lost shipment? | A trim names the destination's entry, which must be inside the cut | Comparing trims with watermarks needs simultaneous positions of two shards. |
| What does an export read during a suspension? | An exact export reads a logged edge version. Only a salvage reads the outboxes. | Merging remote outboxes into exact scans would gain the last half second of versions, which the salvage has anyway. |

The interval of regular rounds is at least 100 ms instead of the modeled 20, because a waiting read starts a round itself.

## Measurements

`TrafficMeter` runs the product in the simulation, with a round trip of 2.3 ms, no CPU cost, and the benchmark's default load of 50% repeats. Both columns have the same servers.

| Servers; edges/s; reads/s | 0.5.0: frames/s; write p50 / p99 | Local log | Frames of shipments |
| --- | --- | --- | --- |
| 18; 30,000; 4,000 | 135,000; 10.3 / 19.9 ms | 120,000; 15.3 / 19.6 ms | 4,800 |
| 36; 300,000; 40,000 | 648,000; 18.6 / 25.0 ms | 753,000; 17.9 / 22.1 ms | 19,900 |

The median at the low rate rose because a payment of only repeats is no longer answered as a read. At the high rate, the lookups of remote sources replace the appends to their shards, and Raft has more frames, because a cluster with relays now also has two entries in flight. Lookups are 70% of the frames, so pacing comes next.

Six real servers on one machine of 32 cores ran `bin/benchmark`, alternately, three times each. The host was contended, most in the first run of the local log. No run had a miss or a wrong answer.

| Load | 0.5.0 | Local log, with reverse entries |
| --- | --- | --- |
| `--rate 100000`: write p50, ms | 6.1, 8.7, 6.0 | 40.9, 8.7, 4.6 |
| p99, ms | 16.7, 21.6, 15.7 | 414, 23.8, 13.1 |
| CPU seconds for a million edges | 97, 91, 101 | 74, 96, 108 |
| `--saturate --batch 400`: thousand edges/s | 841, 562, 754 | 310, 436, 515 |
| CPU seconds for a million edges | 18, 21, 18 | 37, 36, 33 |

Payments show no difference that these runs can resolve. **Batches cost nearly twice the CPU time.** In a profile on three servers, over half of the samples were in the edge store's workers, which now sort, write and search two entries for each edge. Filling the outbox had 11%, mostly to grow its buffers, and 5% once they were sized in advance. That change followed the runs above.

At the full rate on a quiet machine, **the payments' p99 is 1.5 times that of 0.5.0.** These are alternating runs of 6f673c74 and 0309af92 on a virtual machine with 32 AMD EPYC cores, with
`bin/benchmark --server-cpus 8-31 --client-cpus 0-7 --preload 4000000 --rate 300000 --warmup 20 --duration 30 --connections 8192`, which has 50% repeats and 12% of payments that merge. The sync time was not measured.
The second column has every change since 0.5.0, so the local log's own share is unknown. No run had a miss or a wrong answer.

| Measure | 0.5.0 | 0309af92 |
| --- | --- | --- |
| Write-then-check p50, ms | 4.4, 4.0, 3.9 | 5.3, 5.2, 4.1 |
| p99 | 11.0, 10.9, 10.2 | 17.1, 16.8, 13.8 |
| p99.9 | 18.9, 18.5, 16.8 | 23.8, 24.3, 20.2 |
| Fresh read p99 | 4.3, 3.7, 3.7 | 6.6, 6.3, 5.3 |
| Server CPU for each payment, µs | 120, 120, 120 | 138, 136, 137 |

The first guess was that large shipments delay the payments that share their log entries. With `FULL_SHIPMENT_BYTES` at 16 KiB instead of 128, and runs of 20 s, the p99 was 23.6, 14.9 and 14.5 ms against
43.5, 16.4 and 16.4. The host withheld CPU time in the first pair. So smaller shipments may explain a quarter of the loss, for 3% more CPU time. The constant is unchanged until a profile has found the rest. Reads
have slowed by the same factor although they pass no log, which points to the event loop or to competition for the cores.

## What went wrong

- **A new edge is in a log three times:** as a write, and in two shipments. A group whose follower caught up was limited to 10 MB/s, so it took half as many new edges then. At 20 MB/s, a follower with a round trip of 80 ms never caught up, so the limit now [follows the follower](catch-up.md#a-limit-that-follows-the-follower).
- **A refusal for a full outbox was first treated as an expiry.** A gateway that led the shard retried in the same loop iteration, forever.
- **Any edge that names a key now adds to that shard's log.** So a shard on older disks more often lacks writes, where it used to lack only labels.
- **More entries exposed a log with equal terms from an abandoned history,** which stopped its server. Such a replica now rebuilds from its peers, as it did if it had a checkpoint. At first it only replayed its own log instead, 572 times in 3 s. If every replica meets the contradiction, the shard stops and keeps its files (`ContradictoryLogTest`). A peer's checkpoint can replace the only copy of a write only if two histories have equal terms, which takes a [rollback of every server with its marker](migration.md#cost).
- **A test of the largest writes had passed on one seed in eight.** A flush that was far larger than its store wrote thousands of tiny files. With the flush counted in the file size, those writes take at most 1.7 s instead of 18.

## Changed tests

| Test | Change |
| --- | --- |
| The history checker's rule 1 | An acknowledgement of edges needs the root and any shard, and no longer the shard of each new edge's source. That shard counts as read, so it has 2 s. Repeats have no exception any more. |
| Three scripts in which a shard lacks only labels | A merge on another shard changes the labels, because an edge would add to the log |
| `ForcedVerificationTest.listsLargestComponentsBesideSuspendedShard` | Waits 4 s instead of 3 for the root to drop deltas, which takes up to 3.5 s |
| `CatchUpTest.emptyServerCatchesUpWhileNewNodesOutpaceSmallFetches` | Wrote nodes instead of edges for a while, which hid a regression. It is [restored](changed-tests.md#the-independent-check). |
| `RelayTrafficTest` | Shows the rise of the load by two frames for each further query. The old ratio of 2 had a margin of 2%. |
| `PaymentMessagesTest` | Keeps the two cases of probes, from a gateway without a shard. The others went with their code. |
