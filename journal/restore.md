# A restore that is whole or refuses

**Problem.** In 0.3.0 `import` stored an export's edges and then its bans. Until the last request, and for good after a
truncated file, a check of a banned account's ring returned `bannedCount: 0`. Importing a backup into a live cluster reverted
newer ban decisions, and a restored cluster answered pinned reads of the original's versions with other graphs.

| Option | Verdict |
| --- | --- |
| Load bans first | A check still approves an account whose path to the ban is not loaded yet |
| A flag that the operator sets and clears | Wrong with default settings, and lost in the scripts of 0.3.0 users |
| A first line that announces the export | Released readers fail on a new kind of line |
| Read each file's end first | Impossible on standard input |
| The importer announces each export at its first record, and the root keeps the state | Chosen |

**Exact by version.** The state is part of the root's ledger. Its first and last change share a log entry with a gap in the
versions, so a gateway cannot answer at a later version from an older ledger. A normal read pays one null check. A gateway
whose ledger shows a restore confirms a version before it refuses, because refusing from its copy would fail the first read
after `import` exits. A read that selected its version before the end starts again.

**Role.** Users of 0.3.0 restore with the write token, so that token begins and completes a restore. It can stop a cluster with
nodes only once. A false `finish-files` would end an incomplete restore, but the same token can unban every node, so demanding
the admin token there would protect nothing. `end-restore` needs it because it is an operator's decision to accept wrong approvals.

**Which files complete it.** A file's identity is in its last line, so `import` reads files twice. The newest version must have
all its shards, and a second cluster's file is refused. [Ban states](bugs/restore-keeps-other-bans.md) and
[files of 0.3.0](bugs/restore-ends-without-a-shard.md) have their own entries.

**Nodes that only a removed ban named.** 0.3.0 banned and unbanned them. With `basedOnVersion`, a run that dies between the
two leaves a ban that the next run must take for an analyst's. `POST /v1/nodes` creates such a node in one step.

**Placeholders.** An export may hold keys that are refused today, but so may a user's file with the same four fields. Edges
with a default placeholder wait in memory until the last line has shown that the file is an export.

**Resuming.** `--checkpoint` verified skipped edges by reading them, which a restore refuses. The checkpoint now holds the
restore's random id, which shows that they went to this cluster.

**Limit.** A server that is cut off before the restore begins still serves stale and pinned reads of the empty version that it
knows, for up to 2 s. Its `lagMillis` is true, so the answer is as stale as it says (`RestoreTest`).
