# Rebalancing after a server is added or removed

## Problem

The planner chose every preferred leader again with the greedy rule of the founding placement. Ten alternating removals
and additions showed that this drifts, and that an added server took replicas from servers with an average load, which
then had to be refilled.

| Servers, shards | Leaders on a server after an addition, before | After | Replicas moved by an addition, before | After |
| --- | --- | --- | --- | --- |
| 30, 30 | 0 to 2 | 1 | 4 or 5 | 3 |
| 30, 90 | 1 to 4 | 3 | 13 to 18 | 9 |
| 200, 800 | 1 to 6 | 4 or 5 | 13 to 23 | 13 |

`LeaderBalancer` now starts from the current leaders and shifts them along shortest paths, and replicas leave the most
loaded servers first. A path can be long: one addition to 200 servers changed 21 leaders. The founding placement is part of
the storage format, and is unchanged.

Planning for 1,000 servers took 2.8 s with C1, at every start of every server. Rejecting most candidates by their load
before comparing machines and zones made it 0.2 s, with equal results on 1,500 random clusters.

## Under load

30 local servers on 18 busy cores, data in tmpfs, 4 million edges preloaded, and 2,000 edges/s. One run. Times include the
command and a new server's start.

| Change | Replicas moved after | Leaders in place after |
| --- | --- | --- |
| Add a server | 7.4 s | 9.8 s |
| Remove the root's preferred leader, alive | 3.2 s | 8.3 s |
| Remove a relay, dead | 3.6 s | 3.6 s |
| Add a server | 6.0 s | 6.0 s |

Every server ended with three replicas and one leader. No request missed, no answer was wrong, and the longest gap in
service was 45 ms. On all 30 servers, 2,398 keys read at nine old versions had the same answers as before. The shards were
small, so this does not show how long the copying of a large one takes.

## The root's size while a server is down

A plan gives a server that is down no replicas, and a server that was just added is down until its first report. Removing a
dead server in that moment left four usable machines, so the root shrank from five voters to three. It dropped a live voter
before the dead one, and one reboot then stopped it (seed 104030). A plan now keeps the running voters, even if that makes
four, and the root grows to five again when the server reports.
