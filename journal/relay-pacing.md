# Frames in a large cluster

On the test machines a packet costs about 0.1 ms of CPU, so the frame rate of the busiest server decides what a cluster
of 200 can hold. `TrafficMeter` (in the simulation's tests) counts frames: 200 simulated servers, the benchmark's default
traffic at 300,000 edges/s and 40,000 queries/s, a round trip of 2.3 ms, and 250 ms measured after 150 ms of warm-up.
Simulated servers take no CPU time, so they batch less than real ones, and the latencies are lower bounds. One seed.

| Design | Frames/s in all | Mean server | Relay | Root's leader | Write-then-check p50 | Fresh read p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Relays forward at once | 2,369,000 | 23,700 | 44,500 | 136,200 | 22.4 ms | 7.7 ms |
| Relays pace their frames to the root | 2,214,000 | 22,100 | 37,100 | 39,600 | 23.2 ms | 9.1 ms |
| And lookups avoid relays and the root's leader | 2,218,000 | 22,200 | 30,900 | 36,800 | 23.2 ms | 9.1 ms |

A server's rate counts both directions. With writes alone, an edge took 6.7 frames before and 6.5 after. With reads alone,
a query took 9.2 before and 6.8 after.

**The wrong assumption.** Relays were meant to shield the root by concatenating what arrives in one loop iteration. But a
relay that keeps up has one report in each iteration, so the root got as many frames as without relays. Now a relay sends
to the root at most once in `relays × 125 us`, and reports and read-version queries share that frame. The root's rate
from relays is thus at most 8,000 frames/s whatever the load and the cluster's size. The price is a mean wait of half the
interval, 0.9 ms with 14 relays, and nothing at low load.

On 200 real machines a server sent 9,500 frames/s at this load, against 11,100 in the simulation. That is close to the
10,300 at which a cluster of 30 saturated, so the frame count of the mean server now limits the latency.

**Retries that fed on a slow root.** These were found by reading, and not measured. A late read-version round went
straight to all five root replicas, and a stall of the root makes the rounds of all gateways late together. A late round
now goes to another group's relay, and to the root only after 100 ms. Shard leaders resent all their reports every 50 ms
during a stall, and now back off from the third resend.

## Not built

| Candidate | Estimate |
| --- | --- |
| Two-level routing over a 14 × 14 grid | Each message travels twice over 28 links per server, which is about 790 messages/s on a link. It saves frames only if a link holds messages for over 2.5 ms, on each of two hops in both directions of every call. |
| A cache of labels at the gateway | A gateway sees 1/200 of the traffic of 500 million keys, so only hubs would hit. |

Resolving the source at its shard's leader was built later; see [latency on 200 machines](large-cluster-latency.md).
