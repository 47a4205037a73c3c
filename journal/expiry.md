# Expiry

**Problem.** The edge store had a rule for expiry and markers for periods, but the root started no period. Connecting them showed two wrong answers that the store's own model could not, because it has neither rounds nor loads without markers.

## A merge hid a renewal from the catch-up

A merge rounds a write that only renews an edge down to the start of its period. The planner's rounds look for the writes after their last version. An edge that was renewed during the plan and then merged
was older than that, so the round missed it: the rule kept the edge, and the labels split it.

| Option | Outcome |
| --- | --- |
| Start a period with each expiry | A later round still misses a write that is rounded to that start. Not built. |
| Round only below the last removal | Without removals, an edge keeps a version for every period. Not built. |
| Round only in periods that have ended, and end none during an expiry | Correct, but 35.1 B an edge instead of under 33 when all edges were repeated in the current period, also on clusters that never expire anything. |
| **The same, only for a period in which an expiry has run** | One more marker. Other clusters pay nothing. |

Dropping a write for a later one needs the same care, or a round counts the edge twice.

## A load's version was dropped

A merge dropped a load's version if an earlier write was in the same period. A store learns of periods from shipments, and a load is none. After an idle time it took the load for part of the old period, and
the next expiry removed edges that had just been loaded. Now only a later write makes a load's version redundant.

## Measurements

Both defects fail `ExpiryTest` when their fixes are taken out: 170 edges counted as removed instead of 100, and 60 instead of 30.

An expiry of half of the graph under 100,000 edges/s, with the command in `docs/internals/removal.md`:

| Run | Until `done` | Write p50 / p99 before | In the 10 s with the expiry | Longest gap in writes | Disk before, peak |
| --- | --- | --- | --- | --- | --- |
| 1 | 8.1 s | 3.3 / 7.1 ms | 4.1 / 60.6 ms | 71 ms | 2,322, 2,621 MiB |
| 2 | 8.0 s | 2.9 / 6.4 ms | 3.7 / 49.4 ms | 77 ms | 2,276, 2,561 MiB |
| 3 | 7.1 s | 2.5 / 5.0 ms | 3.5 / 44.4 ms | 75 ms | 2,281, 2,578 MiB |

The disk meets its target of 1.3 times. **The p99 misses its target of 1.5 times, at 8 to 9.** The gap is probably the switch's pause, and covers nearly 1% of that step by itself. The p99 of reads, which no pause holds, rose too,
from 2 to 3 ms to 11 to 15, so the planner or the switch also competes with the requests. That was not profiled. Three servers on 8 cores of a busy machine, under 20,000 edges/s, had a gap of 204 ms and a peak of 1.35 times in one run.

In a later run of that small setup, the coordinator logged 12.0 s for the plan, 4.7 s for the catch-up and 140 ms for the switch. No safepoint of a server exceeded 11 ms, so stop-the-world pauses are not the cause.
The machine was too busy for more: the p99 was 82 ms before the expiry and 26 ms after it.

## Other choices

- **A period starts with a version of its own,** in an entry of its own. It can then never be a load's version, and an idle cluster's last period still ends. A recovery assumes one version for each entry, so a change of the blocks now gets its own entry too.
- **Six days, not seven.** The API promises a rounding of at most a week, and a start can wait for an expiry.
- **The settings are in the root's state.** In each server's file they would take effect with whichever server leads, so one outdated file could delete data.
- **The oracle cannot require every old edge to go.** A copy that the cluster has sent again may renew it seconds after the acknowledgement. Any removal ends such copies, so the oracle requires it of edges whose writes precede an earlier removal.
