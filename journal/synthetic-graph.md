# A graph whose answers have a closed form

## Problem

The benchmark must check every answer for 500 million nodes, from several machines, while thousands of writes are in
flight and some fail with an unknown outcome. The measurements of other databases that preceded this project compared
answers with a union-find over the whole graph. That took 54 bytes a node, and only 0.3 to 1% of the measured edges merged
anything, so few answers changed during a run and a stale read was unlikely to be caught.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Why not |
| --- | --- |
| A versioned union-find in the load generator | 27 GB at 500 million nodes, on every load machine, and rebuilt for each run |
| Record the history, and check it against an export afterwards | 96 million responses in 10 minutes, and it trusts the export |
| Bounds from two prefixes of the stream: all acknowledged, and all sent | One write stuck on a paused server for 5 s leaves 1.5 million edges between the bounds, so the check is weakest during faults |
| Closed-form components, with a record of each merging write's acknowledgement | Chosen |

## Design

- Only edges of a spanning forest change connectivity. Each component attaches its nodes in a fixed order, so its state
  is a function of one number: how many of its steps are stored (`PlantedComponent`).
- A seeded table of 32,768 merging payments says which component each one grows, and repeats with new keys
  (`GrowthCycle`). Lifetimes are log-uniform up to 16 cycles, about 22 million edges. With components that finish inside
  one cycle, merges would touch only components that are still in the root's window, which is the easy case.
- A new edge inside a component goes to a node from far earlier in the stream (`RoundSequence`). Placed right after the
  node's own merging edge, it would be in flight together with it, and reach the root as a pair: the real share of pairs
  would exceed the stated 12%.
- Keys are an invertible permutation of node ids, so a listing of the giant is checked with one bit for each member.
- `WriteLedger` stores a sequence number for each acknowledged merging payment. A request notes the current number when it
  is sent, and the oracle later asks whether each step of the component was acknowledged by then.

`OracleTest` compares the bounds with a brute-force union-find. With 200 writes in flight and acknowledged in random
order, the bounds of a small component are equal whenever no write to it is in flight.

## Limits

The giant gains only new nodes, except in the `huge-merge` profile. Its size is a range, since it nearly always has a
write in flight; comparing its answers with each other by version narrows that. Slices are independent streams, so a
graph in 8 slices is not the same graph as in 1. Interleaving one stream would have made every small component depend on
the progress of other machines, which no process knows.

## Results on real clusters

On one 32-core machine that other work kept at a load average near 27:

| Run | Result |
| --- | --- |
| 5 servers, 21.5 million edges (10.7 million distinct), the last 1.5 million under mixed load | 811,692 answers, none wrong. `verify` during the writes, at three versions with up to 2.56 million nodes: no difference, 19 to 43 s each |
| 5 servers, two slices, a `kill -9` with a restart and a 5 s pause, the giant listed throughout | 380,514 answers, none wrong |
| IBM AMLSim's 120,558 sample transfers in time order, 3 servers, 7 shards | Node count, component count and largest size at five pinned versions matched scipy's. Every answer was identical after `kill -9` of all servers and a restart |
