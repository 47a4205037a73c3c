# Listing large components

## Problem

The giant must stream at 1 million members/s while the checks' p99 at most doubles. On 200 machines it did 46,000/s. A
page of 20,000 took a summary lookup and ten sequential scans of one shard, and the client asked for the next page only
after it had decoded this one. On one machine the opposite happened: the scans of a gateway's own replicas are local
messages, so a whole page ran in one loop iteration, ahead of every check.

## Options

Only the last row was built. The others were rejected by the reasoning shown, without a measurement.

| Option | Assessment |
| --- | --- |
| Larger scans of one shard | A frame of megabytes delays everything on that connection, and one server does all the work |
| Prefetch in the gateway | State on a server, while a cursor must work on any. A member list is a linked list, so a later position cannot be computed. |
| The client lists subsets of the shards in parallel | Needs a new parameter, and a client that only follows cursors gains nothing |
| **A position for each of up to 64 shards in the cursor** | A page of 100,000 is one round of 49 scans. The cursor grows to a few hundred characters. |

With it:

- A later page starts its scans together with the summary lookup. `ListingTest` shows one round trip for such a page, and
  one round of scans for a component of 1,000 members.
- Keys stay encoded from the label index to the JSON writer, so the gateway's loop does constant work for each scan.
- `nextCursor` precedes the items, and the Java client requests the next page when it has seen it.
- A member scan is hedged 10 ms later than a lookup instead of after 100 ms, because a page waits for its slowest scan.
- `ScanPacer` runs one large scan at a time on each server, and pauses 400 ns for each member. [The bulk queue](bulk-queue.md) later replaced it.

A round is consumed in a fixed order after all of it has arrived. Leaving out a late shard would be faster, but a pinned
page would then differ between repetitions. Cursors of format 1 are a special case of format 2, and stay valid.

## Measurements

Three servers on 9 cores of a 32-core VM over loopback, data in tmpfs, 20,000 edges/s (12% merging, 50% repeats). A
separate process listed a giant of 720,000 members over and over in steps 2 and 4 of four 5 s steps. The other cores were
busy. One run each; an earlier pair of runs, at a load average of 190, was too noisy to compare.

| | Members/s | Write-then-check p99, without and with | Fresh read p99, without and with |
| --- | --- | --- | --- |
| Before | 3.1, 3.3 million | 6.0, 4.0 and 5.4, 6.8 ms | 4.0, 2.1 and 3.8, 4.5 ms |
| After | 1.7, 1.8 million | 4.0, 3.5 and 4.1, 2.8 ms | 2.2, 1.9 and 2.2, 1.5 ms |

So the pacer halves the rate on a cluster where every scan is local, and the listing no longer shows in the p99. The
parts were not measured one by one, nor was the duration of one scan. The parallel scans pay only on a real network; see
[many-machine-runs.md](many-machine-runs.md).

`bench --list-giant` reached 1.8 million members/s before and 2.0 million after, with five servers. It checks each member
inside the load generator, whose send delay then rose from 0.2 to 2.9 ms at p99. Its latencies therefore overstate what a
listing costs, and the lister should have its own process.

## One server for many pages

**Problem.** On 200 machines the listing reached 710,000 members/s, or 141 ms for a page of 100,000. Round trips do not
explain that. By the code, a page's critical path has two: the request with the first bytes of its response, and one round
of 49 scans, which `ListingTest` checks. The rest of the body overlaps the next page.

**Cause.** The client sent each page to the next server. The run had about 180 pages and 181 gateways, so nearly every page
was its gateway's first, and a server's warm-up lists only 100 members. On three idle local servers, the time to the first
byte was 131, 95 and 121 ms for each server's first large page, and 54 to 72 ms for the next five.

**Change.** The Java client's iterator stays on one healthy server for 64 pages. A retry or a hedge moves it.

| Setup | Million members/s, servers in turn | Staying on one |
| --- | --- | --- |
| 14 servers on 8 cores over loopback, restarted before each run; the last 1.2 of 1.4 million members; alternating runs | 0.76, 0.62, 0.84 | 1.73, 2.41, 2.79 |
| 181 stub servers that answer after 40 ms, a round trip of 3 ms, MTU 1,500, no TLS | 1.63, 1.82 | 1.81, 1.66 |
| The same with MTU 9,000 | 1.51, 1.06 | 1.65, 1.98 |

The first row reproduces the rate of the 200 machines without a network. That this was their limit is inferred: the run was
not repeated at that size. A client that follows cursors by itself should likewise keep to one server.

**Wrong guesses.** The first suspect was the handshake and TCP's slow start on each new connection, but the stub rows show
little of that. Reading three or four pages ahead instead of two gave 1.6 to 1.9 million there, within the noise, because
each request needs the previous page's cursor. That was a scratch build, and is not in the history.

## Release 0.3.0 on 36 machines

One run of commit 2495361 with the steps of `bin/scale-run`: 36 servers and 6 clients, each a virtual machine with 4 vCPUs
and an MTU of 60,000, with 36 shards, TLS, tokens and `fdatasync`. A bulk load wrote 200 million edges in 153 s (1.31 million
edges/s). Three runs of 60 s followed, each at 54,000 edges/s (34% merging) and 7,200 queries/s, which is the load per server
of the 200 machines. After the second, the giant had 58.5 million of 71.4 million nodes.

| Run, in order | Members/s | Write-then-check p50 / p99 | Fresh read p50 / p99 | Round trip (ICMP) p50 / p99 |
| --- | --- | --- | --- | --- |
| `steady`, 35 s after the bulk load | | 30.5 / 69.8 ms | 11.1 / 32.8 ms | 2.6 / 13.4 ms |
| `giant` | **1,816,000** | 28.5 / 57.7 ms | 10.8 / 30.8 ms | 2.5 / 11.1 ms |
| `steady` again | | 26.9 / 46.4 ms | 10.3 / 22.6 ms | Not measured |

The idle round trip was 2.3 / 6.7 ms. The lister checked 109 million members, so one whole listing and most of a second,
with no failed attempt. Its process also generated a sixth of the load. No request missed, and none of 6.4 million answers
was wrong.

Against the lower of the two baselines, the listing raised the p99 by a factor of 1.24 for writes and 1.36 for reads, where
the target allows 2. The baselines differ by more than that, and the cause was not investigated.

This does not isolate the client's change. The old client was not run here, and with 36 gateways instead of 181 it would
also have reached warm servers sooner. Whether 200 machines now meet the target has not been measured.

Afterwards, `pairs` gave 900,000 pairs/s for 20 s, with 36 requests of 2,000 edges in flight and a median latency of 80 ms.
That concurrency may have set the rate, so it is a lower bound for the root.

On those 36 servers, a first attempt at the second steady run named a start time that was too early. `bench` refused it before any
load, and the run was repeated from restored position files.
