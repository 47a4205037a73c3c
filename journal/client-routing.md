# The Java client's streams, routing and deadlines

## Problem

A service on release 0.3.0, over TLS, with 2,000 payments a second and a timeout of 50 ms, often missed nearly every
deadline after one fault. The client closed the connection of each expired call, and the new handshakes filled its I/O
threads. Its timers ticked at 20 ms, each thread judged the servers by itself, and the first hedge came after 200 ms. It
also sent each call to an arbitrary server, which costs a hop, on a connection of its own, which costs about 21 µs.

All figures below are from a 32-core machine with a load average of 16 to 48 from other work, on loopback. They are
single runs, and the old client was not run beside them.

## Library

Only the first option was built, so there is no measured comparison.

| Option | Judgement |
| --- | --- |
| Netty's HTTP/2 codec, with gRPC's 5-byte framing on top | About 170 lines. The client decides what leaves in one write, and a call that is not yet written can be withdrawn. HTTP and streams share threads, TLS and the connector. |
| grpc-java | A message that is given to a stream cannot be withdrawn, so the client would need its own queue anyway. Its reconnection and balancing do not know shards, and it adds Guava to the shaded jar. |

`StreamBenchmark` sends payments of two edges and a check from two threads, 4,000 at a time, with 4 I/O threads. The
stubs have one thread each and flush every answer by itself. The first of four rounds of 3 s is left out.

| Stub servers | Calls/s | CPU a call |
| --- | --- | --- |
| 6 | 335,000; 274,000; 285,000 | 8 to 9 µs |
| 200 | 87,000; 139,000; 164,000 | 23, 14 and 14 µs |

With 200 servers the aim of 200,000 calls/s was not reached. The client used 2.3 cores there, and a profile has no
method above 5%. The likely causes are that few calls share a write, and that 200 stub threads wait for a busy host.

## Threads

A stream belongs to one I/O thread, and a call to the thread of its first server, so only a hedge or retry crosses
threads. A stream for each thread and server would avoid that, but makes 800 connections and smaller batches.

Calls above 128 items stay on HTTP, on a second set of threads. A second stream on the same connection would still queue
behind a large write in TCP. HTTP also already has the admission and the `Retry-After` of bulk traffic.

## Health without pings

A call's hedge timer is the only detector: a server that has answered nothing during a hedge delay is avoided by all
threads. At a low rate this marks healthy servers too, but the answer that follows a few milliseconds later clears the
mark. Only a prompt answer clears it, so a resumed server gets no calls while it works off its backlog. A ping would not
find a server that is cut off from its peers.

When the root has no leader, every server is silent. The first to answer again would then get all calls, so health is
ignored, and hedging stops, while most servers look unhealthy.

The hedge delay follows the 98th percentile of reads and of writes. No hedge is exempt from the budget, not even one
away from a silent server: many clients with a low rate each would all find an overloaded server silent, and double its
load. A retry that succeeds returns its token, or the calls that an outage has delayed would recover at 50 a second.

Four servers, a client on Java 17 with 2,000 payments a second and a timeout of 50 ms, without TLS:

| Event | Payments that missed 50 ms | In seconds of traffic |
| --- | --- | --- |
| The first 2,000 after `warmUp()`, three runs | 0 | 0 |
| `SIGSTOP` of a shard's leader for 3 s | 202 | 0.10 |
| Its `SIGCONT` | 0 | 0 |
| `kill -9` of the root's leader | 505 | 0.25 |
| Its restart | 0 | 0 |

Without a fault 1 to 7% of the calls were hedged. With three servers over TLS at a load average of 35, the p99 was near
50 ms without any fault, so that run showed only that latency returns to its level after a pause and a `SIGTERM`. The
first second after `warmUp()` missed 21 of 2,000 there.

## What failed

With `setHttpOnly`, 361 to 1,807 of the first 2,000 payments missed, and some ended 250 ms after their start despite the
timeout of 50 ms. The class loading log showed the first failed attempt linking the generated `equals` of a record for
150 ms on an I/O thread. The same stall waited for the first fault of a routed client. Attempts are now compared by
identity, the module is compiled without generated string concatenation, and `warmUp()` lets some reads expire unsent.

That alone left 0 to 498 misses in six runs. Bounding the resolver's threads, which the I/O threads had started, and
warming up with 128 reads at a time instead of 16, gave 6, 17, 33 and 803 at a load average of 36. The two changes were
not measured apart. So over HTTP the first second does not reliably stay under 1% on a busy host. With streams it had no
miss in either of two runs beside these.

## Whose routing

Every server sends its own view. Following the latest would leave the client with that of a server that was cut off,
which marks all others as down. The client follows one healthy server, and takes from each other one only whether it
asks to be avoided itself.

## Shading

Only the published jar is shaded, in a profile with its own build directory. Shading within the reactor would make
`mvn test` and `mvn package` compile the other modules against different classes. The shaded jar ran on Java 17 in
WebFlux applications of Spring Boot 3.5.16 (Netty 4.1.135) and 4.2.0 (Netty 4.2.20), against real servers.
