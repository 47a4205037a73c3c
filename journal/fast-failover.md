# Deadlines during a failover or a handover

## Problem

A payment has 50 ms. Every write and every fresh read waits for the root's leader, so each millisecond without one, beyond
50, is missed traffic. The budget is 0.5 s of traffic for a kill or a pause (goal 0.15), and 0.03 s for a planned stop.

The figures are seconds of traffic from `DeadlineTest`, in virtual time, with 200 payments a second that all add nodes,
on 3, 6 and 9 servers, and on 9 with relays. Each row changes one thing from the last design.

## A paused root leader

| Design | Missed | Elections in 60 stalls of 20 to 150 ms |
| --- | --- | --- |
| Chosen: probes with an adaptive timeout, and the new leader announces itself | 0.125 to 0.15 | None |
| No probes: the fixed timeout of 280 ms | 0.255 to 0.275 | Not run |
| No announcement | 0.245 to 0.265 | Not run |
| Probes with a fixed timeout of 70 ms | 0.105 to 0.135 | One |

Two timers of about equal length hid each other, so neither change gains much alone. The followers waited 280 ms for the
leader. Each server waited 230 ms before it subscribed to the other root replicas, and a new leader published only to its
subscribers. It now sends one heartbeat to every server that talks to the root directly.

The probes' timeout is 70 ms plus twice the longest recent delay of an answer, which halves every 3 s and starts high.
On a busy host or a slow network it therefore exceeds 280 ms, and the fixed timeout decides as before. The first stall
after a calm period can still cause an election, which costs about as much as a handover.

Only the root uses the probes, and only while there is traffic. A shard's leader delays only its own share of the writes
that add something, and probes of every shard would add frames on every server.

## A handover

The first rolling restart in the simulation missed 0.055 to 0.34 s, although leadership moved within 8 ms. Two causes:

- **An overlapping report.** A new shard leader reports all entries without an outcome as one range. If the root had
  logged the first part of it from the old leader, it answered with that outcome and dropped the rest, until the shard's
  timeout 100 ms later. The shard now reports again as soon as an outcome ends inside its first report. Doing that for
  every report was rejected without a run: in a bulk load each resend carries all ranges in flight.
- **The forwarding chain** waited 200 ms for a member whose connection had closed. This needs a burst, which the test's
  small checkpoints make of any load.

With both fixes it misses nothing.

A third cause needs a coincidence. A replica that starts changes the voters' tokens, and they then ignore a vote request
that is already on its way, so the group had no leader for 190 ms. A candidate that sees a new token now campaigns again
after 5 ms. Twenty handovers within 6 ms of another server's start missed 0.205 s before, and nothing after.

A server that was being removed at first handed over at once, like a draining one. That made the coincidence the rule,
because its replacements start at the same moment, and with real processes the root still had no leader for 140 ms. It now
only sends its clients away at once, and hands over after the replacements have been promoted.

Real processes showed two more, in the logs of `bin/benchmark-deadlines` on a host with a load of 30 to 40 on 32 cores:

- A process's first handover of the root took 31 ms, and requests waited for 30 ms more. The warm-up now moves leadership
  in its temporary cluster every 500 ms.
- At a removal, each server that started a new replica stalled for about 40 ms. It synced three scratch directories on its
  event loop, and now syncs none.

## With real processes

`bin/benchmark-deadlines` with six servers on that host, single runs. Without an event nothing was missed, but the p99 was
21 to 28 ms, so the host alone used up half of the deadline.

| Event | Missed seconds of traffic |
| --- | --- |
| Pause of the root's leader for 5 s, 1 s, 200 ms | 0.161, 0.115, 0.123 |
| The same for another server | 0.064, 0.015, 0.006 |
| Kill of the root's leader | 0.349; before these changes 0.400 |
| Kill of another server | 0.045; before 0.037 |
| Six steps of a rolling restart | 0.070, 0.024, 0.194, 0.003, 0, 0.006 |
| Return of a killed server | 0 and 0.743 |

A kill is no easier than a pause: the peers saw a connection close 0.5 to 0.7 s after a drained server's last log line,
probably because the kernel first frees its memory. The probes had backed off on this host.

In the rolling restart a handover took 5 to 37 ms, and only one of six logged slow requests. The other misses, and the
0.743 s, fell into the start of the new JVM, which shares its cores and its disk with the other five and with other work.
Two later runs, after the last change to removals, began on a calmer host:

| Data | Load on 32 cores | p99 without an event | Rolling restart | Removal | Kill: root's leader, other | Their returns |
| --- | --- | --- | --- | --- | --- | --- |
| tmpfs | 13 to 18 | 3.1 ms | 0 in all six steps | 0.001 | Not run | Not run |
| Disk | 13 rising to 31 | 5.9 ms | 0.015, 0.103, 0.265, 0.167, 0, 0 | 0.011 | 0.112, 0.049 | 0 and 2.648 |

The warm-up's request count shows how much processor time the new JVM got. The three starts on disk that missed nothing
completed 26,000 to 31,000 requests, and all others 2,000 to 17,000. Lookups in memory were slow at those times too, so
the likely cause is the host's other work. That is not proven, and separate machines were not measured.

## A pre-vote during a handover

In one of 20 simulated handovers of the root, checks waited 190 ms. A replica had just become eligible after its restart, and sent a pre-vote as the successor's vote request arrived. It granted that vote, but went on
with its own campaign, which deposed the new leader and then lost for its shorter log. Granting a vote now ends an open pre-vote. `DeadlineTest` showed this by chance at commit 09e39ae6, and no script forces that order.
