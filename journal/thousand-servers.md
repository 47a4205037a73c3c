# 1,000 server processes

All attempts used TLS and tokens. Every pair of servers needs a connection, because the checker sends every server a request
for all shards. The first five ran on 25 machines with 8 vCPUs and 40 servers each. The sixth is the one that counts.

| Attempt | What happened | Cause |
| --- | --- | --- |
| 1 | Three servers halted, and the first sweep stalled on one of them. | A bug: see below. |
| 2 | Several gateways answered nothing for 120 s. | A bug: see below. |
| 3 | The sweep advanced, until a time limit around the recorder ended it. | The test's procedure |
| 4 | Under the load, 30 to 60% of the requests timed out, the root changed its leader repeatedly, and the fault's sweep had not ended after four minutes. It was abandoned without a verdict. | A machine received 30,000 packets/s, and its tunnel dropped some. The servers' timers added to the overload. |
| 5 | Passed at a056991, but with one fault and a checker that paused in proportion to each request's duration. | That load was lighter, so the pass does not count. |
| 6 | Passed at b69e4e5, without that pause, with three compound faults. | |

**A timeout on a closed socket halted the server.** After 3 s of silence a connection sets `SO_LINGER` and closes. Netty
closes a socket before it reports the close, and a tick in between got an exception, which halts the process. It takes a
close and a timeout in the same loop iteration, so only a storm of reconnections showed it. The first release has the bug
too. `TcpNetworkTest.survivesATimeoutOnASocketWhoseCloseIsNotYetReported` covers it.

**1,000 handshakes at once never finished.** One gateway's loop had used 48 s of CPU, and its log showed hundreds of peers
closing and reconnecting every 10 s. We infer that the handshakes blocked the loop for longer than the 3 s after which
peers close both new and established connections, so the work began again. A server now starts at most 16 attempts in a
round of 10 ms, and a busy loop stretches the rounds. A limit on the attempts in progress was rejected without a test,
because dead or paused peers would hold all of its slots. A cold server of this size, which runs without the optimizing
compiler, still needs about 20 s for its 1,000 connections, and answers requests for all shards with 503 meanwhile. In the
fifth and sixth attempts, reads opened most connections before the recorder's first sweep.

## The sixth attempt

The servers had the changes in [many servers on one machine](shared-machines.md), and the processes were spread over more
tunnels. With 100 machines or more, the relays and the root's replicas host no shards.

| Machines | vCPUs each | Servers each | Role | Packets received a second under the load |
| --- | --- | --- | --- | --- |
| 96 | 2 | 10 or 11 | 963 shards | 5,000 to 17,000 |
| 16 | 2 | 2 | Relays | 9,000 to 12,000 |
| 5 | 4 | 1 | The root | 3,000 to 11,000 |
| 1 | 8 | | The recorder | 25,000 |

All servers listened after 42 s. Before the recording, each got a read of 8,000 keys, two servers of a machine at a time, which
opened the connections in 84 s. The load then ran for about 12 minutes at about 3,000 requests a second. Between faults the
median write took 103 ms and the median read 29 ms. The median machine was 69% busy, and 98% during a sweep. A sweep of all
pairs took about a minute.

| Fault | Servers | Probed for | From the restart to `ready` | Elections |
| --- | --- | --- | --- | --- |
| The root's leader and a majority of three shards were killed, and a relay machine and a shard machine paused | 15 | 107 s | About 28 s | 843 |
| The root's next leader, a relay machine and a shard machine were cut off together, and another shard machine lost power | 23 | 87 s | About 94 s | 306 |
| Three of the root's five replicas lost power | 3 | 16 s | About 19 s | 53 |

The third fault stayed in force for another 45 s, which the checker does not judge. The checker counts an election when it
first sees a term, and asks each server only every 50 s, so the first row includes most groups' first term. The logs show 2,046
terms in all, of which 964 were first terms.

The history has 1,580,083 successful responses, 19.2 million component answers, 10 million acknowledged edges, 14,440 probes
refused for a lost majority, and no violation. Of 2.14 million requests, 384,305 got a 504. The checker had given 233,913 of
those a timeout below 12 ms, which leaves 7% of all requests. No server exited by itself.

**Not fixed.**

- **Shards still change leaders on saturated machines.** One group of the rebooted machine reached term 10.
- **A rebooted machine with ten servers recovers slowly.** One of its servers was verified 14 s after its start, but the last
  server of the cluster was `ready` only 94 s after the restart. We attribute that to 10,000 TLS handshakes on two loaded cores.
- **The run says little about failover times.** Requests for all shards take 1 to 3 s on these machines, and had gaps of 8 s
  during the second fault and 25 s after its repair.
- **For about 30 s of the first fault, requests queued in the recorder,** for a reason that we did not find. Invalid
  requests then took 300 to 450 ms at the median, and otherwise 3 to 15 ms. They also took 2.4 s in the load's first seconds.
