# Edge store: the cost of storing an edge

`docs/internals/edge-store.md` and `shipping.md` describe the result.

## The problem

With shipping and reverse entries, batches cost twice the CPU time of 0.5.0, and the payments' p99 was 1.5 times as high ([local log](local-log.md#measurements)). The store and shipping
took 37 of a payment's 75 µs on three servers. A payment has 2.5 edges, half of them repeats, so it makes 5 searches and 7.5 new entries on all replicas. The target was 5 µs.

## Each change alone

These are CPU samples of all servers, in µs for each payment, from one run of each build. The load was `bin/benchmark --servers 3 --preload 20000000 --saturate --concurrency 3072
--connections 8192`, on 8 cores of a shared Xeon virtual machine. Later builds also have other changes, so compare only the stage that a change concerns.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| A table of fingerprints, with the filters' partitions walked in order | Finding repeats, with the table's insertions | 19.3 | 2.7 |
| A follower routes its outbox only for a checkpoint | Outbox, on the event loop | 1.8 | 0.7 |
| Merges copy packed keys, and cache the hash of a type | Flushes and merges | 9.1 to 13.9 | 6.3 |
| Unchanged | Sorting chunks; shipping | 1.5; 0.4 | |
| **Sum** | | **37** | **12** |

**The target is missed by a factor of 2.4.** The third row overstates its gain: the same code took 13.9, 13.5 and 9.1 µs, depending on whether a full merge fell into the 15 s. In
`EdgeStoreBenchmark` with 6 million edges, which includes all merges, their samples fell by 21%.

What remains is mostly passes. An entry is written three to five times at about 0.2 µs, on each of three replicas, and most passes are full merges, which keep the files within 12% of their size at rest. That size is unchanged: 31.0
against 30.5 B for each edge, within the variation of the last merge.

## All changes together

One build with and one without these changes ran alternately, three times each, on an idle virtual machine with 32 AMD EPYC cores. No run had a miss or a wrong answer. Both loads have 50% repeats and 12% merging edges. The sync time was not
measured. The last two loads ran at the same time, on separate cores and one disk.

| Load | Measure | Without | With |
| --- | --- | --- | --- |
| `bin/benchmark --server-cpus 8-31 --client-cpus 0-7 --preload 4000000 --rate 300000 --warmup 13 --duration 10 --connections 8192` | Write-then-check p50, ms | 4.9, 4.2, 4.5 | 4.3, 3.7, 4.2 |
| | p99 | 13.2, 11.1, 11.1 | 10.0, 8.1, 9.0 |
| | p99.9 | 19.7, 17.3, 17.8 | 16.6, 11.2, 14.3 |
| | Fresh read p99 | 6.3, 5.2, 5.3 | 5.1, 3.8, 4.5 |
| | Server CPU for each payment, µs | 137, 137, 137 | 126, 124, 125 |
| `bin/benchmark --servers 3 --server-cpus 0-7 --client-cpus 8-11 --preload 0 --saturate --batch 400 --warmup 8 --duration 10` | Thousand edges/s | 404, 429, 430 | 617, 640, 598 |
| | CPU seconds for a million edges | 18.8, 17.6, 17.7 | 11.0, 10.7, 11.4 |
| `import --bulk` of 10 million rows, 3 servers, 20 cores | Seconds | 24.6, 24.0, 23.7 | 17.3, 17.6, 18.3 |

