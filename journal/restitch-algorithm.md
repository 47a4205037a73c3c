# The re-stitch's merge algorithm

## Problem

A load and an audit must label up to 15 billion edges on 181 shards. Hashing cuts 99.5% of the edges, so a local
union-find removes almost nothing, and a tree of merges would end with the whole graph on one machine. No worker's time,
traffic or memory may grow with the giant or with a hub.

## Options

Both were built on the same steps, with the same combining of records at the sender.

| Option | Idea |
| --- | --- |
| Randomized contraction (`HookingForest`, added in c29213d and removed in 04d382b) | Pairs stay where they are. In each round every root hooks to its lowest neighbor, pointer jumping flattens the trees, and both ends of each pair are looked up again. |
| **Union-find shuffle** (`DistributedForest`) | A pair moves to the owner of its higher vertex, which links it or passes on a lower pair. Pointer jumping runs once, at the end. |

`MergeAlgorithmBenchmark` runs all workers on one thread, on the simulated network, and checks the result against a
sequential union-find. It resolves no keys. Its time is therefore the sum over all workers, and includes generating the
edges. The host was busy; barriers and bytes are deterministic. The payment graph has 10 million nodes, 75 million edges,
a giant of 80% and skewed targets. There are 36 workers.

| Graph | Algorithm | Barriers | Traffic, MB | Memory, MB | Seconds |
| --- | --- | --- | --- | --- | --- |
| Payments, 2 edges of each source first | Shuffle | 32 | 622 | 1,073 | 25.8 |
| | Contraction | 66 | 1,042 | 1,375 | 49.8 |
| Payments, all edges at once | Shuffle | 14 | 877 | 1,224 | 37.0 |
| | Contraction | 32 | 1,601 | 1,526 | 69.4 |
| Path of 10 million nodes | Shuffle | 68 | 312 | 321 | 14.2 |
| | Contraction | 144 | 521 | 469 | 19.2 |
| Hub, the target of 100 million edges | Shuffle | 14 | under 0.1 | 1,677 | 27.0 |
| | Contraction | 14 | 0.4 | 4,093 | 67.8 |

The busiest worker received at most 1.02 times the mean and held 1.00 times its memory, with either algorithm. For the
hub the ratio of traffic is 13 and 32, but of almost nothing. With 181 workers the shuffle took 34 barriers and 640 MB,
and the busiest worker received 1.03 times the mean. With 9 workers and a quarter of the graph it took 31 barriers and
129 MB, so the traffic for each worker grows by 20% from 9 to 36. Half of that is the share of records that are remote.

## Decision

The shuffle. It sends a pair one way, and contraction sends a proposal and two lookups for it in every round. Sampling
costs 18 barriers and saves 30% of the traffic and time. With keys it saves more than the table shows: the second pass
compares roots where it resolves the target's key, so an edge inside one tree is never queued. Other sample sizes than 2
were not tried. A central finish for the last rounds was not built, since a path needs only 68 barriers.

## Wrong guesses

- The first run showed the busiest worker with 1.7 times the mean memory. The generator made the even nodes sources, and
  the worker count was even.
- Arrays on `PagedArray`, whose pages double, cost more than the algorithm. Pages of one size took a hub of 30 million
  from 17.6 to 8.7 s, and payments with 5 million nodes from 14.2 to 9.8 s. The first figure of each pair ran under a
  profiler.

## Limit

A hub that is the source of its edges is stored on one shard, whose worker must read and send them all.
