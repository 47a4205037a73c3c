# Staged labels and the switch

A bulk load adds up to 11 million nodes to each replica's label index. They must appear in one version, while writes wait for at most 1 s, and a failed attempt must leave nothing. [The manual](../docs/internals/stages.md) describes the result.

`StageBenchmark` (in core's tests; class path as for `CoreBenchmark`) gave the index's figures, on one thread, with keys of 18 bytes and four nodes to a label. The host was shared and had a load average above its 32 cores, so all figures here are upper bounds.

## Where staged nodes wait

| Option | At the switch | Afterwards | Verdict |
| --- | --- | --- | --- |
| Ordinary deltas at W | As long as applying the chunks: 4.4 to 6.4 s for 11 million nodes | Nothing | Too slow |
| A second index for each load | Constant | One more probe for each load in every lookup of an absent key, and member lists across indexes | Not built |
| Hidden pages in the one index | 0.1 ms for 11 million nodes | Nothing | Chosen |

Each page already had a base version, and records store a difference, so a page can get its version later. A chunk of 32 KiB takes 0.5 to 0.6 ms at the median and 0.9 to 2.1 ms at p99 (`StageBenchmark 11000000 0 1`). The slowest chunk of a new process took 100 to 120 ms; in the same process's second stage it took 4 to 19 ms. The class loading log shows the first use of `MemorySegment` access there, which is linked and then interpreted. A server has done that in its warm-up: in three new servers the first chunk took 11 to 13 ms, and the fifth under 4 ms. That remains.

A drop has to sweep the hash tables, which had no deletion: 91 to 172 ms in 866 steps. Memory fell from 488 to 112 MiB. The rest is mostly empty hash tables, which later nodes fill.

## Cursors

A cursor was a record's address, and addresses now depend on when a replica applied its chunks. The next key as a cursor would be up to 256 bytes for each of 64 shards, and its hash is ambiguous. Instead a cursor has the page's ordinal in version order. That needs equal layouts, so a void node keeps its record even if its key existed first. A load leaves out the keys that it knows to exist, so few are void. Without a load the ordinal is the old page index.

## Deferred records

The first idea was links that follow a label's later merges. A shard knows only the merges of labels that have members on it, so it cannot follow them. Records that a later round replaces need only a map, which is built outside the heap as chunks arrive.

Applying them is the one part of the switch that grows. A million links in scattered order (`StageBenchmark 6000000 1000000 1`, alternating runs):

| | Runs, ms |
| --- | --- |
| One at a time | 661, 845, 603 |
| Prefetched in batches of 64 | 354, 344, 330 |

That benchmark linked everything to one label, which stays in the cache, so it was too optimistic. A real load joined 2 million stored pairs into 20,000 chains on three servers with three shards, which is 1.1 million deferred records for each replica. Three clients sent payments with checks on the load's keys. Each row is one run, and the host's load differed, so the CPU time of each replica's activation was logged too.

| | Host's load average | CPU time for each replica | Longest wait for a check |
| --- | --- | --- | --- |
| A server's three replicas interleave their steps | 77 | Not logged | 6.2 s, with 503s that named a lost majority |
| One replica at a time, leaders first | 65 | 1.5 to 2.6 s | 2.9 s, while the last replicas ended after 4.8 to 5.6 s |
| Also prefetching the links' targets | 43 | 0.9 to 1.2 s | 1.3 s, while the last ended after 3.3 to 3.5 s |

The prefetching alone, in `StageBenchmark 4400000 1000000 20000` with both versions running side by side: 1,286, 1,373 and 1,093 ms before, and 858, 910 and 722 ms after. The profile is then flat, with a third of the samples in the prefetcher's loads.

The limit of 1 s is still missed in that case. The manual's bound of 300,000 merged components for each shard is extrapolated from the last row, for one leader on each server. Linking before the switch would remove the wait, but a member list must be in version order, and live writes keep appending to it.

## Protecting what is staged

The plan was to report no staged entry to the root. But the root's witness lets a shard continue without entries beyond its cut, and the audit of restored disks checks only the cut. A shard could then have lost acknowledged edges of a load, or chunks that a switch had used. Teaching both about stages would have needed a second position for each shard and a rule for the race with the switch. Reporting each stage entry as an empty range that always expires puts it in the cut, makes no version and needs no new rule. It costs a root commit before each answer. During a pause such a report would wait behind the held ones, so the root expires those; the switch would have expired most of them anyway.

A stage's id was to be the operation and the attempt. The version of its reservation is simpler for replicas: it is never reused, and a replica that has that version and not that open stage knows that the stage has ended.

## Payments during an upload

On three local servers, `bench --rate 3000 --duration 30 --timeline` ran beside `bench --bulk --preload 4000000`, which uploaded 470,000 edges a second for 8.6 s. The p99 of write-then-check in single seconds was 19 to 41 ms in the ten before the upload, 14 to 68 ms in the ten around it and 14 to 24 ms in the ten after it, with no miss. This is one run on the busy host, too noisy to show a factor. The only pacing is that one small entry is in flight.

A later run included the labeling and the switch: 4 million edges in 10.1 s, of which the switch took 23 ms. The p99 of single seconds was 16 to 47 ms during the load and mostly 7 to 16 ms outside it, with two seconds at 29 and 35 ms. No write took more than 72 ms, and the longest gap in service was 27 ms. That load shared no key with the payments, so it had no deferred links.
