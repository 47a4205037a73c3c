# The promises, and how a black box can check each

## Problem

The simulation's oracle runs without HTTP, TLS, sockets, files or threads, and it was written beside the protocol. A
misreading of the contract could be in both. The checker's rules were therefore written from the five promises, the API
contract and docs/ alone, before any server source was opened. The source was read afterwards, for the defect patches
and for two fixes (history-findings.md).

## The list

| # | Promise | Check |
| --- | --- | --- |
| 1 | A write is acknowledged only once a majority has it durably | No write that began and ended while its shard or the root had no majority gets a 200 |
| 2 | An acknowledged edge survives | It is in the final export, at or below the acknowledged version |
| 3 | An acknowledged ban or unban takes effect | The node has that state at some version between the request's start and its returned version |
| 4 | A version never disappears | No answer names a version above the final one, and no pinned read of a returned version gets a 400 |
| 5 | A version never changes | Each edge was sent before any client saw its version or a later one. Exports taken during the run equal the final one at their version. |
| 6 | A 400 stores nothing | Each final edge and ban change is explained by a valid request |
| 7 | Every answer is exact at the version that it names | `connected`, `exists`, `banned`, `size` and `bannedCount` equal the model's, in `check` too |
| 8 | Keys are returned unchanged | Keys have spaces, `+`, `&`, `%`, quotes, backslashes, leading zeros and multi-byte characters |
| 9 | A missing node is connected to nothing, and has no members | As 7. Reads draw from keys that do not exist yet. |
| 10 | A listing has each member, banned member or edge once, through any servers | Each page goes to a random server. Items are compared with the model, and so is their count at the null cursor. |
| 11 | An export has each edge once with its first version, each ban change, and a last line | As 10 |
| 12 | A fresh read, and a write's version, cover every earlier acknowledgement | The version is at least the highest acknowledged before the request's start, and `lagMillis` is 0 |
| 13 | A stale read's lag is bounded and reported | `lagMillis` <= `maxLagMillis`, and the version covers what was acknowledged `lagMillis` before the start |
| 14 | A pinned read is at exactly V, has no `lagMillis`, and repeats | Pinned batch reads are repeated later on other servers and compared |
| 15 | A read is refused once a needed group has had no majority for 2 s | No such read succeeds, and a probe with a 3 s timeout gets a 503 that names a lost group |
| 16 | Other shards keep working | A write and a read of each remaining shard succeed during the fault |
| 17 | No partial answer | Batches, listings and exports are complete. An error's body has only `error`. |
| 18 | Two nodes have the same id exactly when they are connected | One id for each component, and no id for two components at one version |
| 19 | The largest part's id survives, and nothing else changes an id | The id is constant until a merge with a part that is at least as large. After a tie it is one of the tied ids. |
| 20 | A ban request takes effect at most once for each node | Each ban change is matched with a request of its own |
| 21 | A delayed ban cannot undo a later unban | A request that got an error cannot explain a change above the version of a later acknowledged request |
| 22 | The error table | Code and status agree, a valid request gets no 400 or 500, an invalid one no 200, a 429 has `Retry-After`, a 503 names a group, and a 504 is not early |
| 23 | An empty, old or damaged disk needs no operator | The server becomes `ready` and serves, and no process exits by itself |
| 24 | Service resumes after faults | Every server completes a write and a fresh read of all shards |
| 25 | Failover takes at most 1 s | Reported and not asserted, because it depends on the machine |

Added after a comparison with the README and the finished manual:

| # | Promise | Check |
| --- | --- | --- |
| 26 | `/v1/components` and `check` answer in request order; a page has at most `limit` items | Compared by index, and counted |
| 27 | A repeated edge changes nothing, a self loop creates its node, and an unban creates none | As 7 and 11. Probes are repeated self loops. |
| 28 | A dead server can be replaced under load | `REPLACE_DEAD_SERVER`, and a destroyed machine |
| 29 | No answer depends on the wall clock | Clocks jump by up to 2 hours, on separate machines only |
| 30 | Acknowledged data is synced | Power loss of one machine, a zone and all machines, on separate machines only |
| 31 | Every version stays readable, with the same ids on every server and after any restart | Pinned reads draw from all earlier versions, through `KILL_ALL` and `REBOOT_ALL`. Rules 14 and 18 compare their ids. |

Added after 0.1.0, from a new reading of the five promises, the README and the manual by someone who wrote none of the code.
Rows 32 to 37 name the mechanisms that now stand behind older rules.

