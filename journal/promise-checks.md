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

Added for 0.3.0, again by someone who wrote none of the product's code.

| # | Promise | Check |
| --- | --- | --- |
| 43 | A rolling upgrade from 0.2.0 keeps every promise | All rules, with every second server on 0.2.0 until `KILL_ALL`. Emptied servers of each build restore from their peers. |
| 44 | Root replicas of both builds compute the same versions | `ReleasedDeltasTest`; `StitchingPropertyTest` on both builds, with its outputs compared |
| 45 | The stitcher's three threads give the result of one | All rules beside merging writes of 500 to 2,000 edges, whose root entries exceed 32 KiB. The simulation has one thread and cannot show this. |
| 46 | A partly applied version is invisible | Rules 7, 10 and 14 during those writes |
| 47 | Linked checkpoint chunks, paced flushes and the gradual truncation of deleted files lose nothing | Millions of new nodes, so that the window rotates and runs merge; then kills, flipped bits, empty disks and power loss |
| 48 | A server that opens its port before it is ready gives no wrong answer | All rules through `KILL_ALL`, `REBOOT_ALL` and a second power loss during the recovery from the first |
| 49 | The longer timers of servers that share hosts delay no refusal | Rule 15 with 26 local servers, and with 27 on 9 machines |
| 50 | After a forced verification no version number is used again, and a pinned read inside the gap gets a 400. This is the one exception to rules 4 and 31. | `ForcedVerificationTest`, and one scripted run with real processes |

