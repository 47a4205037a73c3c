# The label index

Each replica answers "which label did this key have at version V" and lists a label's members at V, for every V, from
memory. The goal is 70 bytes per node with 24-byte keys and the limit is 110. A merge must take constant time, and growth
must not pause the event loop.

The protocol model (see [stitcher.md](stitcher.md)) gave up to 0.45 links and 0.7 to 0.8 summary records per node, and a
find depth of 1.0 to 1.5 on average and 7 at most. Keys are stored exactly, because 64-bit hashes of 2 billion keys
collide with a probability of 10%.

## Layout

With many shards, the members of a small component are all on different shards. A shard then has about as many labels as
nodes, so the cost of a label matters as much as the cost of a node.

| Option | Outcome |
| --- | --- |
| Separate node and label tables, with a node list and a child list for each label | Not built. It adds up to about 90 bytes per node before links to labels that are new to the shard, and a cursor must walk a tree. |
| One list for each label, spliced at a merge, with the label stored in its first record | Chosen. |

A list only grows at its end, and each record has its version. The members at V are the records from the label's first
one up to the first that is newer than V. A cursor is therefore one record address, which is equal on all replicas. It is
validated by looking up the key at that address and checking its label, so a wrong cursor cannot list another component.

Nodes that were ever banned are in a second instance of the same structure, which receives the same links. Listing a
component's banned members first visited all of those; [ban intervals](ban-listing.md) now skip the unbanned ones.

Summaries and ban states are backward lists with skew-binary jump pointers: constant time to append and logarithmic to
search, with no array to grow. Summaries of heavy components were in pageable memory, until they [moved to the histories](heavy-summaries.md).

The hash index uses extendible hashing with 4 KiB tables, so growth rehashes 576 entries at a time. A slot is an 8-bit tag
and a 40-bit address, ten to a cache line. Its directory was never copied at first; [a later entry](delta-application.md)
changed that, the splits and the prefetching.

## Measurements

`CoreBenchmark graph` (in core's tests) applies the spanning edges of random trees: one giant, and Pareto sizes (minimum
2, shape 1.5) for the rest. Keys have 24 bytes, versions start at 2^32, and there are no bans. Bytes are allocated bytes,
with partly used pages and without pageable history. One thread, JDK 25, a 32-vCPU AMD EPYC virtual machine on which other
work kept the load average at 10 to 33. There a dependent load from 512 MB took 290 ns, and an independent one 17 to 20 ns.

| Shards | Nodes | Giant | Edge order | Pairs a version | Bytes per node |
| --- | --- | --- | --- | --- | --- |
| 1 | 25 million | 80% | each node joins its tree | 300 | 48.2 |
| 3 | 4.5 million | 80% | each node joins its tree | 300 | 50.4 |
| 3 | 4.5 million | 20% | shuffled | 300 | 70.3 |
| 3 | 4.5 million | 20% | shuffled | 6 | 72.2 |
| 16 | 8 million | 20% | shuffled | 300 | 82.1 |
| 16 | 8 million | 80% | shuffled | 300 | 86.3 |
| 200 | 24 million | 20% | shuffled | 3,000 | 106.5 |

Shuffled edges are the expensive case: even the giant starts as a great many small components, whose labels stay readable
for good. The goal of 70 bytes is met when nodes mostly join existing components, and missed otherwise. The last
row has only 120,000 nodes a shard, so the unused ends of its pages add an estimated 15 to 20 bytes per node.

Each change alone, on the third row. Variants ran at the same time.

| Change | With | Without |
| --- | --- | --- |
| Versions stored relative to their page | 70.3 bytes | 77.3 |
| Home labels in an array instead of the hash index | 70.3 bytes | 72.1 |
| Skewed routing bits, so that tables do not all split together | 70.5 bytes at 3.6 million nodes, 70.3 at 4.5 million | 72.2 and 69.8: a similar mean that swings |
| Prefetch passes, lookups in batches of 64 | 329, 371, 529 ns a key | 880, 924, 995 |
| Prefetch passes, lookups in batches of 8 | 522, 634, 644 ns a key | 795, 860, 1,101 |
| Prefetch passes, replaying a shard's deltas | 1,060, 1,225, 1,435 ns a node | 1,468, 1,536, 1,779 |

A single lookup of a uniformly random key took 824 to 1,146 ns. Listing the giant took 330 to 451 ns a member after
shuffled edges, since each step is a dependent cache miss, and 83 ns when its nodes arrived in order. Applying a version
of 6 pairs took 2.8 us a shard at the median and 113 us at p99.9. The maximum, 12 ms, was not separated from preemption
and garbage collection on the loaded machine. The largest index measured is the first row: 608 ns to apply a
node, 1,383 ns for a single lookup and 489 ns a key in batches of 8.

**The second bucket.** Three servers under a burst of only new nodes spent 48% of the loop's busy time in `applyDeltas`,
and 19% in the stitcher. A seventh of `applyDeltas` was the search for an absent key running on into a bucket that had not
been prefetched. With both buckets prefetched, and their addresses computed in a pass of their own, replaying
`graph 3 2500 4000000 20 shuffled` took 1,292, 1,317 and 1,407 ns a node against 1,411, 1,575 and 1,658. Lookups of
existing keys did not change beyond the noise.

## Wrong guesses

**Huge pages.** The first version (afad2f9) grew by 2 MiB, to get transparent huge pages, and had stalls of 7 to 9 ms at
p99.9. A C program that touches 512 MB showed why they are a risk:

| Pages | First touch of 2 MiB | Longest fault | Dependent load |
| --- | --- | --- | --- |
| 4 KiB | 1.2 ms, in 512 faults | 0.5 ms | 290 ns |
| Huge, first run | 8.6 ms | 11.7 ms | 215 ns |
| Huge, second run | 0.1 ms | 0.17 ms | 214 ns |

The likely cause of the first run's cost is memory that the hypervisor had not yet backed. A stall of 10 ms for every
30,000 nodes would decide the p99, so pages are now 1 MiB, at the price of slower cache misses. Touching huge pages
ahead of time on another thread gets both, and was [added later](latency.md#experiments-for-020).

**Prefetching deltas seemed useless** (1,663 to 2,112 ns a node with it, 1,686 to 2,250 without). The benchmark had just
resolved the same keys on the same index. Replicas that did not serve the lookup, and restarts, have cold caches, and the
replay row above measures those.
