# Failover times of releases 0.1.0 to 0.3.0

The figure is the **longest gap in service at any server that the fault did not hit**, in milliseconds. On each server,
one client writes an edge to every shard and another reads every shard fresh, each pausing 15 ms between requests, beside
the [history checker's](../docs/internals/history-checker.md) load. Without a fault the gap is up to about 100 ms. These runs passed the check. [Other runs](one-machine-runs.md#loss-of-one-server) have the gaps at full load.
The load is about 1,000 requests and 5,000 edges a second, far below the peak of a large machine. On saturated
servers the gap was often near 1 s, and once 4 s ([the runs](promise-checks.md#release-020)).

**Five servers on 8 cores of a busy virtual machine,** shared with the checker, with the data in tmpfs and without TLS. The
figures are from one `bin/check-history run --seed 9211`.

| Fault | Writes | Fresh reads |
| --- | --- | --- |
| `kill -9` of the root's leader | 269 | 230 |
| `kill -9` of a random server (11 faults) | 33 to 387 | 28 to 60, and twice about 210 |
| `SIGSTOP` of the root's leader | 422 | 344 |
| `SIGSTOP` of another server | 426 | 37 |
| A shard's majority is killed, and started after 7.9 s | 11908 | 10497 |
| The root's majority is killed, and started after 7.6 s | 12427 | 12260 |
| All servers are killed, and started after 2.2 s | 9836 | 9674 |
| The same as after a reboot, started after 1.9 s | 11166 | 10717 |

One killed server was ready and serving 6.6 to 8.4 s after the start command, which includes its [warm-up](../docs/deployment.md#warm-up).
Three servers with 10 million edges on 2 cores each took writes 7 to 12 s after they were all restarted under load.

**Seven 2-core virtual machines in three zones** (3, 2 and 2 servers), with TLS and tokens, about 95% busy. In earlier runs
on such machines, the round trip was 3 ms and `fdatasync` took 0.6 to 2 ms. Their speeds may differ by a factor of two.
The figures are from release 0.1.0, in one `bin/check-history record --seed 716`. Those in parentheses are from two runs on earlier builds,
the first of which failed for a 503 in place of a 504.

| Fault | Writes | Fresh reads | Elections, including the move back |
| --- | --- | --- | --- |
| The root's leader is cut off | (512, 461) | (393, 377) | (3, 3) |
| Another root replica is cut off | 381, and 558 at its return | 259, and 283 at its return | 2 |
| One server cannot send | 486 (413, 367) | 97 (93, 74) | 2 |
| One server cannot receive | 601 (724, 570) | 146 (483, 90) | 2 |
| The root's leader is paused | 508 (446 in the second) | 372 (361 in the second) | 3 |
| One machine loses power | 441 (356, 491) | 84 (61, 153) | 2 |
| One machine is destroyed | 494 (474, 454) | 86 (84, 82) | 1 |
| A zone is cut off | 532 (476, 358) | 89 (286, 240) | 4 |
| A zone loses power | 485 (461, 460) | 410 (374, 366) | 5 |
| Shards lose their majority for 10 s | 10540 (10736, 10513) | 9131 (9230, 9017) | 4 |
| All machines lose power and restart after 4 s | 15687 (15467, 16545) | 15669 (14356, 16530) | 11 |
| One disk is limited to 20 operations a second for 15 s | 131 (258, 107) | 106 (312, 77) | 0 (2, 0) |
| All disks are limited to 100 for 15 s | 524 (498, 508) | 57 (65, 70) | 0 |
| All disks are limited to 20 for 20 s | 3182 (3000 in the second) | 78 (78 in the second) | 0 |
| 10% packet loss between two zones for 20 s, with TCP's default retransmission timeout of 200 ms | 1494 (3117, 1633) | 95 (690, 1530) | 0 |
| Clocks jump by up to 2 hours | 79 (106 in the second) | 61 (94 in the second) | 0 |

Adding a server and moving the destroyed one's replicas took 29 s (18, 19) under load, with about 440,000 edges in the graph.

## In the simulation, release 0.3.0

`FailoverTest` prints the latency of the slowest request to any other server. These are virtual times, the worst of three
seeds, with 9 servers, a one-way latency of 0.1 to 1 ms and syncs of up to 1 ms:

| Failed server | Killed: fresh reads / writes | Paused, cut off or without power: fresh reads / writes |
| --- | --- | --- |
| Root leader | 9 / 12 ms | 320 / 317 ms |
| Root follower | 5 / 11 ms | 6 / 11 ms |
| Shard leader | 4 / 18 ms | 6 / 398 ms |
| Shard follower | 4 / 11 ms | 6 / 12 ms |
| Relay that also leads a shard | 5 / 20 ms | 24 / 392 ms |

`bin/simulate --seeds 20001..30000 --threads 20` passed in 93 s on 20 cores of a 32-core machine.

## Deadlines on separate machines

Commit 46e306f with `bench` able to start at a 50 ms timeout. Six 8-core servers with TLS had a round trip of about 3 ms. A machine of
its own ran `bench --rate 5000 --edges-per-query 0 --timeout-millis 50 --timeline`, which is 2,000 payments a second through the Java
client. Each event hit every server in turn, 22 s apart, so the root's leader was among them. One run each; no answer was wrong.

| Event | Payments missed for each server | Worst, in seconds of traffic | p50 / p99 of the run, ms |
| --- | --- | --- | --- |
| SIGTERM and restart | 1, 2, 0, 0, 0, 17 | 0.009 | 13 / 29 |
| `kill -9` and restart | 129, 81, 304, 68, 87, 278 | 0.15 | 12 / 36 |
| A pause of 3 s, five servers | 100, 117, 147, 330, 251 | 0.17 | 12 / 36 |
| Removal of the root's leader, five servers with about 25 million edges | 546 | 0.27 | 9 / 44 |

The pause run also missed 441 payments before its first event, and the removal 126, for no known reason. A first attempt at both was
void, because they overlapped by mistake.

The rolling restart was repeated beside 150,000 edges/s from another machine, which is 15 times a server's share of the target load.
The p99 was then 47 ms, and up to 160 payments a second missed between the events. In the seconds of the signals at most 15 did. That
run had no baseline without events, so its excess is unknown.

On one 8-core machine with all six servers, a step of a rolling restart had missed 0 to 3.0 s and a removal 0.31 to 0.71 s. A starting
JVM takes processor time from its neighbors there.

## Deadlines of release 0.4.0 against their targets

The table shows how much traffic takes over 50 ms during each event, at 2,000 payments a second through the Java client over TLS. The first three rows are the worst of five or six servers in turn, on
separate 8-core machines with a round trip of 3 ms. The others are three runs of `bin/benchmark-deadlines` on one machine.

| Event | Seconds of traffic missed | Target |
| --- | --- | --- |
| A server is killed, and returns | 0.15 | 0.5 |
| A server is paused for 3 s | 0.17 | 0.5 |
| One step of a rolling restart | 0.01 | 0.03 |
| The root's leader is removed, with 4 million edges | 0.035 to 0.074 | 0.03: missed |
| The service's first 1,000 payments after `warmUp()` | 0, 0 and 28 payments | 10: missed once |