Added for 0.4.0, in the same way. The *second workload* is described with the [results](#results-for-040).

| # | Promise | Check |
| --- | --- | --- |
| 51 | The stream and the routing, hedging Java client keep every promise | Half of the checker's writes and point reads use the stream. The second workload uses the client. |
| 52 | A repeated payment is a fresh read, and a reversed edge or another type is no repeat | The second workload replays payments after 23 idle seconds. `repeated_edges` must rise. |
| 53 | A summary from another version than its label changes no answer | Rule 7 while replicas lag after pauses of 30 ms to 2.2 s |
| 54 | A write that is served in slices has all its edges at its version | Rules 2 and 7 for up to 3,500 edges with a `check`, and bans of 700 nodes, beside checks |
| 55 | With `basedOnVersion`, a node is skipped exactly after a later opposite request | Both workloads, with fresh and old versions, and with replays |
| 56 | `skipPlaceholders` lists the index, stores the rest, and checks freshly even if nothing is left | The second workload |
| 57 | Versions and ids hold across a version gap | Rules 4, 14, 19 and 31 through power losses |
| 58 | The witness ends a reboot beside a dead server, and never at the cost of a write | `REBOOT_BESIDE_DEAD_SERVER` and `REBOOT_ALL_BESIDE_DEAD_SERVER`. With an old disk beside the dead server, the shard must wait. |
| 59 | A drain loses nothing, and only a stopping server says that it is stopping | `ROLLING_RESTART` |
| 60 | An automatic replacement, and the server's return, change no answer | The second workload, with a delay of 8 s |

Added for bulk loads, audits and the new storage, again by someone who wrote none of the product's code.

| # | Promise | Check |
| --- | --- | --- |
| 61 | All new edges of a load first appear in its one version, which a later fresh read sees | Rules 2, 5 and 12 for each load |
| 62 | A failed, cancelled or unfinished load leaves nothing, and an ended operation never changes | Rule 6; each status is compared with the last |
| 63 | A load keeps answers exact and ids stable, also for keys that others are writing | Rules 7, 18 and 19, with reads pinned just before and at its version |
| 64 | An audit's totals are those of its version, and it finds no difference | Compared with the model. Beside `bench`, only `mismatchCount` is checked. |
| 65 | A fault only delays an operation | The simulation asserts it. The checker only **counts** failed operations. |
| 66 | Packed runs, the log archive, label snapshots and rotated summaries change no answer | All rules. `archived_entries_fetched`, `label_snapshots_restored` and `summary_searches` must rise. |
| 67 | A load survives its loader, refuses another input under its name, and is cancelled by bad input | By hand, from the manual |
| 68 | An export of components has each node once, with one id for each component | By hand, against a union-find of the input files |
| 69 | The data of 0.3.0 keeps its edges, versions and ids, also if the first start is killed | By hand: equal exports, and an audit |

### Promises that the history checker does not check

| Promise | Checked by |
| --- | --- |
| 401, 403, roles, other origins; mutual TLS between servers | `AccessControlTest`, `ServerSecurityTest`, `DeploymentIT` |
| 404, 405, 413, limits on keys and items, pipelined requests in order | `ValidationTest`, `HttpFramingTest` |
| 429 at each limit; scans cannot starve checks | `OverloadTest`, `LimitsTest`. The checker reaches only the limits on writes and reads in flight. |
| A full disk or a failed sync stops the server and loses nothing | The simulation; one manual run in journal/overload.md |
| Two empty disks stop a group; a server that returns to an earlier machine; forced verification | `DiskVerificationTest`, `ForcedVerificationTest` |
| Overlapping faults; frequent expiry of the root's window; colliding hashes in a digest | The simulation and `ChangeDigestTest`. The checker injects one fault at a time, with default sizes. |
| Replicas never share a host, and share a zone only if they must | `PlacementPlannerTest` |
| Another cluster's data directory is refused; released data stays readable | `DataDirectoryTest`, `ReleasedDataIT` |
| A half-close loses no pipelined request; a `close_notify` of TLS 1.2 ends the connection | `HttpFramingTest`, `TlsTest` |
| A replica catches up under load; a warming server is given no leadership | `CatchUpTest`, `SlowLeaderTest` |
| The Java client never repeats a ban, no failure becomes `false`, and a listing leaves a failed server | `FailoverTest` and `CallsTest` in `client`. The checker has its own client. |
| Import reports bad rows and resumes; a backup restores components and bans | `InputParsingTest`, `ImportClusterIT` |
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

## Results for 0.4.0

**No run had a wrong answer or a lost write.** Each ran once, on real processes on a 32-core machine whose load average was 20
to 50. A reboot there is a kill that also deletes the marker, so no run tests `fsync` or a partition.

The checker does not use the Java client or `skipPlaceholders`, and its keys move on before their edges reach a run file. So a
second workload, with an oracle of its own, was written for this check and is not kept. It has 17 threads on two routing clients
and HTTP clients on every server. Of its requests, 22% repeat an old payment and 5% differ from one by a single edge. One in
twelve has a timeout of 2 to 26 ms. It checks rules 2 to 5, 7, 10, 12 to 14, 18, 19 and 51 to 60 against the final export.

| Commit, seed | Workload, servers | Faults | Component answers | Result |
| --- | --- | --- | --- | --- |
| 2d96a5a, 41801 | Checker, 6 | A rolling restart, reboots and a power loss beside a dead server, 6 more types | 2,105,872 | **Failed**, finding 1. The same history passes the corrected rule. |
| 2d96a5a, 51801 | Second, 6 | Pauses, a rolling restart, the same reboots, an old and an empty disk | 1,702,335 | Passed |
| 351baf7, 51802 | Second, 5 | The same reboots, two power losses, an old disk, a rolling restart | 612,421 | **One skipped unban**, finding 3 |
| 351baf7, 51803 | Second, 25 with relays | Pauses, a rolling restart, a reboot beside a dead server, the root's leader | 278,382 | No violation |
| 351baf7, 51804 | Second with 28% bans, 5 | Two power losses beside a dead server, five paused majorities, pauses | 242,811 | Passed |
| 70a4a08, 41802 | Checker with contention 3, 3 | A rolling restart, 4 more types | 1,073,496 | Passed |
| 70a4a08, 51806 | Second, 6 | An automatic replacement, then a reboot and the return; pauses | 270,821 | Passed |
| 3d5b780, 41803 | Checker, 6 | A rolling restart, reboots and a power loss beside a dead server, 3 more types | 1,324,551 | **Failed**, finding 5. The same history passes the corrected rule. |
| 3d5b780, 51807 | Second, 6 | The same, and pauses | 380,812 | **Two skipped unbans**, finding 3 |
| 3d5b780, 51808 | Second with more large bans, 6 | Pauses | 134,649 | Passed. Each such skip followed a ban that the client had sent more than once. |
| 27e67f8, 41804 | Checker, 5 | A reboot and a power loss beside a dead server, two pauses | 214,234 | Passed |
| 27e67f8, 51809 | Second, 5 | Pauses, a rolling restart, a power loss beside a dead server, a paused majority | 401,592 | Passed |

The runs 51802 and 51803 also reported the 60 edges of the fault script's own probe as never sent. The oracle now knows them.

Two defects were planted in one build to test the second workload (seed 51805). With a summary dated by its label's version, it
found one wrong size in 214,612 answers. It did **not** notice a repeat that reads at the newest published version without
confirming it. That probably needs a partition, so only the simulation covers it.

### Findings

1. **The checker refused a draining server's 503.** Rule 22 required the name of a group, and 31 calls on streams got "this server
   is stopping". The refusal is right, so the rule now accepts it, on a stream of a server that the fault stops.
2. **A restart on full disks admitted edges** until the root's first summary, and the third such restart left a server unable to
   start. It is fixed; see capacity-limits.md.
3. **A late copy of a ban can skip an unban.** Just after a power loss, one unban was skipped although every ban of its node had
   been acknowledged at or below its `basedOnVersion`. Seed 51807 had two more. Those histories were not kept, so their cause is
   inferred from seed 51808, which recorded the attempts: the client sends a ban
   to a second server, and the first copy counts when it arrives. With a paused server this happened in 4 of 6 tries. The skip is
   reported and follows the contract, so it is only documented.
4. **An export omits a node that only `/v1/nodes` created.** So a node whose one ban was removed survives one restore but not a
   second. This is documented and not fixed.
5. **The checker counted a repeated edge as a write without a majority.** 32 probes got a 200 in the first 2 s after their shard had
   lost its majority. A majority had stored those edges before the fault, so promise 1 holds. Such an edge now falls under rule 15,
   like a read. A new edge, a ban, and any write without the root's majority are judged as before.

### The faults of 0.3.0, repeated as a user

| Fault | Steps | Result |
| --- | --- | --- |
| Damage spreads | A bit flipped at 90% of the leader's 112 MB run, then both other servers replaced; two histories damaged and the third disk emptied | Repaired, and every server's export is the same as before |
| Misplaced files, changed settings | An older peer's `root` and `edges`; another `hashSeed` with and without data | Repaired; the server exits and names the setting |
| A delayed unban | Through a paused server, with and without `basedOnVersion`, and by the command | The ban stays |
| Uneven snapshots | Six servers, copied in three orders | Refused with the reason. No pinned read had another answer. `status` says `DEGRADED`, even when no write works. |
| Reused ids and versions | A forced verification that lost 50 versions; a restore | No lost id recurs, and every lost or original version above 0 gets a 400 |
| Backup and restore | A restore by shard through a power loss and a truncated file; an import into a live cluster; a link; `--output -` | As documented, apart from finding 4 |
| `import` guesses | 23 known inputs and 15 new ones, with `--dry-run` | The right edges or a refusal. A line of counts above two columns is read as an edge, as documented. |
| Placeholders and keys | 39 markers over HTTP; a missing locale; the console in a browser | As documented. `NoneType`, `Optional[null]`, `#N/D` and `TBD` are accepted. |
| Access | A server removed while dead; another cluster's name under one CA; a token for an `http` URL; file modes | Refused; files are private |
| A dead server and a reboot | Five, six and 25 servers under load; the console; an interrupted `add-server` | Service after 7 to 8 s, or 14 to 16 s after a power loss with five servers, counted from the start |
| A full index or disk | 64 MiB of index; a tmpfs of 500 MB; restarts of all servers | A 429 with the remedy, while reads and exports go on, after the fix of finding 2 |

### With bulk loads, audits and the new storage

**No run had a wrong answer or a lost write,** but two failed for reasons in the checker. Each ran once. The separate machines
were seven servers with 4 cores, at about 90% CPU, with TLS. Beside the checker, `bench` sent 20,000 to 30,000 edges/s and
repeated bulk loads of 1 to 3 million edges, and found no wrong answer. A power loss there drops unsynced writes.

| Commit, seed | Servers, contention | Faults | Component answers | Done loads, audits | Result |
| --- | --- | --- | --- | --- | --- |
| ddde292 with the checker of 45a7bf7, 61901 | 7 machines, 8 | Power loss of the root's leader, of a shard's majority, and of all twice in a row. Partitions: one root replica, the root's leader, and two servers one-way for 2 minutes. | 4,547,053 | 45, 19 | **Failed**, finding 6 |
| 376c8ec, 61902 | 7 machines, 6 | A paused and a killed majority, a replaced machine, and an unannounced power loss of all, after which label snapshots were restored | 8,906,883 | 87, 33 | **Failed**, findings 6 and 7 |
| 74bed98, 61903 | 7 machines, 8 | A partition into three sides, power loss of a shard's majority and of all | 1,299,402 | 12, 7 | Passed |
| 74bed98, 61911 | 5 local, none | All types | 1,558,419 | 90, 33 | Passed |
| ee3561e, 61912 | 5 local, 2 | All types | 3,782,235 | 78, 31 | Passed |
| 3a08e77, 61913 | 5 local, none | All types. No operation failed except by cancellation. | 1,534,971 | 84, 34 | Passed |
| 980864b, 61914 | 5 local, 1 | A replaced server, an empty disk, a rolling restart, a reboot of all | 1,398,107 | 35, 15 | Passed |

6. **The checker missed an export's last line that began with spaces,** and left `bench`'s edges in its `edgeCount`. The API allows
   those spaces. The two histories have 5 and 14 such lines and as many violations. The filter is fixed, but it runs during the
   recording, so they cannot be checked again, and those 19 counts are unchecked.
7. **The last export of the whole graph exceeded the checker's 120 s.** With `bench`'s edges it had about 50 million, which take over
   200 s, and the next run's faults then hit the same machines. The exports of each shard, on which the rules rest, were complete.
8. **The scan for nodes without edges adds a third to an export:** 10 s after 28 s, for a shard of 7 million edges. Not changed.
9. **A power loss of all machines failed every running operation,** as then documented. Since 922f847 they continue. That change has
   met only kills that delete the marker and the simulation, not a real power loss.

As a user, with files of 3.9 million edges and three local servers, everything behaved as the manual says:

| Commit | Steps |
| --- | --- |
| 787f7cb | An upgrade from 0.3.0; 15 invalid files and options; a killed loader, coordinator and cluster; two parts; a name used again; a restore with `--bulk`; components as JSON Lines, CSV and Parquet |
| ee3561e | An upgrade of a killed 0.3.0, killed twice more as it started; a cancellation and a killed loader during the labeling; standard input with a bad row; bans; `--per-shard` |
| 3a08e77 | A reboot of all servers during an upload whose loader was killed too, and another during the labeling |

**Changes to existing tests from f867177 to 980864b.** No safety rule, seed or fault schedule of the checker or the simulation became
weaker. The rule for a draining server's 503 and the simulation's rule for failed operations became stricter. These are not as strict:

| Test | Change | Judgement |
| --- | --- | --- |
| `mergeDoesNotHideDamage` | 1 s became 1 minute, because the merge now waits up to 20 s for an idle store | Set to 21 s |
| The simulation's rule for version gaps | A restart during the root's verification counts as a further cause, and each cause must precede its gap | Accepted: the protocol then recovers again |
| `EdgeProbeTest` | New edges of a hub read no block; now under 2% of them may | Accepted: a cost, and the answers are still checked |
| `EdgeStoreTest` | It counts runs instead of files, and its backlog may need checkpoints to drain | Accepted: `EdgeDiskUseTest` bounds the files, and a replica takes those checkpoints |
| Five tests of `CheckpointTest` | They turn the archive off, to reach a transfer | Accepted: the simulation has both |
| The process tests of `cli` | Their JVM sees 2 processors, from which a local cluster sizes its servers | They no longer cover the sizing of a large machine |

### The last check

On 085e5cd, once, with 5 local servers and all fault types. It predates 21a2a81, which changes the scans of listings.

```sh
bin/check-history run --contention 2 --seed 7741 --base-port 18500
```

**It passed, with no violation of any rule.** Its 26 faults met 2,638,731 acknowledged edges, 115,771 ban changes, 6,382,463
component answers, 2,204 requests that needed a lost majority, 109 done and 19 failed bulk loads (the checker cancels one in six),
and 33 audits. With one server down, the longest gap in service was 328 ms. Kills keep the page cache, so the run does not test `fsync`.

The last changes were also read independently of their authors. The reading found no cause of a wrong answer or a lost write.

| Commit | What was checked |
| --- | --- |
| a6e71c7 | It only lowers the threshold of the existing pipeline. Each stage is one thread, each pending entry has its own buffer, and results share no mutable state with the stitcher. The loop uses the stitcher only while nothing is pending. No test forces a particular interleaving of these threads. |
| 83c61ca | The binary searches need ascending block versions and outcome indexes, and both only grow. |
| 6f782bf | It only shortens pauses. |
| fa99211 | Each step of a copy passes the history guard again, ends at a block, and claims no cut. The other changes add syncs and reorder successors. |
| 3a08e77 | The targets depend only on the staged mappings, which applying a batch does not change. A replica that waits for its activation still refuses the read. |
| ebe5a19 | As strict: only leading whitespace is dropped, `edgeCount` is still compared, and only `--beside-bench` uses the filter. |
| 46e306f | Stricter: a drain refusal needs `SIGTERM` as well as the earlier conditions, and `DamageTest` only gains cases. |
| cd166df | As strict: the assertions are unchanged, and the warm-up call has its own client and server. The test no longer includes a JVM's first call. |

## Results for 0.3.0

The product code is that of commit 2495361, with default settings and new seeds. **No history showed a violation by the
product, and `bench` found no wrong answer. One simulation seed failed.** Each history was recorded once. The counts are the checker's own.

| | 7 machines | 27 servers with relays on 9 machines | 5 local servers | 5 local servers, two on 0.2.0 |
| --- | --- | --- | --- | --- |
| Seed, `--contention` | 9216, 8 | 9217, 4 | 9301, 3 | 9302, 2 |
| `bench` beside it | `mostly-merges`, batches of 1,000, 48-byte keys | `long-keys` in payments | `--saturate`, batches of 1,000, 30% merging | `new-nodes`, batches of 2,000, 100-byte keys |
| Its edges/s, outages included | 45,600 | 8,700 | 83,500 | 39,100 |
| Its checked answers | 803,060 | 1,962,413 | 165,211 | 141,469 |
| Faults | 15 in 8 minutes | The same | 8 types | 8 types; all 15 in the two runs |
| Responses with status 200 | 767,481 | 1,077,970 | 200,563 | 184,951 |
| With status 429; 503; 504 | 836; 8,275; 65,515 | 1,628; 18,976; 118,072 | 491; 3,774; 13,706 | 559; 3,122; 13,532 |
| Acknowledged edges, repeats included | 6,474,818 | 3,833,181 | 2,996,119 | 3,721,939 |
| Component answers | 6,184,543 | 8,644,193 | 1,875,156 | 1,934,308 |
| Requests that needed a lost majority | 7,094 | 12,599 | 1,175 | 519 |
| Longest gap in writes while one server or machine was lost | 553 ms | 1,153 ms | 989 ms | 2,798 ms; next 995 ms |

The machines were VMs with 2 cores (the 7) or 3 (the 9) in three zones, with TLS and tokens, and a median CPU use of 97%. The
faults were four partitions (one machine, one-way, two machines, and all zones from each other), a paused zone and a paused
machine, power loss of a zone, **power loss of all machines and again 10 s into their recovery**, two cases of slow disks,
packet loss, clock jumps, an emptied disk and a destroyed machine. The 7 replaced it with a new server id, and the 9 with
empty disks under the old ids. The schedule was fixed, so there were continuous probes but no sweep for each fault. No server
exited. Afterwards `verify` found no difference in the 2,053,663 nodes of the 27 servers. On the 7 it was stopped after 100 s
without a result. The local runs had their data on a disk, and 7 and 5 cores.

**`bin/simulate` passed 3,599 of the seeds 9300001..9303000 and 9310001..9310600, and seed 9300833 ran out of memory.** It
adds seven servers within 1.4 s to a cluster of 34, and each addition regroups the relays. A subscription outlives its group by
1.2 s, and `RootLink` relays every frame, whoever sent it. The old and new subscriptions therefore chain the groups, and the
copies of each frame multiply along the chain. This costs availability, not correctness, and the code is that of 0.2.0.

Since 2f34413, the only later change to the product, a server relays only the frames of the root's leader and of its own
group's relays. `RelayRegroupingTest` runs that seed. The table above is from before the change. After it:

- The seeds 9300001..9303000 and 9320001..9321500 passed.
- A history on 26 local servers with relays (seed 9304, contention 1) **failed for progress**, with no wrong answer: `cluster
  add-server` got no response in 5 s. The run lacked `--server-cores`, so the command shared its cores with 26 saturated servers.
  The server that it asked completed other writes throughout, with a longest gap of 481 ms. That points to a starved command, but
  does not prove it.
- With `--server-cores`, the same seed and faults passed: a paused root leader, a replaced server and a paused shard majority,
  with 47,627 responses with status 200 and 524,748 component answers.

**The recording on 7 machines is a prefix.** The checker hung as soon as the destroyed server had left the placement. That
server's eight contending clients have no delay, so they yielded in a loop on all six cores, and no other virtual thread ran
again. All servers were ready at that time. The history was cut 11 s earlier, which is longer than any write's timeout, and
later writes were given an unknown outcome. The final export was fetched from the same cluster and limited to the last version
before the cut. The first cut took that version one too low, because the script missed the version at the start of a long
response, and the check reported 9 durability violations; the printed ones all named the next version. With the script corrected,
the same history passed. So the last 11 s of the replacement, and the closing sweep and pinned reads, are unchecked there.
Those clients now sleep (79794f0), which changes no rule and no load on a live server. With two carrier threads,
`--contention 3` and `REPLACE_DEAD_SERVER`, the old checker hung until it was killed after 100 s, and the corrected one passed.

**What remains weak.**

- The checker reached a median of 1,800 and 2,300 requests a second on the machines. The other load is `bench`'s, whose
  oracle gives bounds for a component with a write in flight.
- A data race need not show in a run. The hand-offs between the stitcher's threads were also read: each buffer has one owner at
  a time, and passes through an executor's queue.
- Failover within 1 s does not hold on saturated servers. After the two power losses, writes had stopped for 40 s and 55 s in
  all, of which the first 17 s passed before the last restart. While a zone of the 27 servers restarted, one other server
  completed no write to all shards for 11 s. That is **not explained**.
- By reading only: in a rolling upgrade of more than 65 servers, 0.2.0 expects a keepalive for a single frame that 0.3.0 does
  not send, and resets that connection after 3 s. That costs handshakes. Mixed builds were run with at most 26 servers.

### Before the last changes

All ran once on 10 shared cores, and passed.

| Commit, seed | Servers | `bench` beside it | Faults | 200s | Component answers |
| --- | --- | --- | --- | --- | --- |
| 287cf0a, 9101 | 5, two on 0.2.0 | 81,000 edges/s of new nodes | 12 | 234,968 | 2,190,384 |
| 287cf0a, 9102 | 5, three on 0.2.0 | 25,000 edges/s, 90% merging, 200-byte keys | 12 | 216,897 | 2,119,821 |
| b39ee4f, 9103 | 5 | 257,000 edges/s, 30% merging | All 15 types | 433,797 | 3,166,825 |
| f27b036, 9104 | 26 with relays, 13 on 0.2.0 | 7,300 edges/s, 90% merging | 7 | 97,177 | 1,029,874 |
| e98c9ac, 9105 | 5 | 32,000 edges/s of new nodes, 256-byte keys | 7 types; bits flipped in window chunks | 183,699 | 1,523,865 |

- On 3,000 seeds of `StitchingPropertyTest`, 0.2.0 and 287cf0a gave the same deltas, window floors and window sizes.
- At b39ee4f, a survivor at version 1,807 was forced after versions up to 3,516 had been lost. All three servers refused 1,808
  and 3,516 and served 1,807, also after 2.5 million more edges, an emptied disk and a restart of all. `verify` found no
  difference on either side of the gap.
- Three patches in `checker/defects/` no longer fitted the code. After an update the checker detected all three.

### Review of the changes to fault tests

**The checker and the fault tests are at least as strict as before "Bound the checker's requests in flight on large
clusters" (ee23a2e).** The changes were read by someone who did not write them.

| Change | Finding |
| --- | --- |
| 88ef3e9 removes that bound | The load is the earlier one again. From 20 servers up its rate is still that of 10 to 19 servers, as it was before. |
| 3e558ed, `--server-cores` | Off by default. It changes no rule or limit. |
| b69e4e5, failed repairs | A stall and an exited server are both still violations |
| 5e58592, `BanChecker` | The same minimum, by a sorted lookup |
| `ElectionTest` | Back from 250 to 220 frames |
| The simulation | One seed in four has shared hosts, and a read of a deleted file now fails. The rules are unchanged. |
| `SharedMachinesTest` failed once at 1.04 s | Fixed in the product (f27b036), with the limit unchanged |
| `EdgeStoreTest` halves `flushBytes` in one test | It is no fault test. The change keeps its flush unpaced, and the assertions are the same. |

## Earlier results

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

### Release 0.2.0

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

## Release 0.6.0

A tester who wrote none of the code built a recorder and a checker of their own, for HTTP and the gRPC stream, with searches, removals, blocks, retention, erasure, the change feed and a standby. It first detected 13 planted defects.
It had missed two of them, a missed split and an early trim of the outbox, until removals of bridges and a run of six servers were added. `checker/defects/run` detected all 12 of its own on b87e527d.

Thirteen histories of 3 to 50 servers had 326,000 answered calls and 234 faults, including power losses that drop unsynced writes. The machine was overloaded, so they had only 50 to 200 calls a second, and checked no promise about time.

| Find | Outcome |
| --- | --- |
| A version that was acknowledged just after an election of the root got the time of the next election, so reads by time omitted it | Fixed in 51895982 |
| The expiry of a node that was never banned fences a ban with an earlier `basedOnVersion` | Open. The response names the skipped node. A fix needs the label index to record why a node was removed. |

The same check passed on 281b32fd, after the last change to the servers, with 3, 6 and 50 servers. In the run of six, its model of one disk differed from the real files, so that run's power losses are weaker evidence.

A second tester upgraded 11 data sets of 0.3.0, 0.4.0 and 0.5.0 with up to 2.1 million edges, and compared 286 recorded versions. All matched, and the new features worked on the old data. The examples of 0.5.0's manual ran, and so did the package outside
the checkout. Four of those upgrades, the examples and the package passed again on 281b32fd. That tester found that the documented way back to an earlier release failed for exports with reasons or blocks, and two changes of the Java client without an upgrade step. The manual now has all three.
