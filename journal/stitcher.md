# The stitcher

One thread on each root replica decides every merge. It must be deterministic, keep only seconds of state, never pause,
and be checkpointed while it runs. The target is 3 million pairs/s when every key is new. This page has the first
design, and [merge-throughput.md](merge-throughput.md) the later work on its speed.

## Why pairs, and not edges

These figures come from a single-process model of the protocol that preceded the code: 2 million nodes, 15 million
edges, a giant component of 20%, power-law sizes, labels up to 4 versions stale, 200 shards, 300 edges a version. Its
reads of every node at eight past versions matched a sequential union-find. A smaller run with stalled shards also
matched, and failed once the expiry rule was removed.

| Question | Result in the model |
| --- | --- |
| Pairs that reach the root | 12.0% of edges; true merges are 11.96% |
| Saved by contracting pairs in shards and relays | Under 0.1% of pairs; 1% with 100,000 edges a version. Bursts of related new nodes were not modeled. |
| Contraction across shards in relays, with one replica in 600 behind the window | 7.8% of edges expired, against 0.2% when each report is judged alone |
| Merges that join two existing components | At most 16% |
| Delta records per merge | 200 when broadcast; 29 to 44 with the summary on every shard with members; 5.4 to 7.0 with the summary at home and heavy ones broadcast |
| One thread, all-new 24-byte keys, no prefetch (a separate microbenchmark) | 1.6 to 2.9 million pairs/s |

Three designs were rejected without being built:

- Epochs with a barrier across all shards. With 200 machines that each pause 0.1% of the time, 18% of epochs wait, and
  one dead shard stops all.
- A merge tree over raw edges. Under hash partitioning its top level holds most of the graph.
- One machine with the whole union-find. Keys and history of 2 billion nodes take about 200 GB.

## The window

The window has two generations of append-only entries. A checkpoint captures their page lists and end offsets, and a
worker reads the entries later. The pages of a dropped generation are reused once no checkpoint needs them.

| Index over the entries | Outcome |
| --- | --- |
| An open-addressing table for each generation | Not built. A lookup probes two tables, rotation clears one, and a large version can overfill it. |
| The label index's extendible hash table | Not built. It reads every key again about 1.4 times while growing, in each generation. |
| One fixed table of chains, with a generation number in each reference | Chosen. Rotation increments a number, and overfilling only lengthens chains. |

The first version ("Add the stitcher and the versioned label index", afad2f9) walked each chain to learn that a key was
new. References now carry a 16-bit Bloom filter of the rest of the chain. That leaves 13 bits for the generation number,
so each rotation also sweeps 1/1024 of the table for dead references.

The table does not grow lazily. It took 16 to 32 bytes (now twice that) for each of `windowEntryCount` and is touched at construction:
random writes make all of it resident soon anyway, and a huge page fault can take 10 ms (see
[label-index.md](label-index.md)).

## Measurements

`CoreBenchmark` (in core's tests) with `windowEntryCount` 2^21, 24-byte keys and no replication, on JDK 25 and a 32-vCPU
AMD EPYC virtual machine. Other work kept the load average at 10 to 30, and equal runs differ by about 15%. The rates
include the JIT warm-up. Variants ran at the same time, three times each, and every pair was a merge of two new keys.

| `new-pairs` | Million pairs/s | Median version |
| --- | --- | --- |
| 16 shards, 300 pairs a version | 2.21, 2.37, 2.60 | 102 to 109 us |
| The same without the prefetch passes | 1.05, 1.14, 1.14 | 233 to 258 us |
| The same without the Bloom filter | 1.57, 1.60, 1.68 | 161 to 174 us |
| 1,000 shards, 10 pairs a version | 1.51, 1.54, 1.87 | 5 us |
| 200 shards, 20,000 pairs a version | 1.56, 1.71, 2.08 | 9.4 to 11 ms |

A pair of new keys is 50 bytes in and 65 bytes of deltas out. The window took 119 to 143 MB. A checkpoint capture took
0.12 to 1.1 ms in code that was not yet compiled.

The spanning edges of a whole graph in random order (`graph 3 300 4500000 20 shuffled`) ran at 0.91, 1.19 and 1.26 million
pairs/s, with 36 bytes in and 43 out. Those pairs find entries in the window and follow links, and only the first step is
prefetched.

**The target of 3 million pairs/s was missed on this machine.** The remaining cost is instructions, not memory: a window
that fits in the cache (`windowEntryCount` 2^11) gave 2.66 against 2.42, and the profile is flat, with no method above
10%. Gulliver's normal load is about 36,000 pairs/s.

## Checkpoints in a burst

The root takes a checkpoint for every 640,000 pairs of new keys, so in a burst nearly every generation was captured, and
its successor paid a page fault for each 4 KiB. A checkpoint now releases the pages once it has read them. With
`new-pairs 200 2500 12000000`, `windowEntryCount` 2^20 and those checkpoints, the stitcher went from 1.30, 1.41 and 1.45
million pairs/s to 1.70, 1.73 and 1.78. The window may keep the pages of two dropped generations for this.

## What did not help

| Change | Million pairs/s, against the unchanged code at the same time |
| --- | --- |
| Copying keys to the window word by word instead of with `MemorySegment.copy` | 2.23 against 2.42 |
| Branch-free varints with `Long.expand` | 2.26 against 2.47 |
| Moving growth out of `ByteWriter.reserve`, which the compiler had refused to inline | 2.58, 2.49, 2.15 against 2.47, 2.53, 2.67 |
| Referring to new keys in the input instead of copying them, with an int instead of a short entry header | 2.47, 2.53, 2.67 against 2.66, 2.33, 2.36. Within the noise, and kept. |

A wrong guess: that the hypervisor disabled speculative store bypass, which would explain a flat, slow profile. A C loop
whose store address depends on a cache miss ran as fast as one whose store data does (13 ns), so it does not.

A trap: fastutil's hash maps shrink as keys are removed, so emptying the per-version label map key by key rehashed it
several times in every version. It is now cleared and trimmed to the last version's size.

## The largest components

An exact top 10 needs every component, because a merge of two ranked ones promotes one that the root has forgotten. Heavy
components are all kept, so they are exact. For light ones the stitcher ranks 128 and reports 10.
