# What the history checker found

No run found a wrong answer or a lost write. The first run found two refusals that broke the API contract, after
1,000 simulation seeds had passed. `RefusalRegressionTest` has a script for each.

## A listing was served without a shard that holds members

With two shards' majorities killed for 4 s, `members?bannedOnly=true` returned an empty list for a component that had
members there. The answer was exact, since the summary said that none was banned. But the contract says that a listing
needs every shard with members, and is refused after 2 s. The gateway asked only the shards that could fill the page.

| Option | Cost |
| --- | --- |
| Reword the contract | It is fixed. A client would also learn of the outage only partway through a long listing. |
| Ask every shard for every page | A listing of the giant would send a message to each shard for each page |
| **Ask every shard for the first page** | One scan of one item on each shard that the page does not read, in parallel with the others |

## A 503 on a healthy cluster

A stale read starts again if it outlasts its own `maxLagMillis`. After 50 attempts the gateway answered 503. With
`maxLagMillis=1` on a network with a 3 ms round trip that happened 6,325 times in one run of 9 minutes. The error table
reserves 503 for a lost majority, and alerts and clients act on that.

Answering as a fresh read with `lagMillis` 0 would be more useful. But the contract defines the lag from the response,
and a write can be acknowledged while the read runs. The read now tries until `timeoutMillis` and gets a 504.

## Two false alarms

- **Three writes "acknowledged without a majority"**, all within a second of a pause of two servers. The rule took a
  write's `check` keys for written keys. A check is a read, which may succeed for 2 s. The rule now refuses an
  acknowledgement at once for the shards of the written keys and the root, and applies the 2 s to the check. The same
  history then had no such violation. **Independent check:** the new rule is as strict as the contract allows. Its only
  new exemption is a write in the first 2 s whose lost groups hold nothing but `check` keys. The root, the sources' shards
  and the banned nodes' shards still forbid an acknowledgement at once, and a check after 2 s is still a violation. No
  test covered "at once", so `reportsWriteInFirstSecondWithoutMajority` was added.
- **A server that never became ready** after a restart. The sources had changed during the run, so the launcher had
  built and started a server with another wire format. Its peers logged `value=9 must be at least 0 and less than 3`.
  Long runs should pass a `--launcher` whose sources do not change.

## Gaps in service

- **10% loss on one link** stalled writes for up to 3.1 s. The cause was TCP's retransmission timeout, which is now lower
  ([peer connections](peer-connections.md#packet-loss)).
- **After `SIGKILL` of a local server, writes resume only after 190 to 330 ms,** although a closed connection starts an
  election at once. The sockets close late: a bare JVM with a resident heap of 2 GiB closed its socket 170 to 199 ms after
  the signal, in 12 kills. In a cluster, the next leader followed 10 to 15 ms after the reset. Not fixed.
- **Fresh reads stalled for 241 and 344 ms** in two of six losses of a server that was not the root's leader. This did not
  recur, and the cause is not known.
  - Ten more such faults (`--seed 901`, five kills and five pauses, a load average of 43 to 79) gave 27 to 91 ms.
  - That build logged every lookup and read-version round above 40 ms, and every timer that was 30 ms late. The checker
    reported one read gap of 310 ms, during a restart, for which no unaffected server logged anything above 70 ms. So a
    gap of this size can arise in the checker or the HTTP threads on a busy machine.
  - A wrong guess: that the kernel's teardown of the killed process, which lasts as long, blocks other threads. Beside 12
    kills, 16 processes on 12 cores were never delayed by more than 3 ms.

## The same strictness at any size

From 20 servers up the checker used to sample: each server and each shard was probed after a fault, but not each pair, and
with 200 servers only 122 requests of a whole run needed a lost majority. It now [sweeps](../docs/internals/history-checker.md) all
pairs. One batch for each server covers the shards that must serve, and single requests cover those that must refuse.
Further clients use only the shards that a fault affects, which are 1.5% of 200.

**The load that "gave no verdict" was the checker's own queue.** With the sweeps and the full load on 200 servers, one fault
took 4.5 minutes, and the run was stopped. Invalid requests, which a server refuses without any work, took 1.9 s at the
median like all others. Such a queue also widens every recorded interval, which weakens the freshness rule.

**The first remedy was wrong.** We blamed the one selector thread of the JDK's HTTP client, added seven more clients, and made
each client pause in proportion to its last request's duration (ee23a2e). That lowered the load exactly when the cluster was
slow. An independent review rated it a lighter test, and 88ef3e9 removed it. The eight HTTP clients stay.

**The likely cause was the scheduler.** Linux's autogroups give each session an equal share of the CPU, and `cluster start`
puts each server in its own session. So all of the checker's clients had the share of one server. With 100 servers, invalid
requests took 220 to 660 ms at the median while they shared cores, and 9 to 30 ms with `--server-cores` and the same
servers. The first run also had other work on its cores. The servers changed too ([many servers on one machine](shared-machines.md)).

Each run below ran once. All but the last had cores that other work shared.

| Servers | Load | Faults | Duration | Status 200 | Probes refused for a lost majority | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | Full | All 15 types | About 6 min | 427,342 | 247 | Passed |
| 25, with TLS on five loopback hosts | Full | Two hosts down, the root's leader down | 1.5 min | 54,046 | 588 | Passed |
| 60 | Full | Six types | About 5 min | 165,014 | 2,730 | Passed |
| 40, with the defect patches 1, 2 and 4 | Reduced | `KILL_SHARD_MAJORITY` | | | | 512, 24,576 and 240 violations of those promises |
| 200 | With the pause | Three types | 5.7 min | 56,657 | 1,839 | Passed, which does not count |
| 96, with TLS on 16 loopback hosts | Full | A host paused, a host and three shards' majority killed | 5 min | 183,045 | 882 | Passed |
| 200, on 17 cores | Full | Two types, then `REPLACE_DEAD_SERVER` | 8 min | | | **Stalled,** and stopped before a verdict |
| 60, on 6 busy cores | Full | `REPLACE_DEAD_SERVER` | 4 min | | | Stopped by our time limit before the repair |
| 60 | Full | `REPLACE_DEAD_SERVER`, `REBOOT_ALL`, `OLDER_DISK` | 3 min | 81,416 | | Passed |
| **200, on 28 cores** | Full | Ten types, in 12 faults | 11 min | 994,931 | 3,208 | **Passed** |

**The last run** tested 2495361, with the checker on four further cores and the data in tmpfs. Its faults were
`KILL_ROOT_LEADER`, `PAUSE_SHARD_MAJORITY`, `KILL_ROOT_MAJORITY`, `PAUSE_ROOT_LEADER`, `KILL_SHARD_MAJORITY`,
`OLDER_DISK_AND_REBOOT`, `FLIPPED_BITS` with `EMPTY_DISK`, `REPLACE_DEAD_SERVER` and `REBOOT_ALL`. It checked 7.4 million component
answers. The servers' cores were saturated, and 15% of the requests got a 504, including those with a timeout below 12 ms.
Requests for all shards had gaps of 1.4 s after the kill of the root's leader, 1.8 s after its pause, and 0.8 to 1.0 s after the
kill of another server. Each is sent only every 0.3 s, so these are upper bounds.

**The stall with 200 servers.** `cluster add-server` failed before it had left a configuration, while other work had taken the
cores: invalid requests took 4.6 s. Its message was lost, because the checker reported only that the killed server had exited.
We infer a timeout of its first request, since the command ran in the checker's session with a fraction of one server's share.
Commands now get a session of their own, and the checker reports both failures (b69e4e5).
