# What stalls the event loops

**Problem.** On six servers, [376c8ec](write-path.md#six-servers) had a higher p99 than 0.3.0 (8ea73b0), most of all in `chains`. In
both releases a few windows of 2 s reach 5 to 6 ms for writes and 1.4 to 1.7 ms for reads, and most have twice that. So rare events
set the p99.

## Method

A scratch build switched settings every 2 or 3 s under the load of [performance](../docs/performance.md#method). It logged each iteration of
a polling loop that took over 1.5 ms, with the thread's wait for a core from `schedstat`, and sampled its stack. These stalls were joined with
the collector's log. Latencies are p50 / p99 in ms, one for each window. Unless stated, the host withheld under 8 s in a run.
One set of runs was void: the host withheld 100 to 790 s in each, and neither release sustained the load.

## The stalls

The six protocol loops together, in 36 s of default traffic over HTTP, with the variants of the second table mixed in:

| The loop was | Stalls | Total ms |
| --- | --- | --- |
| Waiting for a core | 12 | 42 |
| Running during one of the 51 collections | 312 | 1,081 |
| Running at another time | 308 | 682 |

So some loop is stalled for up to 5% of the time, and a request needs several loops. The HTTP threads had a tenth of that. The largest
cause in the stack samples, after sending, was trimming: 31 samples in `ShardBacklog.trim`, and 11 in `GroupLog.trimEntries`.

## Each change

| Variant | Traffic | Without: write, read | With: write, read | Kept |
| --- | --- | --- | --- | --- |
| Polling up to a mean gap of 100 µs instead of 60 | Client | 5.0 / 12.6, 1.2 / 5.8; 5.7 / 16.8, 1.4 / 8.0 | 5.7 / 12.5, 1.3 / 4.0; 5.0 / 11.2, 1.1 / 4.9 | Yes, for 2.5 cores |
| Polling for 1 ms at any rate | Client | The same | 5.2 / 10.6, 1.1 / 3.6; 4.3 / 8.4, 0.9 / 3.4 | No: a lightly loaded server would use two cores |
| Stitching on the workers from 4 KiB instead of 32 | `chains` | 26 / 82, 6.3 / 23; 62 / 215, 8.6 / 26 | 18 / 65, 4.2 / 17 (also without label snapshots) | Yes, on weak evidence |
| The same in another run | `chains` | 27 / 54, 6.8 / 21; 24 / 46, 5.6 / 17 | 30 / 53, 7.6 / 21; 18 / 35, 3.5 / 13 | |
| No summary with the label | `chains` | The same | 33 / 74, 7.6 / 23; 39 / 82, 7.8 / 23 | No |
| No early request for the source's summary | `chains` | The same | 19 / 43, 4.5 / 18; 28 / 68, 6.1 / 21 | No |
| No step timers | HTTP | 4.0 / 10.5, 0.8 / 4.5; 3.7 / 8.2, 0.6 / 3.1 | 4.0 / 10.4, 0.7 / 4.6; 4.2 / 13.1, 0.8 / 4.6 | No |
| Other threads avoid saturated cores (1f9b758) | HTTP | p99 10.6 to 13.4, 4.1 to 6.4 | p99 13.0 to 19.2, 5.4 to 10.4 | No |
| The same | Client | p99 8.5 to 11.8, 3.0 to 5.2 | p99 9.3 to 11.8, 3.6 to 5.2 | |
| A polling thread for the peer sockets, in a separate run | Client | 4.3 / 8.4, 0.9 / 3.4 at best | 3.7 / 11.7, 0.7 / 5.4, in 19.5 cores | No |
| The same | `chains` | 26 / 82, 6.3 / 23 | 22 / 64, 5.6 / 22, and then it fell behind | |

Two later windows of the first run, with the limit of 60 µs, had 3.9 / 8.1 and 0.95 / 3.9. So its host varied as much as the settings.
The choice of 100 µs rests on the earlier comparison too. The socket thread was a prototype without queue limits or TLS, and is not in the history.

**Trimming** now uses a binary search and copies the rest of the list. Its run was the void one, so its own gain is not measured.

## Against 0.3.0

Default traffic in alternating runs of 10 s, with at most 2.5 s withheld in each. Latencies are p50 / p99 / p99.9. The ranges overlap.
Runs of 90 s, HTTP and the other shapes were not repeated.

| 8ea73b0 over HTTP: write, read, cores | a6e71c7 through the client |
| --- | --- |
| 4.2 / 14.9 / 51, 0.80 / 5.6 / 33, 14.5 | 4.2 / 10.9 / 18, 0.91 / 4.5 / 8.8, 14.4 |
| 4.6 / 21.1 / 31, 0.89 / 5.7 / 13, 14.3 | 4.6 / 11.7 / 18, 1.02 / 4.9 / 8.9, 14.1 |
| 4.2 / 8.7 / 13, 0.78 / 3.2 / 7.3, 14.3 | 4.3 / 12.1 / 24, 0.93 / 4.4 / 11, 14.3 |

## Wrong guesses

- *The tail is the scheduler,* because read p99s of 4 to 5 ms match its tick. Fixed cores for all twelve loops changed nothing either.
- *Sending frames limits `chains`.* It is a fifth of the loop's time, but moving it away did not raise the capacity. The loops' long
  iterations were mostly in cache misses of the label index, while they applied deltas.
- *The edge store or the label snapshots stall the loops.* Their code is in few of the samples. Their disk writes were not measured apart.

## Next

Collections cause about 60% of the stalled time, at one every 4 s on each server. A likely cause, not verified, is that ZGC patches each
compiled method again in each phase. The run with `-XX:-ZProactive` and a soft maximum of 3,200 MiB instead of 2,048 was void.
`chains` needs deltas applied off the protocol loop.
