# Loads that take minutes

With all changes of this entry, the real graph [loads in 15 minutes](where-the-time-goes.md#the-real-graph-again).

**Problem.** On 200 machines of 4 vCPUs, the labeling of 15 billion edges was abandoned. In 0.4.0, which had no reverse entries, it took 156 s.

1. After 140 s one machine's network stalled for 12 to 18 s, and the timeout of 3 s ended the attempt.
2. The second attempt reached 24% in 250 s. The median machine used 1.3 cores for flushes and merges, 0.64 for workers and sorts, 0.32 for the protocol and 0.9 for the network.
   Of 60 stack samples of the flush and merge threads, 18 were decoding a merge's input. That attempt appended the first one's reverse entries again.

## One slow shard stopped every worker

I first suspected the processor, because the machines were busy at the end. But the upload moves the same bytes through the same logs and stores in about 720 core-seconds for each server, so the reverse entries should fit in 300 s.
The code had a bound that grows with the number of shards. A worker's buffer was capped at 4 MiB and divided among the destinations, and the worker stopped reading when any one destination's share was in use.

| For 83 million edges, or 5 GB of entries, on each shard | 9 shards | 181 shards | 181 shards, with the change |
| --- | --- | --- | --- |
| Size of a call | 128 KiB | 23 KB | 70 KB |
| Calls in flight to a destination | 3 | 1 | 1 |
| Entries that can wait for one slow destination | 0.4 MB | 23 KB | Up to 128 MiB |
| Time that a window takes | That of the slowest of 9 | That of the slowest of 181 | The mean |

All buffers fill at the same rate, so the load ran in 1,190 rounds. The observed progress means 0.54 s for a round, which is plausible for the slowest of 181 commits and root rounds on those machines.
A call was also repeated with its whole payload after 285 ms, which sent the most bytes to the slowest leader. This is arithmetic: the old code was not run again beside the new.

The change (7f0692a7e) has three parts, which were not measured separately:

1. Full batches wait in one budget for all destinations, a 32nd of the heap. A stalled shard fills it at only 1/181 of the worker's rate.
2. Calls are sized so that all workers' windows take three quarters of a leader's queue. Larger ones would be refused, and each refusal is repeated after 10 ms with its payload. An overdue call is probed.
3. Without checks, a full stage entry may follow the one in flight.

One run on 120 machines with 104 shards loaded a billion edges, or 9.6 million for each shard, in 114 s:

| Phase | Time | Observation |
| --- | --- | --- |
| Upload and bans | 57 s | The median server had 2.4 idle cores during the upload. |
| Reverse entries | 25 to 33 s for a worker | The median is 22 MB/s, against about 8 in the abandoned run, which had larger stores and noisier machines. After 20 s, the workers that were inspected had 14 to 64 MB pending. |
| Labeling, including those | 43 s | The first merge of pairs took 12 s beside the reverse entries, with no progress shown. |
| Finding nodes, staging labels | 2 s, 8 s | |

The planner skips servers that are avoided as slow, so 19 of 83 servers had two workers, and one had three. That state changes within seconds, while a job takes minutes. The planner is unchanged.

## The loader had the same bound

A writer blocked once any shard had four batches in flight. In that run a batch took 33 ms at p50 and 3.3 s at p99, and one loader's rate over 5 s varied from 0.65 to 2.7 million edges/s.
Such batches now wait within the loader's limit for all shards (737e6eb0c). With a limit of 512, one stalled shard of 181 stops a loader after about a minute instead of 0.6 s. That is computed, and the change was not measured alone.

Not built: a larger window for the labeling's blocks, which is 512 KiB for all receivers, and compressed reverse entries. The second would halve the traffic, but a follower's heap is bounded by the bytes of its log, and long keys could expand twentyfold.

## Timeouts that grow with the job's age

Five timeouts could end an attempt during a stall: the coordinator's for a server (3 s), a worker's for a link (5 s), for its coordinator (6 s) and for its replica (10 s), and the root's for the coordinator (5 s).
These, and the one for a stalled disk, now grow by a quarter of the age at which the wait began, up to 60 s more. At 140 s a job outlasts 38 s. The divisor was not tuned: an eighth would barely have covered the observed stall.
A larger constant was rejected, because it delays the retry of every small removal.

- **The cost:** a server that dies and does not return delays the next attempt by up to 60 s more. A restart still ends the job at once.
- The workers of a restarted coordinator would have held their memory for a minute beside the next attempt. After 6 s of silence they now send their status each second, and a server without the job answers with a stop.
  If only the direction from a live coordinator is broken, those statuses keep it waiting until the workers time out, so the delay can double.
- Probes of an overdue block slow down to one a second after 5 s, since each may be answered with the whole reply.
- The pause of the writes is unchanged, because the root ends it by itself.

In the simulation, a load of 80 s keeps its first attempt while any one of five servers is cut off for 18 s.

## A later attempt skips acknowledged reverse entries

The sealed edges have one order, so a shard's progress is one number: the edges before the first one that is unsent or unacknowledged. The worker's server keeps it in memory, for one operation and one recovery of the root.
Workers return to the same servers, except those of the failed one, which start from nothing. A position in the shard's log would cover those too, but needs a new record and checkpoint field, and would save one worker's entries in 181.
A resumed worker still decodes the edges that it skips, unless it had finished.

With five simulated servers and a crash after about 2,000 entries, 416 to 665 of them were sent again, against all without the change. The same number spares the second job of a load that excludes blocked nodes.

## Fewer merges in a stage: rejected

`EdgeStoreBenchmark DIRECTORY HEX STAGE 1 83000000 0 600000 1000` stages both entries of a real shard's edges. The variants changed only the stage's `fanIn` in `MergePolicy`, and `maxTierRunCount` to twice that.
Each is one run, all three at once on a host with a load average of 70.

| Fan-in | CPU until the commit, ns/edge | Written, B/edge | Peak disk, times the size at rest |
| --- | --- | --- | --- |
| 16 (kept) | 1,651 | 78 | 1.64 |
| 32 | 1,545 | 67 | 1.93 |
| No merges | 1,062 | 45 | 2.63 |

I expected merges to be most of the cost. They are 36%, and omitting them only defers them to after the commit, where reads visit hundreds of runs. Each small run stores most of its sources again, which raises the peak.

## Not built: sorted delivery

Each of three replicas logs a reverse entry as about 60 bytes of text, sorts it, packs it, and merges it once or twice. The final size is about 12 B. So only a design that packs each entry once, in final order, is much cheaper:

1. Each origin partitions its reverse entries by destination and by a range of the target's hash, in packed scratch files. That is about 1.5 GB for a real shard.
2. For one range after another, the destination's worker collects all origins' entries, sorts them in memory, and writes one run file. The ranges are disjoint, so the files form one run, which needs no merge and stores each source once.
3. It appends the packed files to its log, and the replicas only verify and link them. The last finished range is the position for a later attempt.

By those sizes the logs and the network would carry about a fifth of the bytes, and the replicas' sorts and packing would be a third. These are estimates. It needs a new log record, a run that grows by files, and scratch space in the capacity check.
