# The CPU time of a payment

## Problem

At saturation a payment cost 42 to 55 µs of server time in 0.5.0, against an estimated floor of 5, and 16 to 24 µs in the
client. After the [local log](local-log.md), the capacity had fallen further. This entry covers the path from the client through the stream,
the gateway and the lookups. The edge store and the event loops have their own entries.

Figures are µs for each payment, with its third of a read. Unless a section says otherwise, they are CPU samples of async-profiler over 6 s
of single runs, on a shared 2.1 GHz Xeon virtual machine:

```sh
bin/benchmark --servers 3 --server-cpus 20-27 --client-cpus 28-31 --preload 4000000 --saturate --concurrency 3072 \
    --connections 8192 --warmup 12 --duration 12
```

That machine's speed varied by a quarter between runs, so they show where time goes, and only large differences count. No change
was timed alone on a quiet machine.

## The regression

| Threads | 0.5.0 | With the local log |
| --- | --- | --- |
| Edge store | 8.2 | 26.0 |
| Protocol loop, of which the outbox | 14.8, 0 | 21.4, 1.7 |
| HTTP | 6.7 | 9.1 |
| All | 35.5 | 65.5 |

Unchanged code was a third slower in the second run, which explains the loops. The regression was the edge store's, which now searched
twice as many entries for repeats. All three suspects were wrong: the admission of checks took 0.3 µs, three servers make no remote lookups, and
a version is written once for each batch.

## Changes

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| The facts of a write are arrays, its edges stay in the log's encoding, and the log's shard is chosen once for each batch | Handling the lookups' results | 1.85 | 1.26 |
| The parser writes that encoding, and validates eight bytes at a time | Parsing and starting a write | 2.1 | 1.75 |
| Responses are written in one pass (`ProtobufWriter`) | Encoding | 0.36 | 0.14 to 0.23 |
| Summaries are prefetched | Reading summaries | 0.54 | 0.45 |
| Histograms have counts for each thread, and a batch shares one clock reading | Step timers | 0.93 | 0.42 |
| The writes of an acknowledged batch are prefetched | Acknowledgement and response | 2.8 to 3.0 | 2.0 to 2.5 |
| Local lookups are not hedged | Duplicate lookups | 0.45; `chains` 1.6 | Below 0.2 |
| The client starts calls in paced rounds, with timers in an array | Its I/O threads | 13.8 | 7.8 |
| | The servers' reads and polls | 3.5 | 1.7 |
| The client encodes in one pass | Its caller's thread | 3.9 | 2.1 |

Three changes remove a cliff and no average, and have no figure for the default load:

- **Admission by pairs.** A write counts every edge until its lookups return, and then only its pairs and an eighth of the other edges. So the
  pairs in flight never exceed the limit. An estimate from the recent share of pairs would admit more, but eight times too much at
  the start of a burst of merges. The limit binds only in large clusters, where this was not measured.
- **Blocks.** With one block in the cluster, each key of each write cost a SHA-256 hash. A blocked node never exists, so only absent keys are tested.
- **Digests** reach 256 KiB of deltas in clusters of up to 8 servers. At 64 KiB, `chains` had none at saturation, and each check read its key
  again. The CPU time hardly changed, since every gateway then indexes those digests, but a check saves a round.

### Long keys

With keys of 256 bytes, the writes added more to an outbox in a round trip than one shipment of 1 MiB removed. So the outbox grew,
and each checkpoint copied it six times, which was 47 of the 111 KB that a payment allocated. A shipment now has up to twice what
has arrived since the last one, at most 4 MiB, and checkpoints are written in parts. A limit that follows the backlog would also work,
but would send the backlog of an outage in entries that delay payments four times as long.

| Servers | Edges/s | Write p99 | µs |
| --- | --- | --- | --- |
| Before | 76,000 | 607 ms | 233 |
| After | 111,000 | 116 ms | 154 |
| 0.5.0, which has no reverse entries and logs no repeats | 170,000 | 87 ms | 104 |

## Against 0.5.0

The client alone, in `StreamBenchmark` against one stub server on a 32-core AMD EPYC virtual machine, in turn with 0.5.0. Each figure
is the last round of a run.

| Client | Calls/s | µs of CPU for each call |
| --- | --- | --- |
| 0.5.0 | 164,000; 173,000; 170,000 | 9.0; 8.7; 9.4 |
| Now | 66,000; 373,000; 358,000 | 22.9; 2.8; 3.0 |

