# Why 10,000 seeds missed the bugs of 0.6.0

**Problem.** 0.6.0 passed 10,000 seeds, and an hour of independent testing on real processes then found 56 bugs. Most fall into six gaps of our own tests.
A new case counts only if it fails on the unfixed code.

| Gap | Change | On the unfixed code |
| --- | --- | --- |
| Operations had to end only on a quiet cluster | `BusyPhase`: traffic, audits and moving leaderships continue until they have | 3 of 400 seeds, with a retention that never ends |
| No graph reached the size of a slice, a page or a planner | `Knobs`: each seed lowers a random part of 28 constants | 2 of 400 seeds, with an empty list of members |
| Clocks jumped by an hour at most, and the oracle believed the servers | [`ClockSimulation`](served-time.md), with the true time | 15 of 40 |
| No relay lost all of its members under writes | `RelayFaults` | 3 of 201 seeds with relays |
| A simulated handle followed a rename, and a real one reopened its path | A handle whose name is gone throws | Every test with a retention |
| Descriptors and heaps are outside the simulation | `check-history run --constrained` | 0.6.0 loses versions of its histories, and does not become ready. With 512 descriptors, or with the first retention after the faults, it passed. |

The 400 seeds ran on the fixed tree with three fixes taken out again.

## What did not work

- **Knobs alone found nothing** in 200 seeds, because no client listed members by a component's id after a removal. A lower constant helps only with a call that reaches it, and an
  oracle that looks. The seeds now end with such listings.
- **The third fix that was taken out, that of large writes beside a removal, fails none of the 400.** The removal must switch between two slices of one write, and name its edges. Only the scripts of `LargeWriteTest` show it.
- **Values drawn evenly up to the default** almost never take effect on graphs of a few thousand nodes. They are drawn log-uniformly up to 16 times the minimum.

## Open

- The seeds' servers are all containers, so none takes the stop that writes no record because its marker survives. `CleanStopTest` scripts it.
- A file that a test deletes from outside stays usable through its handle, although a real handle fails once it has been evicted.
- The formats of cluster version 7 have no golden bytes yet.
