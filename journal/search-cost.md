# The cost of a search, and searches in a dense giant

## Where the time went

The load is that of [the first pass](search.md#latency): six servers on 24 vCPUs, 300,000 edges/s of the profile `hubs`, and 83,000 stale searches a second. Each thread's time is from `schedstat`.

| Suspect | Measurement | Verdict |
| --- | --- | --- |
| The host | The same build had a p99 of 12 to 19 ms in six steps of 5 s when the host withheld under 1 s, and 900 to 2,500 ms when it withheld 430 s. Without searches it had 31 to 1,600 ms at 390 s. | It decides the tail. The first pass did not record it. |
| ZGC | With a heap of 12 GiB and almost no collections the p99 was 14 to 28 ms. | No |
| The ban filter | No load in any measured step | No |
| The compiler | C2 took 0.9 cores in the first step and 0.3 in the fifth, as without searches. The p99 of the first step was 19 ms, and that of the others 12 to 16. | A small part |
| The workers | 4.5 to 5.4 cores instead of 0.6, and as long again in the run queue. The p50 of plain reads rose from about 1.1 to 1.5 ms. | The main cost |

A profile of three servers had 32% of the workers' time in testing and copying cached nodes, 21% in waiting for and waking to tasks, and only 17% in reading nodes. So a hit cost almost as much as a miss.

**The limit.** A search expands 6.5 nodes besides 4 known hubs. From memory that is two cache misses each, or about 2 µs in all. With half of the shards on other servers it also needs up to three round trips.
On 200 machines nearly every node is on another server, so a search is about 11 frames (calculated). Sending the second level with the write's lookups would save two of them.

## Changes

| Change | Commit | Gain by itself |
| --- | --- | --- |
| Added entries mark their slot of the replica's cache. A hit is answered on the loop, and on the own server without a call. | efb81b8b | Workers 3.0 cores instead of 4.5 to 4.8, servers 17 to 18 instead of 19.3, and half of the reads without a call. The host was noisier in the later runs. `/v1/paths` 170,000 a second instead of 101,000. |
| Searches in the server's warm-up | With it | None that shows: C2 still takes 0.8 to 0.9 cores in the first step. |
| No read of a key that the write's lookups found absent; own edges encoded on demand | e22b5d1c | Not measured alone. Together with the changes below, reads for each search fell from 6.0 to 5.7, and the workers stayed at 3.0 to 3.1 cores in earlier steps. |

The three runs of the result in `docs/performance.md` were all disturbed by the host. The best stale step had 5.5 / 14.8 ms, against 3.8 to 4.0 / 9.0 to 9.6 in the quiet steps without a search. That is 1.6 times, and no better than the quiet run
before the changes. **So the CPU gain is measured, and a gain in latency is not.**

**What stands in the way.** The workers' 2.4 extra cores are now misses: the first read of a node on each replica, and the first after each new edge. In a profile, 33% of the workers' time reads nodes, 24% sorts unflushed edges for those reads, and 26% is handoffs.
The HTTP threads run tasks for 59% of their time instead of 27%, mostly in cache misses, and every check waits on them. Not tried: adding a new edge to its cached record, and one polling worker for all stores of a server.

## A dense giant

**The problem.** On nine machines of 4 vCPUs with 250 million edges each, at 15,000 edges/s, 97% of the searches in the default profile's giant failed, and listings starved. That giant is a random graph with about 15 edges at each node and a ban at one node
in 4,096. A search read a whole level, or 2,048 nodes of it, before it tested any: about 1,150 reads where 300 reach the first ban (both calculated). All searches shared the workers equally, so nearly all work was for searches that later failed, and hedges repeated it.
A read took about 100 µs there, of which 20% was the filters and 50% the seeks in the runs of a load that was still being merged.

Three servers on 7 cores of a busy machine, with `--merge-share 0.13 --repeat-share 0 --giant-share 0.22 --nearest-ban`, one run each and steps of 8 s. The servers have two processors each, so their gateways are on the protocol loops. Latencies are p50 / p99 in ms.

| Build | Preload | Edges/s | Writes | Plain reads | Searches |
| --- | --- | --- | --- | --- | --- |
| With only the cache above | 8 million | 6,000 | 1,219 / over 5,000 | 372 / 1,779 | 820 to 870 nodes each |
| | | 20,000 | Only 4,000 edges/s served | 1,240 / 6,021 | |
| e344edb6 | 8 million | 6,000 | 11 / 70 | 3.8 / 24 | 410 to 440 nodes each, and none failed |
| | | 20,000 | 27, with all edges served | 9.0 / 32 | About half refused |
| Slices and the window, urgent up to 128 reads (251065b6) | 12 million | 30,000 | 44 to 71 | 15 / 46; 25 / 124 | 7,600 and 10,000 of about 28,000 refused |
| The same with a third of the loop (90d49b53) | 12 million | 30,000 | 46 to 58 | 18 / 56; 22 / 70 | 10,700 and 10,500 refused |

- Testing each slice halves the nodes of a search. The window removes the collapse. Their latencies were not measured apart.
- The limit on the loop's time showed no clear gain in that pair, and costs goodput. The searches of up to 128 reads, which nothing bounded, took more of the workers than the large ones, so the threshold became 48. The limit stays because the window alone does not bound work that comes from caches.
- The later hedge of large searches was not measured alone. Hedges fell from 13,000 in a step to under 10 with all changes.

### Not built: a filter of the bans' neighbors

A [filter of three hops](ball-filter.md) has since been built.
[A later count](#the-dense-giant-on-many-servers) corrects the gains in this paragraph.
If each gateway had a Bloom filter of the nodes next to a ban, a search would end one level earlier: about 30 reads instead of 300 in the dense giant (calculated). To be exact, the filter needs every edge up to the search's version at every node that is banned at the
write's version. So each shard would list new edges at its banned nodes, each gateway would poll all shards, and a ban of the last milliseconds would cost a round trip after the commit. Four million bans make about 60 million keys, or 75 MB on each gateway.
An omission would be a false `found: false`. As a mere hint for the order of reads it is safe, but saves only a factor of 2.4. Distance bounds on the nodes do not help in this graph, because nearly every node has a ban within four hops.

## The dense giant on many servers

**The calculation above was wrong about the graph.** The generator's giant is bipartite and skewed, and the checked account is often an old one with thousands of edges. A plain breadth-first search in memory,
from the next 4,000 payments in the giant of a graph with 146 million edges, gave these averages with `maxDegree` 30. The last two columns are counted from the same searches, and neither filter was built.

| `maxHops` | Reads | Of those, hubs | Reads of levels 1 / 2 / 3 | Over `maxVisited` | With the neighbors of bans as a hint | With an exact filter of them |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 590 (median 248, p99 6,532) | 395 | 383 / 104 / 102 | 6% | 318 | 217 |
| 3 | 488 | 369 | 383 / 104 | 6% | 290 | 185 |
| 2 | 384 | 321 | 383 | 5% | 185 | 2 |

With 20 million edges, 4 hops took 584 reads, and 2% were over the limit. A `maxDegree` of 15 takes more reads, 839, because fewer searches end early.

**So the exact filter would save a factor of 2.7, not 10.** To prove that no ban is at three hops, a search must still read all of level 1, which is most of its cost. The real graph's 28,000 searches a second in the giant
are 17 million reads. 181 servers read about 2 million (extrapolated from 12,000 each on nine machines), so the filter would not reach the full rate either. It stays unbuilt, given that an omission is a false `found: false`.

Reading the code for 181 shards showed costs that three servers do not have:

| Change | Why | Gain by itself |
| --- | --- | --- |
| Every version has its ban hashes, which the stitcher lists | On 200 servers a version has no digest above 64 KiB of deltas, which a pause of the root of about 20 ms produces (calculated). Each gateway then read a page from all shards, and looked up every visited node meanwhile. | No reload after such a version, in `SearchTest`. Not measured under load. |
| Slices start in rounds | A slice of 64 reads had about 54 frames each way. | In the simulation, with one gateway and latencies of 1 to 15 ms: 0.56 frames for each read instead of 1.32 on 181 shards, and 0.54 instead of 0.73 on 60. A search took 171 ms instead of 162. |
| The smallest waiting search starts first | A few searches took most of the window. | Of 200 searches of 60 reads beside 200 of 2,000, it answered 96 and 44 instead of 35 and 44, in the simulation. |
| Replicas cache hubs | Two thirds of the reads find a hub, and one of 181 gateways sees too few searches to learn them. | A repeated read of a hub needs no block. Not measured under load, because on three servers the gateways' caches already have them. |
| Up to four candidates are looked up at once | With 4.7 million bans, the 32 bits of a hash alone let one node in 900 pass the filter, and each such lookup waited for a round. | Not measured |

Not tried: leaving a hub after the first run with enough entries, a load of the filter that sends only hashes, and choosing replicas so that a round reaches fewer servers.

### On 200 machines

The real graph, at 15,000 edges/s with `nearestBan`, served few of the giant's searches: 17% of all payments got `RESOURCE_EXHAUSTED`, and so did 22% of the listings. After 35 to 65 s, over half of the gateways were still loading their
ban filters, up to five times a second. That took 1.2 GB/s and 928,000 lookups a second, beside only 355,000 reads of nodes.

The reloads did not correlate with gaps in the stream. The likely cause is a few replicas whose 1,024 running scans were all reads of large searches: two such replicas are the first choice of 56% of the gateways. It was not observed directly.
One refusal failed a whole search, listing or load, and each new load read a page from every shard. I had read that code before the run, and wrongly judged a failed load to be cheap.

| Change | Effect |
| --- | --- |
| A scan that a replica refuses as overloaded goes to the next one | One replica no longer fails every call that needs all shards |
| Large searches get half of a replica's scans | Listings and loads keep the other half |
| A load retries a page, reads 64 shards at a time, and asks only for the changes after each shard's last version | A reload is nearly empty, instead of up to 3 MB |

## The latency of the release

Two series ran on the load of the first pass, each with three alternating runs. Cells are the write-then-check p50 / p99 in ms, and the seconds that the host withheld.

| Series | None | Lag up to 2 s | Fresh |
| --- | --- | --- | --- |
| Warm-up of 12 s, 8,192 calls, 6 s | 5.1 / 14.4 (15); 5.5 / 14.9 (43); 4.7 / 11.3 (11) | 761 / 1,400 (65); 9.3 / 26 (87); 6.4 / 16.3 (50) | 299 / 383 (63); 48 / 158 (28); 448 / 715 (42) |
| Warm-up of 20 s, 32,768 calls, 8 s, at 70c688e4 | 5.4 / 12.5 (83); 4.0 / 8.4 (1); 4.0 / 8.3 (1) | 6.8 / 17.0 (62); 5.9 / 15.2 (13); 5.4 / 13.4 (2) | 23 / 42 (15); 23 / 40 (3); 22 / 40 (2) |

**No change to searches lies between the two series, or explains the gain over the first pass.** The host was quieter, and the method differs. Half of the calls are for writes, so 8,192 close the loop at a mean latency of 34 ms.
A backlog from the warm-up then never drains, and the slow runs of the first series had most of their latency before the send. The runs do not separate those three causes.

- I expected the read of a ban's note after the commit to decide the p99. Payments with a path are only 0.6 ms slower than the others.
- Payments that need no search at all are nearly as slow as the rest: 5.3 / 12.8 against 5.4 / 13.4. So the cost is the load on the shared threads, and not the wait for a search.
- Profiles of three servers are flat. A stale search takes about 15 µs on the HTTP thread, 20 on the workers and 6 on the protocol loop. The largest single items are the block reads, the sorting of unflushed edges and the
  cache misses on a record, each at 7 to 17% of that. None was worth a change.
- The dense graph took 32 B of disk for each edge and replica, 150 s after 15 million edges of ordinary writes.

## Searches that time out in an overload

A write whose search had timed out counted as a success for the admission of checks, at four fifths of its timeout. That sample is censored, and had two effects in `CheckQueueTest`:

| Situation | Before | Counted as 4 times the write's queueing delay |
| --- | --- | --- |
| 900 callers in a closed loop, with which each write commits in time and no search ends in time | 100% of the searches time out | 7% |
| 1,500 and 3,000 callers | 8% and 13% | 8% and 7% |
| Half of the capacity, and every search waits for an unavailable shard | 42% of the writes are shed | None |

Adding that delay to the censored sample fixed only the first row. Using the mean delay in place of the call's own gave 10% at 1,500 callers.

Real servers did not confirm the gain. Three of them on 4 vCPUs of a very busy machine got a closed loop over HTTP with a timeout of 50 ms, one run for each build. With 400 connections and fresh searches, 45% of the stored payments had a
timeout of their search before, and 35% after. With 800 connections and stale searches it was 3% before and 10% after, while the machine was busier. With 1,600 or more, both builds refused about 30,000 calls a second and stored about 150.
A refusal is delayed by at most half of its timeout, so a short timeout defeats their pacing. A longer delay would make clients close their connections, so that stays a known issue.

## A hub of 10 million edges

Three servers on 8 cores got the hub by ordinary writes, beside one of 1,001 edges. Searches from a neighbor of each alternated, with `maxDegree` rising from 3 to 399 so that no cache could answer. At limits of 20 to 59, their medians over HTTP were 1.09 and 1.10 ms.
A search from the hub itself gave up after 61 ms, and one to a target beside it took 3 to 5 ms.
