# The Raft library

**Problem.** Every shard and the root need Raft, with a commit of one round trip and one sync, about 200 servers on one
machine, and the whole cluster inside a deterministic simulation.

## Options

Method: three JVMs on loopback TCP with fsync, on 12 cores of a KVM guest whose one ext4 disk was shared with other
work. The state machine only counted. Latency is open loop at 1,000 entries/s of 1 KiB, the median of three interleaved
15 s runs. Failover is ten trials. `fdatasync` took 0.41 ms (p99 0.81) when appending and 0.22 ms (0.38) when
overwriting zero-filled blocks; a round trip took 0.11 ms.

| | MicroRaft 0.9 | SOFAJRaft 1.4.1 | Ratis 3.3.1 gRPC | Ratis 3.3.1 Netty |
| --- | --- | --- | --- | --- |
| Commit p50 / p99 / p99.9 (ms) | 0.84 / 1.9 / 3.7 | 1.59 / 3.9 / 5.6 | 1.55 / 6.7 / 25 | 1.75 / 10 / 46 |
| CPU per commit, three processes (ms) | 1.32 | 2.27 | 2.75 | 1.93 |
| Burst of 64 KiB entries (MB/s) | 334-376 | 80-82 | 130-214 | 112-166 |
| Threads per JVM, 12 groups | 35 | 226 | 114 | 95 |
| RSS, 12 groups (MiB) | 169 | 677 | 238 | 240 |
| Idle CPU, 12 groups (% of a core) | 7.5 | 20.5 | 16.6 | 11.7 |
| Leader killed / paused, median (ms) | 391 / 361 | 625 / 520 | 721 / 577 | 766 / 599 |
| Stale reads from a resumed leader | 0 of 8 | 0 of 8 | 7 of 8 | 7 of 8 |
| An empty follower catches up | Not in 25 s | 0.25 s | Not in 25 s | 0.6 s |
| Clock, executor and randomness injected | Yes | No | No | No |

MicroRaft's tail depends on a preallocated log: with plain appends p99 was 5.6 ms and p99.9 67 ms. Its failover figures
needed a clock scaled by ten, because its heartbeat settings are whole seconds; unscaled, the medians were over 2.2 s.

- **Ratis** is out: `ReadIndexHeartbeats` skips the quorum round if an earlier read confirmed the same commit index, so
  a resumed former leader serves stale linearizable reads.
- **SOFAJRaft** passed every fault test once a filter on votes was added, at 1.7 times the CPU and 4 times the memory.
  It cannot run in a simulation. It is the fallback.
- **MicroRaft** was chosen. Version 0.9 has recent safety fixes, so the version is pinned and the fault tests are ours.

## What had to be replaced

The plan was to adapt MicroRaft from outside: intercept `FlushTask`, scale its clock, reset `matchIndex`. Reading the
0.9 source showed that this could not meet the requirements. No version of that plan was built or timed.

| Finding in the source | Consequence |
| --- | --- |
| `sendAppendEntriesRequest`, in a final class, allows one request in flight, bounds it by count, and backs off for at least 1 s after a loss. A heartbeat is such a request, so it waits for a slow follower's sync. A rejection moves `nextIndex` back by one, and never below `matchIndex`. | `LogReplicator` sends. MicroRaft's first request to each follower is dropped and never answered, so its sender stays idle. |
| `logReplicationQuorumSize` commits with 2 of 4 voters. A group has 4 voters during every move. | The promise is a majority, so `LogReplicator` sets the commit index. |
| `HeartbeatTask` is per group, and `LeaderElectionTimeoutTask` raises the term without a pre-vote. | `PeerMonitor` and `Election` own the timers. MicroRaft's clock is logical and only ends its refusal of candidates. |
| Snapshots are synchronous, are forced every N entries, and truncate a log that is bounded by count. | MicroRaft gets terms and memberships but no payloads, and its snapshots are empty. `GroupLog` holds the entries. |
| A node terminates when it applies its own removal, even on replay after being added again. A founder cannot return as a learner. | Membership entries are built outside `changeMembership` and name no removed member. |
| Restoring a snapshot that changes the local role uses the store before it is assigned. | The initial members passed at a restore equal the snapshot's. |
| A lone voter at membership index 0 takes the lead inside `start`. | Logs begin with a virtual entry at index 1, so that an unverified lone voter can wait. |
| Handlers catch `Throwable`, log it and continue. | `RaftCore` compares the node with the log after every call and throws. |

MicroRaft still decides terms, pre-votes, votes, roles, log matching, truncation and the membership in effect. That is a
smaller share than planned, and the adapter (three classes) is larger than the logic that it reaches. `RaftCore` alone
uses the internal API.

## Result

Real processes: three JVMs on loopback TCP without TLS, four groups, one of them loaded open loop with 3,000 entries/s
of 1 KiB, timed from the scheduled send to the leader's apply. The 32-core virtual machine had a load average of 23 to
36 from other work on the same disk, so these figures are not comparable with the table above, and the tails are noisy.

| Measure | Result |
| --- | --- |
| Commit p50, nine windows of 5 to 8 s in three runs | 0.76 to 2.2 ms; median 0.97 |
| Commit p99 | 3.6 to 10.6 ms; median 5.6 |
| Follower's CPU, loop and log threads | 28 to 47% of a core, of which 9 to 12 points in user mode |
| Idle loop thread, four groups, a leader on every server | 0.72 to 0.82%; 0.49 to 0.57% after streams and sets left the heartbeat path |
| Idle process, with the collector and residual compilation | 0.87 to 1.5% |
| Closed connection to new leader, two runs | 12 and 19 ms. The halted JVM took another 125 to 155 ms to close its sockets. |

Simulated time, 500 seeds each, under load, with a one-way latency and a sync of up to 1 ms:

| Fault to new leader (ms): p50 / p99 / maximum | 3 voters | 5 voters |
| --- | --- | --- |
| Killed | 6 / 28 / 35 | 6 / 33 / 156 |
| Paused | 294 / 315 / 315 | 294 / 320 / 464 |
| Sends but cannot receive | 711 / 735 / 740 | 711 / 736 / 739 |
| Killed, with syncs of 0.05 to 1 s | 2,261 / 4,012 / 4,706 | 2,312 / 3,445 / 4,243 |

The third row first had a maximum of 1,096 ms: the deposed leader campaigned, and the others deferred to a pre-vote
that could not succeed. They no longer defer to the last leader. A simulated hour with 10, 20 or 30% message loss, idle
or loaded, had no election. Three idle servers exchanged 33 heartbeats a second when one led. That is 20 since an idle
leader slows to the followers' rate, which adds 300 ms to the detection of a leader that is paused while idle. The
real-process table is from before that change. One run after it cut the idle loop's wakeups from about 28 to 20 a second
but showed no gain in CPU (0.44 to 0.61%), so the remaining cost is probably the 100 ms tick in cold code.
