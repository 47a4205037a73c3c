# Latency while a replica is copied

## Problem

Removing the root's leader from five machines with 4 million nodes missed 0.27 s of traffic at a deadline of 50 ms, against
a budget of 0.03. The rebuild of an emptied server raised the write-then-check p99 from 10 to 113 ms on one machine with 8 cores,
against a budget of 1.5 times. **Both are smaller now, and both still miss.** All figures below are from one quiet machine with 32 cores.

## A removal

The misses fell into the first 200 ms of the move, and lookups and commits were slow on every server at once. A flight
recording on a busy host showed 82 to 126 deoptimizations and about 40 loaded classes on a server's event loop in that time.

| Change | Reason |
| --- | --- |
| A peer's answer with deltas is applied in 8 steps, 1.5 ms apart | The fetches ran back to back, and each answer of up to 2 MiB was applied at once. On the busy host two receivers were marked as slow, with round trips of about 200 ms. |
| A leader that leaves prefers a successor that has applied its log | A new voter may be first in the target while it still replays. This was found by reading, and shown only in the simulation. |
| A download syncs each chunk while the disk keeps up | It synced every 4 MiB. [Smaller syncs delay the log less](background-io.md#what-delays-a-sync). |
| The warm-up removes a server from its temporary cluster | 43 to 69 deoptimizations remained. That warm-up was too slow to reach a checkpoint, so it covered no transfer. |

The first three were measured only together. With `--preload 12000000` and 12 cores for all processes, 0.297 s were missed
without them (one run), and 0.133 and 0.078 s with them.

`bin/benchmark-deadlines --servers 5 --events REMOVE --preload 4000000 --baseline-seconds 7`, on 16 cores with the data in
tmpfs, alternately. Nothing was missed without the event.

| Missed seconds of traffic | Default options | `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` |
| --- | --- | --- |
| The first three changes | 0.105, 0.087, 0.057 | 0.092, 0.062, 0.042 |
| And the move in the warm-up | **0.050, 0.074, 0.035** | 0.066, 0.071, 0.051 |

The warm-up's move won each pair with default options, but the ranges overlap.

**A wrong guess.** Deoptimization seemed to be the main cause. The trap limits forbid most speculation, and they hardly helped, so
it is at most a part. The rest was not determined. The root's handover, the move of the clients and the start of all copies fall
into the same 200 ms, and seven JVMs shared the cores. Starting the copies one after another has not been tried.

## A rebuild

`PINNED_CORES=6 DURATION=15 REST_SECONDS=2 bin/benchmark-storage latency DIR 25000000 4`, three runs. Each server had its own cores,
and all shared one disk. The scrubbers run in every period, so their cost was not separated.

| Write-then-check p99 | ms | Against the first row |
| --- | --- | --- |
| Before the rebuild | 5.6, 5.9, 5.8 | |
| Right after the load, with its remaining merges | 6.9, 7.1, 6.2 | 1.23, 1.22, 1.08 |
| From the emptied server's start until it is ready | 9.1, 9.6, 8.5 | 1.62, 1.64, 1.48 |

The server received 490 MB and was ready after 9 s. The two worst seconds, at 11 to 17 ms, came about when the copies began.
The old code was not run on pinned cores, so the share of the pinning in the gain from 113 ms is unknown. It may be most of it:
without it, each server sizes its threads and its heap for the whole machine.

By calculation, a server with three shards copies 900 MB of history in about 20 s, beside 4 GB of edges in 42 s. That size was not run.
