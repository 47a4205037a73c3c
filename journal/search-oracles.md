# Testing a search that prunes

## The problem

A filter that omits one node turns a path into `found: false`. Both oracles already compared every answer with a plain breadth-first search, but their graphs could not show an omission. They had many bans in few
components, so a filter of three hops held nearly every node, and another path hid the missing one. `bench` sampled its negative answers uniformly, and most of those were in components without a ban.

## The workload

`BanPathGenerator` gives each path to a ban keys of its own, and delivers its parts in random order. The simulation and the history checker share it. Fourteen planted omissions measured it, each on 8 to 10 seeds of `BanPathTest`:

| Omission | Seeds that failed |
| --- | --- |
| A search does not wait for the filter's bans, or for its edges; the bounds ignore own edges | 8 of 8 each |
| New edges of the nodes at distance 2; the neighbors of a banned hub | 7 of 8 each |
| A ban's neighbors that are hubs; nodes of exactly the filter's degree | 6 of 8 each |
| Own edges that are not next to the start | 5 of 8 |
| A load | All 4 with loads |
| Hubs that a removal of edges, or of nodes, has reduced | 3 and 4 of the 6 with removals |
| A search before the filter's first version | 2 of 8 |
| Hubs that a range or an expiry has reduced; an unban that hides a ban in a component's count | None. `BallFilterTest` scripts both. |

## Wrong guesses

- The first version pruned in only 4 of 60 seeds. Its searches were too small to start a build, and its writes were outside the heavy component. It now searches from hubs too, and most seeds lower the thresholds.
- It missed the removals of nodes altogether. The filter reads degrees at a version of 3 s ago, and a whole scenario took under a second, so its hubs were in the filter anyway. Most hubs now precede their paths.
- With degrees from 2 to 40 the filter was built for the highest, so no hub was near its limit.
- The history checker missed a planted omission, because its loads made the servers rebuild the filter every few seconds. A history now ends with 9 s of searches without loads, and a run then had 16 violations.

## On real servers

Three servers on four shared cores had 200,000 nodes with skewed degrees, at 3 and at 7 edges a node, and a ban or an unban about every 0.4 s. Each fresh `nearestBan` was repeated as `/v1/paths` at its version. The phases were
erasures every second, a pause and a kill of the builder, a bulk load, a removed range, a banned hub and a wave of 1,000 bans. None of about 17,000 paths differed. Sixteen searches passed `maxVisited`, all in the phases with a first build or a restart.

## Equal paths

A write cannot be repeated at its version. But the search returns the first of the shortest paths in the order of the edges, so `PathChecker` requires equal paths from all searches with the same set of shortest paths,
on any server and at any version. That compares pruned searches with `/v1/paths`, which never prunes.

## The cost of a read

A sampled profile of one of three servers, on shared cores and with a giant of a million edges, had 11 µs on a worker for a node that is read from the store, and 1.8 µs on the gateway for each node of a search.
No function had over a sixth of either. So the 100 µs of the real graph are not in this code, but probably in a call and its packets for nearly every node, and in reads beyond the page cache. Pruning saves those, and nothing was changed here.
