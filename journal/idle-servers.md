# The CPU of an idle server

## Problem

An idle server should use under 1% of a core, and used 2.3% with 200 on one machine. Its protocol thread woke 77 times a
second. A wake-up costs about 0.25 ms there, so fewer wake-ups were the only lever; [JVM options](jvm-options.md) were not.

The replication tick and the root link ran every 100 ms, and set the failover time. The network's tick, each shard's
progress report, the supervisor, the gossip and the read version's refresh ran every 250 or 500 ms, each at its own phase
and with its own frames.

## Design

- Periodic tasks run at multiples of their period, so they share a wake-up, and their messages share a frame.
- When all of a server's groups are healthy and have had no entry for 3 s, its tick slows to 250 ms and sends all
  heartbeats. A replica that stops being idle requests a tick, so the election timeouts are unchanged. Contact with a
  majority is computed from the clock at each read, so the 2 s of promise 4 do not depend on the tick.
- After 3 s without a call or a new version, the root link renews every 500 ms. The first call renews at once.

Idle heartbeats now leave every 250 ms instead of 300, which is more frames but fewer wake-ups. Stopping the heartbeats of
idle groups was not tried: a replica could then not tell within 2 s that it has lost its majority.

That raised an idle group of three to 240 frames in 10 s, and the limit in `ElectionTest.sharesHeartbeatsBetweenGroups` was
raised from 220 to 250, which loosened the test. The limit is 220 again: two idle followers now exchange heartbeats every
500 ms, which gives 200 frames. No election timeout depends on those. After a pause of an idle root leader or shard leader,
`FailoverTest` had gaps of 445 and 557 ms before, and 420 and 555 ms after. A pair of servers saves nothing if either leads a
group that they share, which is the usual case for shards. A tick of 300 ms would save frames on every link. It was rejected
without a test, because a follower's tick could then come after its timeout of 580 ms.

The first draft of the root link compared two timestamps to see whether a renewal had been answered, and they were equal
when it had not. An idle server would never have left a silent relay. It was found by reading; `FailoverTest` covers it.

## Measurements

From `/proc/PID/task/*/schedstat`, 12 to 22 s after the start, C1 only, on 18 cores that other work kept busy. One run
each. The three changes were not measured separately.

| | Wake-ups of the loop a second | CPU, median | Highest | Median, 40 s later or more | Resident, median |
| --- | --- | --- | --- | --- | --- |
| 30 servers, before | 77 | 2.2% | 5.3% | 1.7% | 101 MiB |
| 30 servers, after | 18 | 0.96% | 1.2% | 0.59% | 101 MiB |
| 200 servers, after | 20 | 0.71% | 1.25% | 0.58% | 103 MiB |

Three servers on the same cores use ZGC with a large pre-touched heap, and miss both targets: 1.8% and 2.4 GiB each. The
loop takes 0.4% there, ZGC's director thread 0.5% and the thread that pins loops to cores 0.6%.

Failover after a pause, in ms:

| | Before | After |
| --- | --- | --- |
| `FailoverTest` under load, writes: root's leader, shard's leader, relay | 322, 310, 402 | 325, 309, 402 |
| The same when the first request arrives with the failure | 520, 532, 630 | 445, 500, 576 |
| History checker, 5 servers on 14 quiet cores, root's leader, four times: writes | 380 to 436 | 392 to 454 |
| The same: reads | 322 to 344 | 326 to 362 |
