# Making ban writes safe to retry

**Problem.** Edges are idempotent, bans are not: a late duplicate of a ban undoes a later unban.

**Option 1: retry only after a definite "not appended" or "expired".** This was the starting design, with a window of ban states in the root. Three weaknesses, found by reasoning:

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