The host withheld much CPU time in that benchmark, and the first run of the new client was probably not yet compiled. The same benchmark ran two clusters side by side,
each with 8 cores for 3 servers and 8 for its generator, and with 20 million preloaded edges (`chains` 12 million, `long-keys` 5).
0.5.0 reached less than a third of its usual 390,000 edges/s, so these single runs establish no ratio.

| Profile | 0.5.0: edges/s, µs | Now |
| --- | --- | --- |
| `default` | 121,000, 116 | Did not end in 125 s |
| `checkout` | 142,000, 69 | 476,000, 30 |
| `hot-key` | 106,000, 120 | 227,000, 62 |
| `default` over HTTP | 81,000, 217 | 144,000, 118 |
| `chains` | 195,000, 62 | 36,000, 416 |
| `long-keys` | 101,000, 146 | Did not end in 125 s |

The result for `chains` did not recur on the shared machine, and is unexplained.

These single runs on the shared machine, in turn, have the same preloads except for `long-keys` (2 million), and two threads each for the load and the
client. Both versions of the servers had the new client, and include every change to the store and the loops up to then.

| Profile | 0.5.0: edges/s, µs | Now | Ratio |
| --- | --- | --- | --- |
| `default` | 317,000, 50 | 342,000, 50 | 1.08 |
| `checkout` | 389,000, 35 | 472,000, 28 | 1.21 |
| `hot-key` | 286,000, 49 | 397,000, 41 | 1.39 |
| `default` over HTTP | 185,000, 87 | 173,000, 93 | 0.93 |
| `chains` | 183,000, 69 | 180,000, 95 | 0.99 |
| `long-keys` | 170,000, 104 | 111,000, 154 | 0.65 |

So the regression is gone except for long keys, and **the target of twice 0.5.0 is missed.** The servers used 5 to 7 of their 8 cores, and no thread was
over 61% busy where that was sampled, so 3,072 calls in flight leave the loop partly bound by latency. In `chains`, merging edge files takes 30 µs and applying deltas 9.
Over HTTP, a request's own system calls take 13 of the HTTP threads' 29 µs. A payment allocates 9 KB instead of 12, of which 4 on those threads.

## What failed

- **The guess that objects are the cost.** Flat columns were expected to halve the gateway. They gained about a sixth. The profile has no
  peak: a payment passes many small functions in batches of 5 to 20, and leaves the cache during each of its two waits. Prefetching gained as much as removing objects did.
- **No early summaries from local replicas.** It saved about 0.5 µs, and was free while a second round stayed in one loop iteration. With a
  gateway on each HTTP thread, that round crosses threads twice, so now only a saturated gateway omits them. Its first test for saturation was the size of
  the batches, which stays small when a server has several gateways. The count of requests in flight replaced it.
- **A second stream from 12,000 calls a second.** It halves the batches on both sides, while one thread could serve five times that rate.
- **Pacing the servers' loops** like the client's, at 0.5 ms for HTTP threads and 0.3 ms for the protocol loop. The HTTP threads took 12.8 and
  13.7 µs, against 12.6: parking cost what polling had, and the batches were already about that far apart. It was three lines, and is not committed.
- **A digest as a table of 24-byte slots.** Indexing missed the cache for every record in a burst of merges. Slots now have 4 bytes, and point into the digest.
- **Default inlining with compact object headers** gave 335,000 edges/s against 343,000. C2 code is 94% of the Java time on these threads.
- The client's selector has timeouts of 1 ms, so a timer cannot pace it. The I/O thread parks instead, which also batches its reads.

## The distance to the roofline

At 343,000 edges/s on the shared machine, with two HTTP threads in each server. The rows are rounded sums of samples, and the floors are estimates.

| Stage | Now | Floor | What remains |
| --- | --- | --- | --- |
| Stream: parse, admit, encode | 3.2 | 0.7 | Objects and indirect calls for each call |
| Gateway | 4.8 | 0.5 | A state machine for each request, which is cold twice |
| Lookups on the replica | 3.0 | 0.3 | Batches of about 10 keys for each shard overlap few misses |
| Sockets, polls and wakeups of both loops | 7.5 | 0.8 | Batches of 5 to 20 instead of 500 |
| Logs, replication, root, labels, outbox | 8 | 0.7 | The same, and four copies of each entry |
| Edge store | 8.8 | 2 | |
| Compiler and collector | 3.3 | 0 | The compiler is still busy after 24 s |

Requests still enter the gateway one at a time. A call of the service for a whole frame of the stream, with one set of columns for its
payments, is not built. It could save an estimated 5 of the first two rows' 8 µs, and needs admission, timeouts and failures by index. The next
largest gain is one lookup call for all local shards.