The second column includes shipments of 16 KiB, which alone had [gained a tenth of the p99](local-log.md#measurements), and the limit on the shipments in one entry, which was not measured alone.

Single runs on the shared machine, with 8 cores for three servers:

| Case | Before | After |
| --- | --- | --- |
| Batches of 400 on heaps of 320 MiB, thousand edges/s. 0.5.0 had 321 to 395. | 237 | 280, 319 |
| The load of the first table, with the edge files evicted from the page cache ten times a second: thousand edges/s; µs | 205; 86 | 277; 54 |
| The same with a table for a fifth of the entries (`-Dstitchgraph.indexMebibytes=700`) | | 220; 72 |

**So the gain depends on the table holding the edges that repeat.** It holds 12 million entries, and a shard of 83 million edges has 166 million. Uniform repeats over such a shard would gain little. The eviction stands in for a small page
cache, on a disk whose host may cache the blocks.

## Finding repeats

| Option | Verdict |
| --- | --- |
| Fingerprints of 96 bits in a bounded cache (chosen) | No block read, and it also finds repeats of unflushed edges, which the files cannot |
| Derive reverse entries from the source's new edges | Not built. It halves the search, which now saves 1.3 µs, and needs a second round and watermark. |
| No search, and merges drop repeats | Not built again. It doubles the entries that three replicas log, sort and flush, and [failed before](edge-store-layout.md#repeats-the-first-design-failed). |
| A faster block search | At most half: 5 of its 14 µs were the read and the checksum |
| Sorting at the origin, so that replicas only merge | Not built. Sorting is 1.5 µs, and a chunk would be a merge of 60 shipments. |

The [earlier objection](edge-directions-and-removal.md#repeats) was that a client could make fingerprints collide. So they are two Polymur hashes, a universal family, with seeds that each table draws.

The table must not learn an entry when it is searched. A deposed leader's batch is never logged, and after its next election the origin's copy would be dropped as a repeat. So entries are hashed a second time when they are added, for 0.6 µs.

A full table needs no special case. The search of the files already takes only a sample while it finds few repeats, and now sees only what the table has missed.

## Reads

A search reads cold nodes, and a third of its time in the store is the system call for a block. Seeking by source alone, computing a block's offsets only up to the node, interpolating in the index and testing all filters before any block
took `NeighborhoodQuery` from 71 to 66 µs for each payment with `--profile hubs --nearest-ban`, in one run each. That is the gain of the last two; the first two showed none in `EdgeStoreBenchmark`. In a batch, a node that is read repeatedly takes 3 to 6 µs,
and a random one 10 to 12. Mapping the files would save about a quarter (estimated), but a bad sector or a stalled disk would then bypass the code that reports them.

## Label snapshots beside the log

Replacing a snapshot used to stall the log's syncs. In one run of `--profile new-nodes --preload 8000000 --rate 60000 --duration 40 --timeline` on the shared machine, three servers replaced nine snapshots of about 250 MB. Around six
of them, each second's write p99 stayed at the usual 8 to 14 ms. Around the other three it was 20 to 60 ms. In the two worst of those, reads slowed by as much although they pass no log, so the cause is probably not the sync. That run does not prove it.

## Markers for removals

| Option | Verdict |
| --- | --- |
| Each assignment carries the last removal and period into the outbox | It changes the root's backlog, shard entries and their checkpoints |
| The destination's leader adds the root's latest markers to a shipment (chosen) | No stored format changes. A marker of a later removal is safe, because it only keeps more versions. A shipment that overtakes its version update waits for it. |

## Import, export and the commands' start

- **Import.** One thread split and checked a row in 1.1 µs, spread over many rules, and none was a regular expression. The rules without state now run in parallel, and the calling thread repeats them only for a row that
  failed, so messages are unchanged by construction. `--dry-run` of 10 million rows went from 12.7 to 5.0 s on the shared machine. The upload takes 7 to 8 s instead of 14, and the labeling's 10 s are unchanged, so **the target of 10 s is missed**.
- **Export.** Parsing on a second thread of the command gained nothing by itself (13.4 and 13.8 s for 10 million edges), because the server scanned, serialized and wrote in turns. It now fetches one chunk ahead. With both it took 9.0 s. Each is one run on the shared machine.
- **Start.** Building only the named command's parser took `component` from 1.03 to 0.89 s of CPU time on the loaded machine. From 1.27 s, a dynamic class archive gave 0.93 and `-XX:AOTCache` 0.79. Neither was adopted:
  each needs a writable file for each JDK, and a first run that takes 1 or 9 s longer.
