# The HTTP hot path

## Problem

A server takes up to 30,000 small requests or 300,000 edges a second, and the HTTP thread may also be the protocol loop.
CPU per request and per edge limits the load per core. Parse time also adds directly to the latency of a large write.

## Method

`HttpBenchmark` (in the tests of `http`) runs the server on one epoll thread over a service that does no work, and
divides the CPU time of the server's threads by the requests. Keys have 24 bytes, and an edge is about 95 bytes of JSON.
Its arguments are a port, a connection count and scenarios:

    java -Dio.netty.leakDetection.level=disabled -cp TEST_CLASS_PATH io.stitchgraph.http.HttpBenchmark 7500 32 check edges-100

Variants ran alternately, three JVMs each with three 1 s samples. The tables give the range of the nine samples. The
machine was a 32-core AMD EPYC virtual machine that also ran builds (load average 12 to 28). The same code took 13 µs
for a check when the machine was quiet and 23 µs when it was busy, so compare only within a row.

## Where the time goes

async-profiler on the first version: for `GET /v1/component`, 59% of the samples are in the three system calls
(`writev` 39%, which includes loopback delivery; `epoll_pwait2` 14%; `recv` 5%). Netty's decoder takes 4%, its encoder
5%, the query string 4% and JSON output 7%. So small requests are within a factor of two of the kernel's cost. For 100
edges, Jackson and validation take 47%.

## Changes, each measured alone

| Change | Scenario | Before | After | Decision |
| --- | --- | --- | --- | --- |
| Netty's leak sampling off | check | 20.6 to 26.6 µs | 18.5 to 20.7 µs | A JVM flag of the server |
| | 4 edges | 23.8 to 31.3 µs | 20.9 to 23.9 µs | |
| Pre-encoded head and body in one buffer, bypassing the encoder | check | 18.5 to 20.7 µs | 16.8 to 20.9 µs | Removed: within the noise |
| `nextFieldName` with the expected name | 1,000 edges | 527 to 572 µs | 491 to 541 µs | Removed: the scanner replaces it |
| Jackson's byte parser instead of strict decoding and its char parser | 200 edges | 105 to 129 µs | 109 to 124 µs | Not used: no gain, and it accepts overlong UTF-8 |
| `EdgeWriteScanner` before Jackson | 4 edges | 12.7 to 17.2 µs | 14.6 to 16.7 µs | Kept |
| | 100 edges | 42 to 63 µs | 28 to 33 µs | |
| | 1,000 edges | 420 to 500 µs | 171 to 216 µs | |
| | 10,000 edges | 3.8 to 4.3 ms | 1.4 to 1.8 ms | |

The two removed changes are in 438f71a, "Try a pre-encoded response head and expected field names". The byte parser was a
two-line experiment.

The wrong guess was that strict UTF-8 decoding would be the expensive part, and that tuning Jackson would be enough. No
single step of Jackson dominated. Only skipping it helped: the scanner copies each key straight from the body. A second
parser is a risk, so the scanner can only accept or give up, every error comes from the Jackson path, and a test compares
both on every single-byte replacement, range deletion and range repetition of sample bodies. Bodies with escapes or
non-ASCII keys take the Jackson path. The scanner allocates less for small bodies (272 against 466 bytes per edge at 100
edges) and more for large ones (340 against 249), because it joins the parts of the body first.

At about 175 ns per edge, 300,000 edges a second in large requests cost 5% of a core.

## Large payloads beside checks

One client sent a check every millisecond, open loop, while another sent large requests back to back to the same thread.
The figures are from three runs of 3,000 checks, with a separate throwaway driver.

| Beside the checks | Inline: p50, p99 | On a worker: p50, p99 |
| --- | --- | --- |
| Nothing | 0.18 ms, 0.6 to 1.2 ms | 0.18 to 0.20 ms, 0.7 to 1.0 ms |
| Bodies of 15.6 MB | 61 to 226 ms, 173 to 327 ms | 0.14 to 0.16 ms, 0.9 to 2.4 ms |
| Pages of 100,000 members | 2.5 to 3.3 ms, 14 to 16 ms | 0.15 to 0.19 ms, 4.7 to 7.4 ms |

So work above about 200 µs goes to a worker, and large responses are written in slices of 128 KiB. The remaining tail
beside listings is not explained. The guess was the growing 2.7 MB buffer, but pooled 8 kB segments gave a p99 of 2.8 to
6.1 ms against 3.9 to 6.5 ms, at the same 5 to 6.6 ms of CPU per page (89b1a38, "Try serializing large responses into
pooled segments"). The machine's load is the next suspect.

## Small requests, second pass

The benchmark above keeps its code and data in the cache. In a real cluster at 18,000 requests/s for each server, the
profile of the HTTP threads was half user time: head decoding and checks 9%, JSON output 6%, the encoder 3%, the body
scanner 2%, buffer allocation 3%, and much that was flat. `strace` showed one `recvfrom` and one `writev` for each
request, with no `EAGAIN` and no `epoll_ctl`, so there was no system call to remove.

Each row adds one change to the row above. `HttpBenchmark` with 512 connections; the five builds ran at the same time,
three times, at a load average near 20. The figures are the median and the range of nine samples, and bytes allocated.

| Build | Check | Three edges with a check |
| --- | --- | --- |
| Before | 18.2 µs (16.2 to 20.4), 3,770 B | 20.6 µs (15.1 to 23.1), 4,990 B |
| `RequestHeadScanner` before Netty's decoder | 17.5 (12.3 to 18.6), 3,310 | 18.5 (13.8 to 20.5), 3,940 |
| Query parameters decoded straight to bytes | 16.7 (13.3 to 18.3), 2,400 | 19.5 (13.9 to 20.9), 3,870 |
| One reused JSON generator; the head written in front of the body | 14.5 (11.5 to 16.1), 1,120 | 16.1 (14.3 to 18.9), 2,500 |
| One object for a service call and its result | 14.6 (11.1 to 15.7), 1,110 | 16.0 (11.9 to 18.4), 2,490 |

The ranges of neighboring rows overlap, so only the allocation figures and the total are certain. The last change has no
effect in this one-thread benchmark. It is kept because the protocol loop no longer allocates for the handoff. In one
cluster with an old and a new server side by side ([method](http-threads.md)), the four changes cut the HTTP threads' time
for a request from 50.4, 57.4 and 61.2 µs to 45.7, 52.1 and 54.3 µs. All of the gain was user time.

The head scanner was later deleted. Its timings overlap those of Netty's decoder, it saved only 460 to 1,050 B of
allocation, and every rule about a head (`Host`, absolute-form targets, `Content-Encoding`, request ids) would have been
written twice, in a second parser of untrusted input.

| Smaller change | Result |
| --- | --- |
| Consecutive edges share the array of their type | 28,800 to 25,600 B for 100 edges. The time was too noisy to compare. |
| Bodies above 32 KiB, instead of 128 KiB, are scanned on a worker | Beside writes of 1,000 edges, a liveness probe's p50 / p90 went from 385 / 2,435 to 357 / 2,193 µs. That is one valid run on a loaded machine, so the reason for the change is the estimate: such a body held the thread for more than 0.2 ms. |

A request of 100 edges takes about 31 µs, of which the scanner has half. At 700,000 edges/s that is 0.2 cores for the whole
cluster, so the scanner was not tuned further.

Not built: one write for several pipelined responses. A connection runs one request at a time, and none of the measured
clients pipelines.