| # | Promise | Check |
| --- | --- | --- |
| 32 | A `check` is exact although it is advanced by digests: for keys that the request creates, keys that it does not name, repeated keys and 1,000 keys | `--contention`: all clients merge, ban and unban the same 512 keys. Rules 7 and 18. |
| 33 | A fresh read is exact although its lookups precede its version | The same. Each answer is read again, pinned, on a random server. |
| 34 | Versions that are too large for a digest, and merges of two heavy components, change no answer | Bursts of 80,000 new nodes, which are checked while they merge |
| 35 | A listing from parallel scans has each item once, with any `limit` up to 100,000 | Rule 10 on components that are merging |
| 36 | An acknowledgement through a relay, or of a source that its leader resolved, means the same | All rules with 25 or more servers. Writes have 1 to 39 edges, and half of the sources are not checked. |
| 37 | A restart after a process crash is verified by generations | The kills and old disks of rule 23, under load |
| 38 | Overload costs a 429 with `Retry-After`, never a wrong answer or a lost write; a refused write may be stored | All rules during the bursts, and beside `bench --saturate` |
| 39 | An expired report loses and duplicates nothing | As 38, with new nodes only. `expired_reports` must be above 0. |
| 40 | 0.1.0's data keeps its versions and ids in later builds | One history whose servers run 0.1.0 until `KILL_ALL`, and then the new build |
| 41 | `ready` means that the next server may be restarted | Each server is killed and loses its marker as soon as the previous one is ready. No request may get a 503. |
| 42 | The `graph` figures of `/v1/status` | Compared with `verify` on every server, once, after the load |

### Promises that the history checker does not check

| Promise | Checked by |
| --- | --- |
| 401, 403, roles, other origins; mutual TLS between servers | `AccessControlTest`, `ServerSecurityTest`, `DeploymentIT` |
| 404, 405, 413, limits on keys and items, pipelined requests in order | `ValidationTest`, `HttpFramingTest` |
| 429 at each limit; scans cannot starve checks | `OverloadTest`, `LimitsTest`. The checker reaches only the limits on writes and reads in flight. |
| A full disk or a failed sync stops the server and loses nothing | The simulation; one manual run in docs/overload.md |
| Two empty disks stop a group; a server that returns to an earlier machine; forced verification | `DiskVerificationTest`, `ForcedVerificationTest` |
| Overlapping faults; frequent expiry of the root's window; colliding hashes in a digest | The simulation and `ChangeDigestTest`. The checker injects one fault at a time, with default sizes. |
| Replicas never share a host, and share a zone only if they must | `PlacementPlannerTest` |
| Another cluster's data directory is refused; released data stays readable | `DataDirectoryTest`, `ReleasedDataIT` |
| The Java client never repeats a ban, and no failure becomes `false` | `FailoverTest` and `CallsTest` in `client`. The checker has its own client. |
| Import reports bad rows and resumes; a backup restores components and bans | `InputParsingTest`, `ImportClusterTest` |
| The console renders keys as text; the documented examples run | `ConsoleBrowserTest`, `DocumentationExamplesTest` |
| Latency, throughput and memory figures | Benchmarks only. Nothing asserts them. |
| A 503 means that the named group really has no majority | **No rule** outside a majority fault: rule 22 only requires a name. Counted once, for the final code. |
| Stale reads keep working while the root has no majority | **Not checked**: such an answer must be exact, but need not be given |
| Rotation of tokens and CAs, the Docker image, the systemd unit, macOS | **Not checked** |

## Decisions

**No linearizability search.** Every answer names its version, and the export gives each edge's version. The order is
therefore known, and the check is one pass. The export is not trusted: rules 2 to 6 tie it to what clients sent.

**Raw exchanges.** The history holds requests and response bodies as text. A rule can be corrected and the same history
checked again, which was needed once.

**A sliding range of keys.** With uniform keys nearly every answer is soon "connected, in the giant", and a stale or
mixed-version answer equals the right one. Here reads and writes share 16 groups of 24 keys, and the range moves on
every 12 writes. In the runs on seven machines about five of six `connected` answers were false.

**Long repeated edges for checkpoints.** A checkpoint needs 32 MiB of log in a shard. Edges of 500 bytes, 90% of them
repeats, reach that without making exports too large to record.

**What a client cannot know.** A stale read's lag counts back from the server's response, which is only known to follow
the request's start, so rule 13 has the request's duration as slack. A request without a response may sit in a paused
server's socket, so rule 21 applies only to requests that got an error.

