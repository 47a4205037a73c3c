# HTTP threads and the handoff

## Problem

A request took 18 µs of CPU time in the benchmark of [the hot path](http-hot-path.md), but 37 to 60 µs in a real cluster.
There an HTTP thread slept and woke for nearly every request. The protocol loop paid for half of these wake-ups, with up to
7,000 `eventfd` writes a second.

## Method

The three servers of one cluster ran three variants under the same `bench` load, so that all saw the same noise. The
variants rotated over the server ids in three runs. CPU time is from `schedstat` over 5 s. A small client sent each server
one request at a time; `/health/live` passes through the HTTP thread and the protocol loop and does nothing else. The
machine was a 32-core VM, with data in memory. Cells list the three runs.

## Thread count and polling

Three servers on 10 cores, 19,500 small requests/s each:

| Variant | HTTP µs for a request | `eventfd` writes/s of the protocol loop | Liveness p50, µs | Fresh read p50, µs |
| --- | --- | --- | --- | --- |
| Two threads | 37, 39, 39 | 7,290, 4,959, 6,906 | 201, 265, 224 | 415, 586, 479 |
| One thread | 30, 31, 31 | 3,363, 2,112, 3,598 | 221, 296, 238 | 435, 600, 460 |
| **One thread that polls** | A whole core | 5, 11, 5 | 136, 165, 118 | 347, 430, 338 |

These runs polled for 200 µs. The product uses the protocol loop's rule, 100 µs from 4 cores. The price is a whole core
from about 10,000 requests/s, where two sleeping threads took 0.75 cores at this load.

Three servers on 8 cores, 150,000 edges/s in batches of 100 and 20,000 reads/s each:

| Variant | HTTP µs for a request | `eventfd` writes/s | Liveness p50, µs |
| --- | --- | --- | --- |
| Two threads | 37, 37, 37 | 2,890, 2,502, 1,943 | 350, 422, 427 |
| **One thread** | 30, 30, 30 | 905, 747, 630 | 449, 517, 630 |
| One thread that sleeps for 50 µs between polls | 31, 31, 31 | 16, 8, 20 | 593, 691, 757 |

Timed polling removed the writes, but saved no measurable time on the protocol loop and added latency.

Netty's io_uring transport took 51.5, 59.8 and 65.6 µs for a request, against 50.4, 57.4 and 61.2 µs with epoll (two threads,
13,300 requests/s, a loaded machine). The guess was that batched submission would help. But the time is in the TCP path and
in wake-ups, not in entering the kernel. Both variants are in c375419, "Try io_uring and timed polling for the HTTP
threads", as switches. The measured builds were scratch versions of the same code.

## The convoy

The comparison with the peers has 256 blocking readers and 96 writers, against three servers on 8 cores. There one HTTP
thread was slower than two, although no thread was more than 75% busy. The two loops took turns: the HTTP thread read
every ready request before it handed any over, and wrote every response of a batch before it read again. So the batches
stayed large, and each loop waited for the other.

Closed loop, thousands of edges/s with one read for each 7.5 edges. Each run has two steps of 3 or 4 s.

| Variant | Runs | Thousands of edges/s | Read p50, ms |
| --- | --- | --- | --- |
| Two HTTP threads | 3 | 418 to 457 | 3.7 to 4.1 |
| One HTTP thread | 5 | 359 to 469 | 3.9 to 4.9 |
| One, and calls leave in batches of 16 | 1 | 487, 501 | 3.7 |
| One, and it reads after every 8 responses | 1 | 612, 673 | 2.5 to 2.7 |
| **One, with both** | 2 | 625, 721; 534, 593 | 2.2 to 2.9 |
| The same, in the committed code | 2 | 478, 579; 507, 577 | 2.7 to 3.3 |
| Both at half those sizes, and results leave in batches of 8 | 1 | 615, 665 | 2.5 to 2.6 |
| Two, with both | 1 | 495, 582 | 2.9 to 3.3 |

Only the first two rows alternated. The others ran one after another, mostly as scratch builds, while other work loaded the
rest of the machine. Reading between the responses gives most of the gain. The limit of 16 is within the noise beside it,
and is kept because it bounds the wait of the first call in a long iteration. The committed code
also includes later changes to the protocol; why it stayed below the best scratch run is not known. No answer was wrong in any run.

The wrong guess was that the largest batch is the cheapest. The CPU time for each edge did not rise with the smaller ones.
A server whose HTTP work runs on the protocol loop still writes whole batches, since nothing can run in parallel there.

## Not built

Reads do not overtake the acknowledgements of writes in the HTTP thread's queue, because the write with its check is the
number that matters most.
