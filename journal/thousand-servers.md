# 1,000 server processes

The history checker ran against 25 machines with 8 vCPUs and 40 servers each, with TLS and tokens. Every pair of servers
needs a connection, because the checker sends every server a request for all 1,000 shards. The fifth attempt was the first
to reach a verdict.

| Attempt | What happened | Cause |
| --- | --- | --- |
| 1 | Three servers halted, and the first sweep stalled on one of them. | A bug: see below. |
| 2 | Several gateways answered nothing for 120 s. | A bug: see below. |
| 3 | The sweep advanced, until a time limit around the recorder ended it. | The test's procedure |
| 4 | Under the load, 30 to 60% of the requests timed out, the root changed its leader repeatedly, and the fault's sweep had not ended after four minutes. It was abandoned without a verdict. | The checker had no bound on its requests in flight. A machine received 30,000 packets/s, and its tunnel dropped some. |
| 5 | Passed, at a056991, with the bound. | |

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
fifth attempt, reads opened most connections before the recorder's first sweep.

**The verdict.** One compound fault killed two followers of the root, a relay and the majority of a shard for about three
minutes. The history has 141,399 successful responses, 8.4 million component answers, 11,998 correct refusals and no
violation. The machines were still overloaded: 22,604 requests got a 504, and there were 1,048 elections. So this run
shows safety, and says nothing about gaps. Partitions, pauses and power loss were not run at this size.

**Not fixed.** While the root is unavailable, a server asks a random server for the placement every 100 ms. A freshly
started cluster had about 350 connections on each server before its first request, which we attribute to that.
