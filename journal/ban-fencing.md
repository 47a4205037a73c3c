# Making ban writes safe to retry

**Problem.** Edges are idempotent, bans are not: a late duplicate of a ban undoes a later unban.

**Option 1: retry only after a definite "not appended" or "expired".** This was the first design, with a window of ban states in the root. Three weaknesses, found by reasoning:

- Every ban in flight to a failed leader ends in an error.
- "Not appended" is not definite on a network that duplicates: a copy may have committed under the previous leader.
- A ban that timed out can still arrive after the unban that the operator sent next. The contract allows that, but no operator expects it.

**Option 2: reject conflicting bans in the root.** The root judges whole ranges, so one conflict would expire other clients' edges, or outcomes would need per-write detail.

**Option 3: fence in the shard's leader.** Chosen. All writes to one key pass through one leader. It admits a write only if no other write to its keys is pending or newer than the version at which the gateway read their state, and it remembers the ids of recent writes. Results:

- A retry is safe, so bans survive a failover like edges do.
- A delayed ban is refused once a later unban exists, and its gateway has stopped retrying by then.
- The previous ban state in a report is exact, so the root needs no ban window.
- A ban and an unban of a new key never share a version, so the export always shows why that node exists.

**Cost.** Writes to one key are serialized at one commit each. The leader remembers 65,536 keys. A retry that is older than that memory, or than the newest ban in the replica's last restored checkpoint, gets a 503 with an unknown outcome.

## basedOnVersion, and a queue instead of the fence

**Problem.** The fence began when the gateway read the keys. An unban that waited in the socket of a paused server was read after its client had timed out and banned the node elsewhere, and undid that ban every time. The fence also refused concurrent writes to one key: 12 bulk bans that shared a key got 503 a quarter of the time, because the others evicted 65,536 keys while one backed off, and 300 clients banning a banned key got 504s.

Only the client knows when a decision was made, so it sends a version. The shard then needs each key's last request for each state, also for absent nodes and for requests that change nothing.

**Where to keep the decisions.**

| Option | Why not, or why |
| --- | --- |
| In the label index, through the root's deltas | Requests that change nothing would load the root, and change the delta format. An unban of an absent key has no node to attach to. |
| A map in the shard's checkpoint | Heap and checkpoint time grow with the keys. |
| A second edge store | Chosen. It already has incremental checkpoints, merges, checksums and transfer. It keeps the lowest version of an edge, so versions are stored inverted. Reads are asynchronous, and each checkpoint writes one more manifest. |

Log entries of 0.3.0 do not say which state a request without a change asked for. Its changes are in the label index, so the leader reads that at the version of the last such entry, and no migration is needed.

**Who decides.** With the records, the leader knows each node's state, so the gateway sends a change record for every key and the leader selects. No write has to be resolved again because of another. Rounds (one at a time, after the last outcome is logged) make the asynchronous read safe without locks that outlive a round.

**Requests without a version.** Two designs were rejected by reasoning:

- Give them the gateway's version and skip silently. The response would claim a state that no version has.
- Keep refusing a write if an opposite one is newer than the gateway's read. Under a stream of bans, an unban is refused forever.

Chosen: the leader queues the write and returns a random ticket, which the gateway returns only before its deadline. That costs one round trip between servers. The HTTP server waits 1 ms to see whether the connection has closed. A half-closed connection looks the same, so it is refused too.

**Measured** on three local servers of a busy 32-core machine, one run, with a Python client, and without `basedOnVersion` unless stated:

| Load | Result |
| --- | --- |
| The paused server, with and without a version, 3 times each | The ban stays |
| 12 concurrent bans of 10,000 keys that share one, 6 times | 72 of 72 succeed |
| Unbans of 3 million absent keys; after a restart, bans of them with `basedOnVersion: 0` | 6.5 s; all skipped in 14.4 s |
| 300 clients ban one banned key, 3,000 requests | All succeed; p50 78 ms, maximum 542 ms |
| 300 clients alternate ban and unban of one key | All succeed; p50 2.4 s, maximum 2.7 s |

The last row is the limit: each flip of one key takes a round of three commits, about 8 ms here, so a slower disk turns that load into 504s.

**The client.** `writeBans` returns only a version. Ignoring a skip would hide a ban that did not happen, and retrying with a newer version would undo the newer decision, so it throws.

## Every request confirms its position

A request with `basedOnVersion` first skipped the confirmation, since its version protects newer decisions. In 2 of 10,000
seeds, an unban that had timed out arrived after a second, acknowledged unban. It changed nothing, but counted as a newer
decision, so a ban that was based on the acknowledged version was skipped. The confirmation costs one round trip between the
gateway and the shard's leader.

That change exposed a second defect. A delayed duplicate of an attempt took the queue position of its write, and the next
attempt, which had fewer keys, confirmed it. The indexes of skipped keys then referred to the wrong list. An attempt with fewer
keys now replaces the queued one.

5 of 18,000 further seeds showed the same skip by another route: a write could overtake an earlier one for the *same* state,
which waited for another of its keys and then took effect after its timeout. No write overtakes one with a common key now.

## An unban needs a version

**Problem.** Release 0.5.0 ordered requests without `basedOnVersion` by their arrival, within a window of 250 ms. That took a timer on
every HTTP thread, a PING on streams, parked writes and a cache of connections. It still let a proxy's delayed unban lift a newer ban,
which [no server can detect](bugs/abandoned-unban-undoes-ban.md), and it refused concurrent requests that had waited for 250 ms.

**Decision.** An unban without a version is refused. An unban at V lifts only the bans that were requested up to V, and the shard compares
those two versions in its own log. A ban without a version always applies. The one race that is left is a delayed ban after an unban,
which blocks an account instead of approving one. All of the window's code is gone.

**The ticket stays.** Its round trip could go only together with two promises:

| Without the ticket | Why that was not accepted |
| --- | --- |
| An unban that had failed can take effect later. If it changes nothing, it still counts as a decision, and a ban that is based on a fresh version is skipped (2 of 10,000 seeds, above). | The cure is that an unban which changes nothing is no decision. But the API promises that it is one, and clients rely on it: after a ban has timed out, the operator's unban finds the node unbanned, and only its record stops the ban's late copy. |
| A ban that had failed can follow an acknowledged unban. | The operator would have to watch the node for an unknown time. |

The ticket costs one round trip between two servers and about 40 lines, and a check never waits for it.

**Writes that change nothing can expire.** They had no `resolvedVersion`, because a node's state changed only through its shard's queue.
Once something else can change it, such as the removal of the node, a ban that found the node banned must be decided again.

**Bans no longer yield by their form.** Up to 1,000 bans started at once only without a version. Every unban would now have yielded
to checks, so the size alone decides, as for edges.
