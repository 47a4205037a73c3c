# Expiry and retention at the real size

**Problem.** Neither had run with 250 million edges on a server. On one machine, the p99 of a write was 9 and 5.6 times as high beside them. `bin/scale-expiry` now runs and checks both on a loaded cluster.

## Before the changes

Nine machines of 4 vCPUs had the real data for each server, which is 7.3 GB of edges. These are single runs of commit 90625a18.

| Operation | Time | Write p99, against 41 ms alone |
| --- | --- | --- |
| Expiry | 365 s, of which 3 s for the catch-up. By the processor's samples, about 200 s were the labeling, 35 s the scan for matching edges, and 100 s the lookup and the sums of all keys. | 53 to 83 ms |
| Retention | 60 s for the bases and 50 s for the indexes. The rewrite of the edges had not ended after four more minutes. At its pace of 7.5 MB/s it would take 16. | 55 ms |

So with a disk and four cores for each server, both were within twice the usual p99.

## Changes

None was measured alone.

| Change | Reason |
| --- | --- |
| A purge writes 24 MiB/s on a thread of low priority | Its pace followed the additions, which are few for each server of a large cluster, and far too many on one machine. |
| It cancels an ordinary full merge | One is due after each load, and would have held the server's permit for five minutes. |
| A purge that is behind takes up to 8 steps in a task, and the rebuild of a large index 1 MiB | On 120 machines with a twelfth of the data, a retention took 102 s, of which 90 were one slow machine's rebuilds. Each step there waits tens of milliseconds for its threads. |
| A rebuild passes the waiting snapshots, with pauses of 3 s instead of 30 | The same run |
| A round looks up an edge's older versions only if its source has a matching edge, and skips whole files by their versions | It read a block of each run for every new edge unless the replica had its filters, as only a leader does. |
| Beside checks, a stage's chunks take a fifth of the event loop | Each of a server's replicas applied one chunk in every iteration. |
| Beside checks, the servers of a group purge their files in turn | All replicas took checkpoints and replaced their log segments at once. |
| A retention reports no remaining time, and its phase has the rewrite's percentage | The estimate grew by 2 s each second. |

## One machine

Six servers under 100,000 edges/s, with `--faults none,expire,retain,none`. The host withheld 330 to 1,600 processor seconds in each run of two minutes, so only three of six runs served the load, and their p99 alone was 15 to 19 ms instead of 6.
They show when the stalls happen, and precede all changes but the first two and the fifth.

| Seconds with | Write p99, ms |
| --- | --- |
| The start of the workers | 79 to 144 |
| Most of the plan | 19 to 67 |
| The staging and the pause | 73 to 188 |
| The bases | 22 to 44 |
| The rebuilds and the rewrite | 33 to 354 |
| The purge of files | Up to 145, 504 and 1,794, while reads stayed below 25 |

The changes for the last three kinds of stall have not been measured on a quiet machine, so **the target of twice the p99 is not shown there.** The pause alone, at 70 ms, is most of a percent of such a step.

## Beside a load, audits and changes of leader

`bin/benchmark-operations 3` ran on four cores of a busy machine, which the servers, the load of 2,000 edges/s and the audits shared. The write p99 was 290 to 310 ms. Every operation ended, the expiry and the retention
in their first attempt, and no answer was wrong or missed. Each cell has the quiet time and the other one.

| Edges | Small removal, median of five | Expiry | Retention |
| --- | --- | --- | --- |
| 1.7 million | 126 and 2,096 ms | 4 and 15 s | 9 and 15 s |
| 3.4 million | 340 and 1,513 ms | 9 and 20 s | 13 and 37 s |

The expiry first waits for the running audit. The removal misses the bound of three times, probably because each of its steps waited for a processor. The script has not run on a quiet machine at the full rate.

## Not built

| Idea | Why not |
| --- | --- |
| Skip the components without a matching edge in the plan | It saves up to a third of a small expiry. A routine one takes a tenth of the edges, and touches most nodes' components. |
| Start the purge beside the bases | It would precede the log entry that tells a restarted replica its oldest version. |
| Keep the labeling across a restart | See below. |

**The labeling still starts again** if a server with a worker restarts. A stall does not end it, up to a quarter of its age.

- The survivors could keep their parts of the forest. But the lost part has links of unknown edges, so the second pass must be repeated in full. That saves only about a third.
- A checkpoint after each phase takes about 0.6 GB on each server, and must reach a second replica, because a later attempt avoids the failed server. The longest phase is still a minute.
- `BulkLoadTest.finishesWhileServersRestartInTurn` restarts a server every 15 barriers or so. It needs a durable state at nearly every barrier, for the coordinator too, which is a log of each worker's messages.

By calculation, 200 servers that each fail once a month interrupt 3% of the jobs of seven minutes. A rolling restart delays a job until it is over.
