# Searches for paths and the nearest ban

## The problem

In a graph with carrier IPs and shared addresses, `bannedCount > 0` flagged 60% of all payments with a precision of 2%. A ban within 4 hops, through nodes of degree up to 30, flagged 2% with a precision
of 48%. That search has to run inside the check, at 120,000 payments a second, with a p99 of at most 1.5 times that of a check without it.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| When a stale search starts | After the write's lookups, and only if they show a ban in one of its components. That was 67% of the payments of the profile `hubs`. | At once, which saves a lookup's latency but reads for every payment. Lookups of its own, which double those of the write. |
| Its version | The newest confirmed one that has been shipped for 20 ms | The root's minimum itself: a replica can read it only one commit later. An older one that changes rarely, so that the gateway could cache by version: apart from hubs, few nodes repeat within 2 s. |
| Ban states | A Bloom filter on the gateway: 0.05 lookups for each search | A lookup of each visited node, about 10 for each search and a round trip for each level |
| A version without a digest | The filter reads the shards' ban changes from its last page on | Ban hashes in every version, for which the root would decode the deltas of each burst. A lost frame needs the reload anyway. |
| Giving up with a target | Only if each end reaches more than `maxVisited` nodes. A side over a growing budget drops its level. | A limit on the sum of both sides, under which a target that is a hub fails the search from a leaf beside it. |
| Edge types | Filtered on the gateway | In the store, which then could not tell whether an own edge of another type is stored, and so what the degree is |

## CPU time

Three servers on 8 or 9 shared cores, `bin/benchmark --profile hubs --merge-share 0.12 --repeat-share 0.82 --preload 3000000 --nearest-ban`, one sampled profile each. The figures are the
microseconds that the stores' workers spend on searches for each payment. Other changes to the store lie between the rows, so they are indications.

| Step | Workers | Note |
| --- | --- | --- |
| First version | 132 | Overloaded at 100,000 edges/s, so it includes searches that were abandoned |
| Cache of hubs on the gateway | 59 | At 40,000 edges/s. 3.7 of the 9.3 nodes of a search are hubs, and a hub has entries in every run. |
| One task for the reads of a loop iteration, and seeks by source | 35 | At 100,000 edges/s. The gateway's part is 13. |
| Cache of small nodes on the replica | 18 | The same load. The graph fits that cache; one that does not gains only on its busy nodes. |

At that stage the cache on the replica needed no invalidation, because it asked the runs whether the node has an entry after the cached version. One on the gateway would also save the round trips, but every gateway
would need the keys of all new edges.

## Latency

Six servers on 24 of 32 AMD EPYC vCPUs, loopback, 300,000 edges/s and 40,000 queries/s, with 12% merging edges and 82% repeats:

```sh
bin/benchmark --server-cpus 8-31 --client-cpus 0-7 --profile hubs --merge-share 0.12 --repeat-share 0.82 --preload 4000000 \
    --warmup 10 --duration 5 --connections 8192 --rate 300000 [--nearest-ban [--max-lag-millis 0]]
```

Each cell has the write-then-check latencies of three runs in turn, in ms. No request failed, and no answer was wrong.

| Search | Commit | p50 | p99 | p99.9 | Server cores |
| --- | --- | --- | --- | --- | --- |
| None | 8cf53003 | 4.4, 4.0, 3.8 | 10.0, 8.7, 8.4 | 14, 12, 11 | 15 |
| Lag up to 2 s | 8cf53003 | 6.6, 7.0, 5.6 | 48, 22, 29 | 94, 31, 75 | 19 |
| Fresh | 8cf53003 | 24, 26, 22 | 54, 60, 59 | 71, 74, 79 | 19 |
| Lag up to 2 s, on the protocol loop and without the replica's cache | 4c2b8a68 | 206, 819, 1,273 | 393, 1,583, 1,814 | 407, 1,605, 1,844 | 17 to 19 |

The last row is from an earlier series with steps of 6 s, and served only 219,000 to 281,000 edges/s. **Both targets are missed:** the stale p99 is 3.3 times that without a search instead of 1.5, and the
fresh one 59 ms instead of 50. The stale median is 1.7 times. In the stale runs the p99 of plain reads also rises, from 4 to between 9 and 25 ms, so whole loops stall. [The second pass](search-cost.md) looked for the cause.

## Wrong guesses

- I expected the store's reads to be the limit. It was the protocol loop, which ran all searches: with the gateways on the HTTP threads, writes with `nearestBan` were at first still sent to the main one.
- The history checker missed a planted defect in the degrees of own edges. In its key groups only 6% of the searches found a ban, so searches got small, dense groups of their own.
- A fast path for `nearestBan` in the scanners of JSON and Protocol Buffers would save 1 to 3 of about 140 µs by the profile. I wrote both, and dropped them unmeasured for their size.

## Searches of analysts beside checks

48 concurrent `/v1/paths`, half of them up to 100,000 nodes, ran beside 60,000 edges/s with `nearestBan` on three servers. In one run the checks' p99 was 26 ms, against 30 ms in the step before and 23 ms in the one after. The large searches
took 5.8 s or more, and some reached their timeout of 7 s. Without checks one takes 0.6 s.

## Not built: a fresh search without shipping

A fresh search waits for about six more commits: the origin's assignment, the end of the open round, the shipment and its report, the progress, and the destination's assignment. It could instead search a shipped version beside the commit,
and then ask every shard's leader whether its log has an edge at the expanded nodes between the two versions. That is one round trip. It needs an index of the recent edges by key on each leader, and a call to every shard,
which suits 6 shards and not 181. It would also cost about as much as a second search, on top of a stale p99 that is already near the goal of 15 ms.
