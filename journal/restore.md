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

**Role.** Users of 0.3.0 restore with the write token, so that token begins and completes a restore. It can stop only a
cluster without nodes. Ending an incomplete one accepts wrong approvals, so it needs the admin token.

**Which files complete it.** A file's identity is in its last line, so its edges are stored before a mismatch shows.
Binding the restore to the first file would make one wrong file fatal. Instead the newest loaded version of each cluster must
have all its shards. The bans of a newer file then override an older file's unbans, while unbans never override. A file of
0.3.0 does not say whether it is one shard. For those the root counts the files that were begun, by a hash of their first
line, which covers parallel runs but not consecutive ones.

**Whole or one shard, in a file of 0.3.0.** In consecutive runs the first file ended the restore, and checks approved accounts
whose bans were in the next. Yet a plain `import` of a whole export must end it.

| Evidence | Verdict |
| --- | --- |
| All sources hash to one shard | The seed is a random 53-bit number that no export has |
| The file's name, or other files beside it | Absent on standard input and across machines, and it reads files that the user did not name |
| The order of the records | Chosen. A shard lists its bans by version and then its edges, so any other order proves two shards, and then the export has all. It needs a ban beyond the first shard. |
| The versions that the records have | Chosen for the other files, at 95%. It is evidence and no proof. |
| Neither | The restore stays open until `--completes-restore` or `cluster end-restore` |

Release 0.3.0, after an import of 300,000 edges, one run each: whole exports had 72 of 73 and 46 of 46 versions, one of three
shards 40 to 47 of 74, and one of two shards 38 of 46. Requiring every version, the first plan, would have failed the first.
Two errors remain. A whole export stays open if it has no ban beyond its first shard and over 5% of its versions changed
nothing. A shard's file ends the restore if 95% of all versions touched that shard.

**Nodes that only a removed ban named.** 0.3.0 banned and unbanned them. With `basedOnVersion`, a run that dies between the
two leaves a ban that the next run must take for an analyst's. `POST /v1/nodes` creates such a node in one step.

**Placeholders.** An export may hold keys that are refused today, but so may a user's file with the same four fields. Edges
with a default placeholder wait in memory until the last line has shown that the file is an export.

**Resuming.** `--checkpoint` verified skipped edges by reading them, which a restore refuses. The checkpoint now holds the
restore's random id, which shows that they went to this cluster.

**Limit.** A server that is cut off before the restore begins still serves stale and pinned reads of the empty version that it
knows, for up to 2 s. Its `lagMillis` is true, so the answer is as stale as it says (`RestoreTest`).
