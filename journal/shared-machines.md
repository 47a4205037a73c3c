# Many servers on one machine

## Problem

Under the history checker's load, 100 servers on 16 cores answered only 630 to 930 requests a second, and one fault caused
33 elections. A counter of messages by type and `perf` showed:

- The servers used all 16 cores for 40,000 to 60,000 frames a second, about 0.3 ms a frame. The profile was flat, with 63%
  in Java code. We attribute that to cold caches: most frames wake a process that has not run for milliseconds.
- So the number of frames is the cost, and a healthy server may wait 100 ms for a core. The timers assume a dedicated
  machine, and answer that wait with more frames: a hedge, a probe after 20 ms, a delta fetch after 10 ms, an election after
  280 ms. Each election then sends a summary to every server.
- A shard sent about ten Raft messages for each report, because the outcome and two commit notices each left on their own.
- After the first change, a third of all appends were refused with `RESOLVE_AGAIN`. We attribute those to bans of contended
  keys, which were retried within 20 ms.

## Design

`Timeouts` derives one delay from the placement: 4 ms for each other server on the mean host, at most 0.1 ms for each
server of the cluster, and at most 40 ms. It is zero without relays, and with one server on each host.

| Cluster | Batch delay | Slack |
| --- | --- | --- |
| 100 servers on one host | 10 ms | 80 ms |
| 200 servers on one host | 20 ms | 160 ms |
| 1,000 servers on 117 hosts | 30 ms | 240 ms |

The batch delay spaces the root's versions, each of which costs a frame for every server. The slack is eight times as long.
It extends each timeout that causes a resend or a failover, and the wait of an outcome for the shard's next entry. The 2 s of
promise 4 and the 1.6 s of majority contact are unchanged. Leaders do not leave "slow" machines in such a cluster.

The cost is latency at low load: up to the batch delay for a write, and the slack for a failover. With the maximum of 40 ms,
`SharedMachinesTest` has writes of 10 to 52 ms, and a gap of 0.74 s after a pause of the root's leader.

Timeouts that adapt to measured delays were not built. A follower sees only the gaps between its leader's messages, and
cannot tell a starved leader from a paused one, so each real pause would slow the next failover.

Three changes depend on the size alone:

- **Above 64 servers, a single frame needs no keepalive.** Most connections carry one call in several seconds, and the
  keepalive and its acknowledgement were two more packets. A second unanswered frame starts the 3 s timeout. During a rolling
  upgrade, a 0.2.0 server still expects the keepalive and reconnects without it (found by reading, not measured).
- **Above 64 servers, a handshake may take 9 s** instead of 3, so that a queue of handshakes does not discard its own work.
- **A server without a root asks for the placement** every 5 ms times the server count, and at most every 100 ms. Most of
  those requests open a connection.

## Measurements

100 servers on 16 cores, with their data in tmpfs, the full load, and the faults `KILL_ROOT_LEADER` and
`PAUSE_SHARD_MAJORITY`. One run each, and all passed. The ranges are over the full intervals of 10 s.

| Servers | Checker's cores | Other work | Status 200 a second | Median write | Elections in the two faults |
| --- | --- | --- | --- | --- | --- |
| Before | The servers' | Yes | 630 to 930 | 390 to 630 ms | 33 and 14 |
| After | Its own | Yes | 1,390 to 1,580 | 100 to 210 ms | 1 and 2 |
| Before | Its own | No | 1,430 to 1,600 | 100 to 200 ms | 7 and 4 |
| After | Its own | No | 1,440 to 1,650 | 90 to 190 ms | 3 and 1 |

**We first credited the servers with the gain between the first two rows, which was wrong.** The last two rows show that at this
size it came from the [checker's own cores](history-findings.md#the-same-strictness-at-any-size) or the absence of other work.
The timers gain fewer elections and 5 to 8 Raft messages for each report instead of 10 to 13 (first two rows), and no clear
throughput. They were designed for 1,000 servers, where the delay is three times as long. That cluster
[passed](thousand-servers.md) with them, but also on another layout, so their share of that result is not known. The changes were
not measured one by one.

**A wrong first version** delayed every summary after an election by the slack. Gateways then kept sending to a paused
leader, and after unrelated changes `SharedMachinesTest` failed with a gap of 1.04 s. The slack is now the least time between
two such summaries, so the first leaves at once.
