# One memory budget

## Problem

A default `generate | import` ended a server with `OutOfMemoryError` at a heap of 384 MiB, which the launcher itself could
choose. Each queue had a bound, but the bounds were constants: 96 MiB of log for each shard on both sides of its checkpoint,
the same edges again in the edge store, 64 MiB for each leader's queue, and 128 MiB for peers. Gateways counted edges and
not bytes. A page of 100,000 edges with long keys had 60 MB, and 32 unread ones held 1.9 GiB.

## Options

| Option | Outcome |
| --- | --- |
| Refuse writes when the heap is nearly full | Not built. With a concurrent collector, the used heap is mostly garbage, and a follower cannot refuse a committed entry. |
| One shared counter that every queue charges | Not built. One queue could starve the one that would release its memory. |
| **A fixed share of the heap for each queue (`MemoryBudget`)** | Chosen. Each queue already had a behavior at its bound. |
| Reserve a page's worst case, or end it at a size | It ends at 4 MiB. The API already allows short pages, and a reservation would refuse pages of short keys for nothing. |

The first share for a leader's queue, 1/32, failed a test: one write of 10,000 edges with the longest keys takes 11 MB there.

## Measurements

Three servers with ZGC on a busy 32-core host, over loopback; one run each. No container limit was enforced.

| Load | Heap | Result | Peak resident memory |
| --- | --- | --- | --- |
| Before: import of 3 million edges | 384 MiB | One server out of memory | 613 MiB |
| Import of 4 million edges | 320 MiB | 310,000 edges/s | 579 MiB |
| Before: 1 million edges with 256-byte keys | 682 MiB | 108,000 edges/s | 966 MiB |
| The same | 320 MiB | 39,000 to 46,000 edges/s, with allocation stalls; about half of the heap live | 604 MiB |
| 600,000 such edges, mostly new nodes, 10,000 in a request, with one server paused for 12 s | 320 MiB | Complete and healthy | 865 MiB |

64 clients that never read a page of `limit=100000` with long keys held 22 MiB in 5 pages at a heap of 320 MiB, and 44 MiB
in 10 pages at 2 GiB. The others got a 429. The gateway's limit of 10 such pages was then raised above that of HTTP, which is 32.

The first minimum was 640 MiB, and a server with long keys reached 720. It is now 768 MiB. The last row exceeds that too,
because the host's memory allowed a larger graph, and because the root's window, which holds keys outside the heap, was
not counted. A window beyond its allowance now counts against the label indexes' memory, so growth is refused first.

## The structures of 0.6.0

| Structure | Finding | Change |
| --- | --- | --- |
| Rules of removals | They are on the heap, but counted only against the memory outside it, and nothing refused a removal. | With the blocks they have 1/8 of the heap. The root refuses what some server's last report has no room for. |
| Blocks | Each gateway and the root have a copy with the history, 32 bytes for a block. None was counted. | The same share |
| Routing buffers of the outboxes | Each replica kept up to 3 MiB, and up to 1/256 of the heap in unrouted entries. | Both follow the number of replicas on the server. |
| Filters of banned keys | Each gateway could take 1/128 of the heap, however many there were. | Those for checks share 1/32. |
| Caches of hubs, visited nodes, caches of neighborhoods, items of outboxes | Read in the code: they were divided among the gateways or replicas already. | None |

Three servers with six shards had the budget of 768 MiB each, and got 200,000 bans, checks with `nearestBan`, and removals that each blocked
10,000 nodes with keys of 70 bytes. No container limit was enforced, and each row is one run.

| | Result | Peak resident memory |
| --- | --- | --- |
| Before | Writes of edges were refused early on. Two servers ended with `OutOfMemoryError` at the 18th removal. | 621 MiB |
| After | The third removal failed with a message that names the server. Every check was answered. | 603 MiB |

A report is up to half a second old, so removals in quick succession can exceed the share by a few requests, each of which is within it.
Sharing one index of rules among a server's replicas would raise the limit by their number. It was not built, because each replica restores its own.

**A server that gave no status for 3 s** had 96 shards in a heap of 320 MiB, and took writes beside a dead peer. In a repeat, the heap was about 90% full after each collection,
and the protocol loop spent 32 of 130 s in allocation stalls. In a heap dump, 82 of 163 MiB were the empty routing buffers: one for each pair of shards.
