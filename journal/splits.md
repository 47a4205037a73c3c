# Splits in the label index, and the local planner

A removal must split components at one version, in an index that is a union-find with history. Older versions, cursors and
snapshots must stay valid, lookups must not get slower, and undoing one bad link must not take the minutes of a full labeling.

## The index

| Option | Verdict |
| --- | --- |
| Rewrite the links of the detached nodes | Breaks every older version. Not built. |
| Keep the hash index at the oldest record, with a side index to its successor | The first design. Each lookup of a split node takes a second probe for ever, and a chunk must wait until its replica has created the node. Not built. |
| **The hash index has the newest record, which points to its predecessor** | Chosen. A lookup already tested whether its record exists at the version, so only the failing branch is new. A late creation is inserted below the staged record, so chunks and deltas commute. |

`LabelIndexBenchmark` with 8 million generated edges and 600 edges in a version, alternately, on 12 otherwise idle cores of a busy
32-core machine, in ns for each edge:

| | Node lookups | Deltas | Bytes for each node |
| --- | --- | --- | --- |
| Before | 418, 448, 456 | 78, 86, 83 | 63.7 |
| With successors | 421, 460, 437 | 76, 82, 79 | 63.7 |

The flag that marked a void record of a load now means that another record may hold the key. So one test serves both, and a dropped stage need not clear it.

**Bans.** The first design had a staged record for each moved ban, which every catch-up round would have had to correct. The index
knows which nodes were ever banned, so it moves them itself at the activation, and the planners only count them.

**Heavy labels.** Gateways report a heavy label without its summary, and the root stops if it lacks one. Giving a shrunken component a new label
would change an id without a split. Expiring such reports would need a search of every report. The root now keeps the label heavy. That
needed one change in loads, whose switch named only large components, and would have dropped the label.

**Ban decisions.** The first fix sent the looked-up state with each ban, so that the shard's leader could see that a removal had ended a ban. That
let a delayed ban bring a removed node back. The leader now reads the removal from its labels, as an unban.

**Small removals.** Each activation of hidden pages ends the arena's current page and restarts the doubling of page sizes. With about ten pages for each
removal, the arena's 131,072 pages would last for some 13,000 removals (calculated). Small stages therefore become ordinary records.

Their chunks first went through the shards' logs, like a load's. 800 removals on three servers then left 13,569 files, which every checkpoint
links again, and each removal forced checkpoints. They now travel in the switch.

## The local planner

The catch-up of the full planner reads every edge that was written since its last round. The local one does not need that: what is connected stays
connected, so it reads only the closed parts again. In `SplitSearchTest`, detaching a random ring of 1,000 nodes from 200,000 takes under
2,000 node reads in under 30 rounds, and each later version takes 1,000 reads in one round. A path is the worst shape, with one round for each node. Cutting one of 1,000 nodes took 1.2 s on
cold servers.

Parts grow by their number of known nodes. With an equal number of reads in each round instead, the giant's side would exhaust the budget while a path is followed.

**Under load.** Six servers shared 9 cores of a busy 32-core machine, with a shared disk, at 100,000 edges/s, a third of the target. Each row is one run of this command, with a
removal in each step, so the figures are indications. The ring has 1,000 nodes, and the giant about 100,000.

```sh
bin/benchmark --server-cpus 20-28 --client-cpus 29-31 --preload 4000000 --warmup 15 --duration 3 --rate 100000,100000,100000,100000 \
    --faults none,remove-edge,remove-node,detach-ring --compact
```

| Chunks | First removal | Later ones, until `done` | Longest gap in the writes of each later one | Slowest write |
| --- | --- | --- | --- | --- |
| In the shards' logs | 810 ms | 275 to 478 ms, 8 removals | 70 to 123 ms | 119 to 399 ms |
| In the switch, and other changes to the write path | 546 ms | 161 to 417 ms, 11 removals | 47 to 92 ms | 71 to 295 ms |

No request failed. Most of the gap is the shipping of the paused version's edges. The writes that it holds back then expire together, and compete with new ones.

**Not built: a split without a pause.** Each shard's log could fence the keys of the closed parts, and the switch could carry differences instead of totals. Other
writes would then go on. It needs a fence that survives changes of leader, and a rule for a remainder that is absorbed meanwhile.

## What the simulation found

- An unblock that was sent before a block, and committed after it, reported a later version and changed nothing. It had listed only the keys that were blocked when it began.
- The oracle let an unblock hide a block in the next version, and took a late copy of an earlier ban for a ban after the removal's request.
