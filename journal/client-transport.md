# The Java client's transport and failover

This is the HTTP client of release 0.3.0. [client-routing.md](client-routing.md) replaced its failover and added streams.

## Problem

One process must send 300,000 edges/s and 40,000 queries/s. It must also leave a paused server within a few hundred
milliseconds, although such a server keeps its connections open and reports no error.

## HTTP library

`ClientBenchmark` keeps 64 reads in flight against a stub in another process. Three alternating runs, each with two
rounds of 4 s after a warm-up round, on 32 cores with a load average of 30 to 45 from other work. The client's figures
include encoding the query and decoding the JSON. Those of `java.net.http` (HTTP/1.1, a direct executor) include neither.

| Library | Reads/s, runs 1, 2, 3 | CPU a read |
| --- | --- | --- |
| Netty, 4 I/O threads, pooled keep-alive connections | 56,000 and 34,000; 176,000 and 198,000; 192,000 and 203,000 | 20 to 35 µs |
| `java.net.http` | 21,000 and 21,000; 28,000 and 32,000; 27,000 and 30,000 | 57 to 75 µs |

`java.net.http` would have saved a dependency, but never reached 40,000 reads/s. One `HttpClient` has one selector
thread; several instances were not tried. The first run coincided with the highest load on the machine. Netty was
chosen before this measurement, on the expectation that it confirmed.

Open loop at the target load, the client uses 2.4 to 2.6 cores, with a read p99 of 0.4 to 1.5 ms. In the first 4 s of a
cold JVM the p99 is 0.6 to 0.7 s, so a latency-critical caller must warm up before it takes full load.

There is no pipelining: the server runs one request at a time on a connection, so a slow write would delay the reads
behind it. Each I/O thread has its own connections and its own estimate of each server's health, so a call takes no
lock. The price is that each thread detects a failure by itself.

## Detecting a paused server

Only the last option was built.

| Option | Judgement |
| --- | --- |
| A short timeout for each attempt | A listing that needs longer than the timeout never completes, and overload causes retries that add to it. |
| Hedge every request that is slower than a threshold | Doubles the load exactly when the cluster is overloaded. |
| Ping a liveness endpoint | A server that is cut off from its peers answers pings, and holds requests for 2 s before it refuses. |
| Hedge when a server has answered *no* request for 200 ms | An overloaded server keeps answering, if only with 429, so it causes no hedging. The first attempt stays open, so a slow request still completes. |

With `SIGSTOP` on one of six servers, the slowest of the sequential reads took 220, 219 and 215 ms in three runs: the
delay plus up to one 20 ms tick. A fresh read of a random key probes for recovery. A trial with a caller's request would
cost that caller 200 ms, and could leave a ban with an unknown outcome.

## Bans

A ban is retried only if no byte of it was written to a connection. Even a 429 or a 503 does not show that it was not
stored, and a copy that waits in a paused server could undo a later unban.
