# Latency on 200 machines

A build shortly before the first release held 300,000 edges/s and 40,000 queries/s on 200 machines at a p50/p99 of 95/229 ms for write-then-check
and 33/132 ms for fresh reads. The targets are a p99 of 60 and 25 ms. The explanation at the time, the packet rate, was
unproven: a TCP connect took only 3.3 ms under that load. [many-machine-runs.md](many-machine-runs.md) describes the machines.

## Where the time went

A temporary build timed each step inside the servers and counted frames by their first message. A sampler on each machine
read the threads' CPU and run-queue time and the packet counters, and sent ICMP echoes to random servers. Each column is
one run with 34% merging edges, and 1,500 edges/s and 200 queries/s for each server. Times are p50/p99 in ms.

| | 0.1.0, 36 servers, 20 s | 0.1.0, 200 servers, 15 s | Dedicated servers and answers through relays, 200 servers, 105 s |
| --- | --- | --- | --- |
| ICMP round trip | 2.9 / 10 | 5.5 / 33 | 4.1 / 24 |
| Packets sent a second | 11,600 | 13,600 | 12,700 |
| Lookup | 3.6 / 12 | 7.7 / 35 | 5.6 / 27 |
| Shard's commit | 3.3 / 11 | 5.6 / 24 | 4.4 / 18 |
| Root's commit | 4.7 / 10 | 8.3 / 20 | 5.2 / 12 |
| From the shard's commit to its outcome | 14 / 29 | 25 / 59 | 18 / 40 |
| Append, at the gateway | 26 / 53 | 47 / 129 | 31 / 84 |
| Read-version round, through a relay | 8.6 / 20 | 14 / 42 | 9.1 / 29 |
| Write-then-check, at the client | 43 / 79 | 82 / 234 | 57 / 156 |
| Fresh read, at the client | 17 / 40 | 32 / 103 | 22 / 77 |

The last column averages over the ten variants below.

- **With 36 servers it is the number of round trips.** Every step costs about its round trips, and half the load gave nearly
  the same latency.
- **With 200 it is also the packet rate.** The echo, which never enters a server, slowed as much as the lookup did. The
  tunnel's threads waited for a processor 5.3 s in each second, against 1.4 with 36 servers. About a quarter of the packets
  were bare TCP acknowledgements. Retransmissions were 5 a second.
- **A few machines decide the p99.** One lost 1.3 cores to its host and had a round trip of 112 ms at p90, and several others
  had twice the mean. Each is the gateway of 0.5% of the requests, and leads a shard that 1% of the writes touch.

## What changed

Frames are from `TrafficMeter` ([method](relay-pacing.md)), with 200 simulated servers, each row on top of the one before.
The first row already has the digest of recent changes and one lookup for each distinct key, which took the total from
2,218,000.

| Change | Frames/s in all | Root's leader | Relay | Write p50 | On the machines |
| --- | --- | --- | --- | --- | --- |
| Before | 1,897,000 | 32,200 | 27,400 | 21.2 ms | |
| No shards on relays and root replicas | 1,874,000 | 28,400 | 23,400 | 21.0 ms | Write p50 at the gateway from 76 to 60 ms, in two runs on the same machines |
| The root answers writes through the relays | 1,689,000 | 27,300 | 22,300 | 19.7 ms | From 60 to 51 ms, and 900 fewer frames/s from each server |
| The shard's leader looks up the source | 1,341,000 | 25,600 | 20,500 | 19.6 ms | Not measured alone |

Together, and with the digest, a real server sends 5,900 frames/s instead of 9,500, and the steady run took 44/150 and
16/58 ms. Two further changes have no measurement of their own:

- **A server reads from the replicas that read from it,** so that acknowledgements ride on frames.
- **Leadership leaves a slow machine.** Replicas compare the mean latency of their own servers' lookups, and the leader hands
  over if it has been 1.6 times slower for 5 s. It works in simulation, but on the machines it is restless: about 240
  handovers in 10 minutes, and 9 for one shard. Leading more shards slows a server, and a gateway with bulk requests looks
  slow. It needs a comparison with and without it, and probably a longer wait before leadership returns.
  [slow-servers.md](slow-servers.md) describes what replaced it.

## Tried without a gain

One run on 200 machines switched between ten variants every 5 s, twice round. Times are p50/p99 at the gateway. Variants
that should have had no effect differ by 4 ms at p50, so only the first two rows after the default stand out.

| Variant | Write | Fresh read |
| --- | --- | --- |
| Default | 51 / 138 | 17 / 60 |
| The shard's leader answers writes | 60 / 157 | 19 / 59 |
| Lookups hedge three times later | 57 / 161 | 18 / 69 |
| A second root entry in flight (adopted: the outcome took 14 ms instead of 17) | 47 / 124 | 17 / 54 |
| Relays pace at half, or at twice, the interval | 50 / 124, 49 / 125 | 16 / 48, 17 / 52 |
| Replicas wait 100 ms instead of 10 before they fetch deltas | 48 / 129 | 15 / 51 |
| Rounds ask all five root replicas | 54 / 167 | 17 / 64 |
| Rounds count as late three times later | 53 / 140 | 17 / 59 |
| The event loop does not poll | 51 / 129 | 17 / 56 |

With 36 servers, one run each:

- `TCP_QUICKACK` off after each write, with Reno instead of BBR, left bare acknowledgements at 29% of the frames, against 30%.
- HTTP on the protocol's thread gave a p50 of 55 ms against 52.
- Pinning the server's threads gave 43/80 ms against 50/84, but on an older and so warmer process. It was not pursued.

## What remains

The p99 is 150 ms with 34% merging edges, and was 74 ms ten minutes later with 12%. The cause of that difference was not
isolated. In the slower run the root made 190 versions a second instead of 465, its leader sent 44 MB/s, and gateways
repeated 5,100 lookups a second instead of 840. Another machine led the root, and the slow machines changed over time.
The root's leader and the relays do not move off a slow machine. With 36 servers, a run whose first relay lost 1.5 cores to
its host was no faster than 0.1.0 (45/87 ms), although each server sent 8,000 packets/s instead of 11,600.
