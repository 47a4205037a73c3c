# Leads on overloaded servers and links

Independent model-run tests left these leads. Each was run on three servers that shared four cores. None changed the product.

| Lead | Result |
| --- | --- |
| False 503s with 4,096 shards | Reproduced, as overload. With three writers, most writes took seconds, and some got a 503 or a 504. The event loop was saturated, mainly by the ticks and heartbeats of 4,097 groups, and one server logged 21,000 leader notifications in under 3 minutes. So groups did lose their leaders, although all servers ran. A new cluster takes at most [64 shards for each server](capacity-limits.md). |
| A gap of 10 to 14 s in service after restarts on a busy host | Reproduced, as the start time of the processes. Beside four busy loops and a build, a restart of one server caused a gap of 0.2 s, and a restart of two or three 8 to 13 s. In the longest gap, the root had a leader 0.6 s after the first connection between two servers. On otherwise idle cores the gaps were 0.1 s and 4 to 6 s. |
| One slow source cuts the chunk permits of all downloads | Not reproduced. With one source behind 4 Mbit/s, a rebuild took 4 to 5 s, and 4 s without that limit. A source with a slow disk was not tried. At least two permits remain, and they are granted in order, so that would cost only time. |

## An import on slow disks

An independent model-run test delayed each sync of three servers by 250, 100 and 100 ms, with two processors and a heap of 700 MiB each. An import then made no
progress for up to 60 s and failed, with and without the [handover for slow checkpoints](bugs/slow-leader-disk-stops-writes.md). Thread dumps at 100 ms showed a
background thread filling a log segment, which takes 64 syncs, so checkpoints waited. With 100 ms on all three, 4 million edges were imported in 187 s, with pauses of up to 10 s. docs/operations.md states that writes are slow or time out on a slow majority.
This is a matter of speed, and was not changed.
