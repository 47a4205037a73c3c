# Full disks, full memory and fixed limits

## The problem

All replicas of a shard hold the same data, so they reach a limit together. Each stopped, and stopped again when its start
replayed the same input, which took reads and exports with it.

| Limit | Size | Tracked as |
| --- | --- | --- |
| A `PagedArena` (nodes, histories, shard sets) | 128 GiB | Pages in use |
| A `HashIndex` | Depth 24, which its densest tables reach before the others | Tables, of 2^23 |
| Labels of one home shard, on the shard and in the root | 2^31 | The summary store's count |
| Ban changes of one shard | 2^31 | Their count |
| Memory | The server's share of the machine, less the heap | The indexes' bytes |
| Disk | | Free bytes |

Memory is a fixed budget and not the system's free memory, which other processes change from second to second.

## Who stops

The first design refused all edges while any server was short. That turned one full disk into an outage, where release
0.3.0 had lost one server and gone on. So the root refuses only what a group's majority cannot take, and a minority that is
short stops exchanging replication messages, which the protocol already handles as a partition. It waits 2 s first, because
servers that fill together do not report at the same moment.

## The last bytes

A margin alone is not enough. Three servers on one tmpfs of 300 MB went from 55 MiB free to none in 0.4 s, on writes that
were already under way, and another program can fill a disk at any time. So a write that fails for lack of space waits and
repeats, and its pool gains a thread meanwhile so that exports go on. A failed sync still stops the server. The log, new
directory entries and small files take their space from a reserve file, since an election and a start need them.

Merges were the largest consumer: when writes stop, every shard merges all of its files, and a refusal stops the writes.
A merge now needs twice its input in spare space, counted across the server's shards.

After a restart on a full disk the replicas served reads but were never ready, because their delta histories could not be
written. They count as ready while writes are refused, since the root keeps those deltas.

## Without a summary

A server first refused writes only while it had a recent summary from the root. After a start it has none, and the writes that
it admitted meanwhile committed with the first leaders. Three servers on one full tmpfs of 500 MB took 16 more batches of 900
edges over two restarts under load. That used up the reserve, and at the third restart one server did not open its port. Now the
last summary's decision stands until the next, and before the first a server goes by its own shortage. The cost is that the one
full server of a healthy cluster answers 429 until its first summary.

## Shards for each server

On three servers with two cores each, an idle server used 2% of a core with 3 shards and 7% with 192, on a busy machine.
With 4,096 it used 55%, and the cluster took 1,000 edges a second. Each replica has its own timers, log records and files.
Sharing them would be a redesign for a shape that no graph needs, so a new cluster may have 64 shards for each server.
