# Connections between servers

These choices were made by reasoning and from library sources. No alternative was built.

## Protocol tasks on the socket thread

The protocol runs on the Netty thread that serves the peer sockets, so a frame crosses no thread boundary.

Netty's own task queue cannot hold the protocol's tasks. In 4.2, `SingleThreadIoEventLoop` drains that queue for up to a
second before it polls the sockets again. A long job that yields by resubmitting itself would stall every peer for that
second. Netty also logs an exception from a task and continues, where a server must stop. `NettyEventLoop` therefore has
its own queue. It runs the tasks that were ready, lets new ones join for 100 microseconds, runs the after-batch tasks and
polls again.

## One connection for each pair

With one connection for each direction, TCP cannot carry an acknowledgment on the reply, and a cluster of 200 needs twice
the sockets and TLS handshakes. Sharing one connection raises the question of two servers that connect at once, which is
the normal case at cluster start.

| Option | Why not |
| --- | --- |
| Only the lower id connects | The higher id cannot send first, and a new server is unknown to its peers |
| The acceptor rejects the duplicate | If its own attempt is stuck in a partition, it rejects the one that works |
| Close the loser at once | Frames in flight are lost and wait for the protocol's retry timers |

Both connections are accepted. Both sides send on the one that the lower id opened, and keep reading the other for 3 s.

## Dead connections

After a partition, TCP retransmits at doubling intervals, so a healed link can stay unused for about as long as the
partition lasted.

| Option | Why not |
| --- | --- |
| Periodic heartbeats | 19,900 connections in a cluster of 200 would carry packets while idle |
| `TCP_USER_TIMEOUT` | Linux only, and a proxy's or a paused peer's kernel still acknowledges |
| A ping after silence | It waits behind queued frames, so a slow link looks dead |

The receiver answers instead: a side that has received data and sent nothing for two ticks of 250 ms sends 8 bytes. A side
that has sent data and received nothing for 12 ticks resets the connection. Connection attempts last 1 s and follow each
other within 100 ms, so a healed link is in use again within about a second.

## Packet loss

**Problem.** With 10% loss on one link, the history checker saw writes stall for 3.1 s and reads for 1.5 s. Those are sums
of Linux's retransmission timeouts, which start at 200 ms and double. The protocol's own retries cannot help, because they
queue behind the lost segment on the same connection.

**Method.** Five servers in a network namespace, on 18 busy cores. nftables dropped 10% of the packets, in both directions,
on two connections of the root's leader for 20 s. On each server one client wrote 30 edges and one read 30 keys, each pausing
15 ms. The figures are the intervals between two successes, in milliseconds, with one value for each run. The first and
third rows alternated.

| Socket options | Writes done | Write p99 | Write max | Read max | Runs with an election |
| --- | --- | --- | --- | --- | --- |
| None | 821, 833, 847 | 886, 740, 877 | 1610, 1505, 2391 | 1477, 1501, 2374 | 2 of 3 |
| `TCP_THIN_LINEAR_TIMEOUTS` | 832 | 784 | 1484 | 1489 | 1 of 1 |
| `TCP_RTO_MIN_US` of 20 ms | 2690, 3299, 3269 | 104, 104, 102 | 226, 200, 431 | 205, 196, 388 | 0 of 3 |
| Both | 2831 | 184 | 221 | 222 | 0 of 1 |

**Choice.** `TCP_RTO_MIN_US` alone. It needs Linux 6.15, and an older kernel keeps its default. The timeout is still the
smoothed round trip plus at least this much, so a distant peer is not affected. Linear timeouts were expected to remove the
doubling, but changed nothing, perhaps because a stalled link soon has the four segments in flight that turn them off.

The lower timeout applies only up to 64 servers. Linux also limits the delay of an acknowledgement to it, which should add
bare acknowledgements on the sparse connections of a large cluster, where [the packet rate](large-cluster-latency.md) decides
the latency. That cost was not measured.
