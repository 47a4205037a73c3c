# An export only adds

## Problem

Up to 0.5.0, importing an export copied its ban *states*, unbans included. Each state then had to be ordered against the cluster's own decisions
and against other exports. The shards stored each state with its export's cluster, version, history id and the version of its last change,
and about 1,600 lines ranked them. A series of fixes (the `bug-*` entries about exports, backups and salvages) each added a rule, and three wrong answers remained,
all with exit code 0 and an approved account:

- an unban that was imported and exported again looked newer than the ban that followed it;
- disks of 0.3.0 that were upgraded twice had two history ids, so their old unban beat a newer backup;
- a state that 0.4.0 had restored counted as a user's decision.

A file cannot show where its changes came from, so no further rule could close the first one. Two more faults had the same root, which is that `import` guessed what
the user meant. It sampled 100 edges to decide whether an export was the cluster's own, and closed a live cluster if it was not. And a failed run opened a
restore that a later, successful run could not end.

## Options

| Option | Result |
| --- | --- |
| More provenance in the file: the origin of every change | Helps only files written from now on, and keeps all the ranking code |
| The newest export wins | Versions of two branches have no order. That was 0.4.0, and it lost bans. |
| A union of edges, nodes and bans (chosen) | Commutative and idempotent, so the order of files, runs and histories cannot matter |

The union's cost is that an old backup bans nodes that were unbanned since. That error blocks an account instead of approving one, and it can be
reversed, so `import` prints both kinds of conflict as a ban list. It prints them *before* it writes the bans: afterwards the nodes are banned, and a
rerun after a crash would find no conflict. The bans are conditional on the version of that comparison, so an unban in between is found too.

## What follows from it

- **Bans come first in a restore too.** 0.5.0 wrote them last, so a restore could not end while it held edges of a newer export than its bans. That needed
  file ids, "contained" files and a `begin-bans` call. Now every stored edge has the bans of its run, and any whole export of its cluster can end the restore.
  A restore that 0.4.0 or 0.5.0 began can hold such edges, so it keeps the old condition (`RestoreState.minVersion`).
- **A pipe is copied first,** because only its end shows its bans and its cluster. That replaced a barrier with a 100 ms timer and a spool of edges. An endless
  feed needs `--stream`, which takes only edges. A bulk load needs no copy: its edges are invisible until the input has ended.
- **A refused or damaged input changes nothing.** The first write follows the last check.

## Wrong guesses

- "`--restore` is only a flag on the first step." The old rule that a cluster with nodes begins only one restore had also protected it from a delayed copy of that
  step. With a flag, a hedged request that a paused server answers late would close the cluster again, with no loader left. The step now carries a version that
  the loader has read, and begins nothing if a restore has ended since.
- "An open restore can take any mix of files." One shard's file from an older backup would then leave that shard's lifted bans in place for good, although the user
  only slipped. A run whose versions include no whole export is refused before its first write, unless an option asks for the union.
- "A run that leaves the cluster closed should always fail." That breaks the documented loop over the files of the shards. A named file of one shard says that more will
  follow. A directory, an incomplete file and a lone file of 0.3.0 do not, so those exit with 1.
- "A restore must refuse unbans," because one for a node whose ban is not loaded yet changes nothing, and the next file would override it unseen. But the shards record
  such a request, so the comparison reads their decisions beside the labels, and lists it.
- "Any whole export can end a restore, because every stored edge has the bans of its run." An interrupted restore, or one shard's file, followed by a small
  export of another cluster or of 0.3.0 then opened the cluster with most of the backup missing, and exit code 0. An older export of the *same* cluster is safe: the result
  contains a graph that once existed. So the root lists the clusters that the loaders have announced, and waits for a whole export of each. A loader announces a second
  cluster only once it has decided to store it, so a refused file blocks nothing. A file of 0.3.0 names no cluster and cannot be waited for.
- "Only a restore needs every shard." `--merge` of a directory that had lost one file stored the other shards' edges without that shard's bans, and said nothing.
- "A ban list's unbans can read their version when they are sent." They follow all edges, so they lifted every ban from the hours in between. The version is now read before the first write.