**Sampling from 20 servers up.** The first run with 200 servers reached no verdict in 153 s. Its 1,800 client loops left
10 to 65% of the requests unanswered before any fault, and the end of one fault waited for 80,000 sequential probes, two
for each pair of server and shard. `Sampling` keeps the total rate at that of about ten servers, and covers each server and
each shard once. The rules for answers are the same. The cost is that a stall of one particular pair can go unnoticed.
Sweeps of all pairs have [since replaced it](history-findings.md#the-same-strictness-at-any-size).

## Results

### 200 servers on one machine

Commit fdfc164, `run --short --servers 200 --seed 200`, one run on a 32-core VM with a load average of up to 134.
**Passed** in 4 min 28 s with no violation. The faults were `KILL_ROOT_LEADER`, `PAUSE_OTHER`, `KILL_SHARD_MAJORITY`,
`PAUSE_ROOT_LEADER`, `EMPTY_DISK` and `PAUSE_SHARD_MAJORITY`.

It checked 47,145 successful responses, with 274,900 acknowledged edges, 302,489 component answers, 2,953 ban changes and
189 complete listings. Only 122 requests needed a lost majority, and the light load causes no checkpoint. Of 4,198
responses with status 504, all but 93 had a timeout below 12 ms or `maxLagMillis=1`. The run gives no failover times,
because its probes pause for up to 3 s.

### Release 0.1.0

Commit e09417d, with default settings. **Both runs passed, with no violation of any rule.** Each ran once.

| | One machine | Seven machines |
| --- | --- | --- |
| Setup | `run --seed 711`: 5 servers on 12 cores of a busy VM | `record --seed 716`: 2-core VMs in three zones, TLS and tokens, about 95% busy |
| Faults | All 15 types, 19 injections in about 4 minutes | 15 in 7 minutes |
| Responses with status 200 | 291,275 | 388,975 |
| With status 400, 503 and 504 | 3,165, 1,890 and 7,811 | 3,026, 2,750 and 22,915 |
| Requests without a response | 35,144 | 19,064 |
| Acknowledged edges, repeats included | 1,447,388 | 2,379,217 |
| Ban changes | 18,247 | 16,953 |
| Component answers | 1,045,553 | 1,370,830 |
| `connected` answers, false and true | 18,302 and 3,919 | 16,369 and 2,969 |
| Stale answers; repeated pinned reads | 17,051; 11,750 | 11,978; 10,903 |
| Complete listings | 1,906 | 1,086 |
| Requests that needed a lost majority | 1,283 | 2,613 |
| Final version; largest component | 111,017; 111,739 | 75,990; 135,002 |
| Longest gap after the loss of one server: writes, fresh reads | 443 ms, 343 ms | 601 ms, 372 ms |

The faults on seven machines were five partitions (two of them one-way, one of a zone), a pause, power loss of one machine,
a zone and all machines, three cases of slow disks, packet loss, clock jumps, and a destroyed and replaced machine. Server 4
led the root at first, so this time the root's leader was paused and lost power, but was not cut off. The gaps are in
docs/operations.md.

The load is closed-loop and about 1,000 requests a second. It kept the seven machines busy, but no run had a 429, so the
promises were not checked under overload. The seeds are new, but the generator is that of the earlier runs.

A full local run at 2b39385 (seed 701) had also passed. The first attempt at the local run above started no server, because
another process held its port.

### Heavy load and new workloads

The check of 0.1.0 had one workload and no overload. To see whether that mattered, one condition was removed from
`RecentChanges`, so that a version without a digest was skipped. With the same seed and five pauses, **the old workload
passed** (82,735 component answers), and `--contention 6` found 32,343 wrong fields. That defect is now in
`checker/defects/`.

Exports would hold `bench`'s edges too, tens of millions of them, which the model cannot explain or store. Its keys share no
component with the checker's, so `--beside-bench` drops their lines before they are recorded. Versions, digests and queues
are still shared.

These runs came before the last changes. Each ran once, with data on tmpfs, on 18 cores that other work kept at a load
average of 75 to 140. So the servers were saturated at low rates. **None had a violation, and `bench` no wrong answer.**

| Commit, seed | Servers | Load beside the old workload | Faults | 200s | 429s | Component answers |
| --- | --- | --- | --- | --- | --- | --- |
| a056991, 8101 | 5 | Contention 6; for the first 150 s `bench --saturate --batch 100` (36,000 edges/s) | All 15 types | 546,034 | 369 | 3,813,878 |
| 767ecb9, then a056991; 8102 | 3 | Contention 3 | 5 pauses on 0.1.0, `KILL_ALL`, 4 more types | 111,833 | 107 | 937,245 |
| aa51ddf, 8103 | 25 | Contention 3; `bench` offering 20,000 edges/s in payments | 7 | 128,337 | 150 | 1,053,671 |
| 2cafea9, 8105 | 5 | Contention 4; for 110 s `bench --saturate --profile new-nodes --batch 1000` (258,000 edges/s, 55,627 more 429s, some expired reports) | 8 | 167,083 | 853 | 1,494,336 |
| 2cafea9, 8107 | 3 | Contention 6 | 6 rolling reboots, with no 503 | 122,557 | 125 | 909,231 |

`bin/benchmark --profile huge-merge --rate 100000 --list-giant` (2cafea9, seed 8106) went through two pauses, two kills and
a restart of all servers with no wrong answer. `verify` then found no difference in 1,338,106 nodes.

Under the saturating load of new nodes, a failover took up to 2.5 s, and an emptied server needed 66 s to become ready, the
second half of it after that load had ended. Whether it would have caught up under that load is not known.

### The final code

Commit 97db257, with default settings and new seeds. **Every run passed, with no violation of any rule, and `bench` found no
wrong answer.** Each ran once. The counts are the checker's own, without `bench`'s requests.

| | 7 machines | 27 servers with relays on 9 machines | 5 local servers | 5 local servers | 5 local servers |
| --- | --- | --- | --- | --- | --- |
| Seed, `--contention` | 8216, 12 | 8217, 6 | 8302, 8 | 8303, 8 | 8301, none |
| `bench` beside it | `--saturate --batch 100` | 20,000 edges/s in payments, `hot-key` | `--saturate --batch 100` | 300,000 edges/s, `--batch 100` | None |
| Its edges/s and queries/s, outages included | 70,000 and 9,200 | 18,000 and 2,300 | 79,000 and 10,600 | 272,000 and 36,000 | |
| Its checked answers | 3,854,714 | 3,628,923 | 3,767,187 | 4,246,333 | |
| Faults | 15 in 6 minutes | The same | All 15 types | 8 | All 15 types |
| Responses with status 200 | 619,154 | 1,262,137 | 505,644 | 203,909 | 346,988 |
| With status 429 | 628 | 968 | 457 | 217 | 0 |
| With status 503 | 19,361 | 39,558 | 4,729 | 1,280 | 3,126 |
| With status 504 | 59,075 | 134,971 | 33,219 | 10,367 | 16,161 |
| Acknowledged edges, repeats included | 4,881,699 | 3,957,417 | 3,733,776 | 1,285,417 | 1,729,415 |
| Component answers | 5,101,048 | 9,677,482 | 3,495,135 | 1,417,301 | 1,109,586 |
| Longest gap in writes while one machine was lost | 850 ms | 1,489 ms | 3,973 ms; next 1,057 ms | 502 ms | 425 ms |

`bench`'s batches had 12% merging and 80% repeated edges, and its payments 12% and 50%. The local runs shared 18 cores with
each other or with the simulation. Only the last column's data was on a disk, the other local data on tmpfs.

The machines were VMs with 2 cores (the 7) or 4 (the 9) in three zones, with TLS and tokens, and a median CPU use of 95%. The
faults were six partitions (the root's leader, two one-way, two machines, all three zones from each other, and one zone), a
paused zone, power loss of the root leader's usual machine, of a zone and of all machines, **power loss of one zone while
another was cut off**, slow disks, packet loss, clock jumps and an emptied disk. They followed a fixed schedule, so these two
runs had the continuous probes but no sweep for each fault. Afterwards `verify` found no difference in 5,290,034 and 2,707,518
nodes, and no server had exited.

Also on this commit:

- A history that began on 0.1.0 and continued on this build after `KILL_ALL` and `EMPTY_DISK` passed (seed 8304, 3 servers,
  contention 2, 516,003 component answers).
- `bin/simulate --seeds 8300001..8310000` passed all 10,000 seeds.
- On the machines, slow disks, packet loss and the paused zone caused no 503. Every 503 came from a server that could not reach a
  majority, or up to 0.9 s after the partition ended, or while rebooted servers were starting. Two of those came from a
  starting server while the rest of the cluster was serving.

**What remains weak.** The checker itself reached a median of only 1,400 to 3,400 requests a second, because the servers were
saturated. The other load is `bench`'s, whose oracle gives bounds for a component with a write in flight, not an exact value.
Failover within 1 s does not hold on saturated servers. After a power loss of all machines, writes stopped for 24 to 28 s.

The gap of 3,973 ms is **not explained**. One server that the fault had not hit answered nothing for about 3 s, not even its
status, while the others served. It had just received a burst, and the machine's load average was 78, so a collector pause
and a wait for a core both fit. Its log was not kept.

## Review of the sampling for large clusters

`Sampling` was read independently of its author. Below 20 servers the stride is 1, and the load, the probes and the waits
are as before. From 20 servers up the safety rules are the same, but the check is **less strict**: clients are slower by the
stride, progress is required for each server and each shard but not each pair, and only one server in a stride repeats the
final pinned reads. It was introduced after a run with 200 servers at the full load gave no verdict. So the pass with 200
servers does not replace a check at full strictness.
