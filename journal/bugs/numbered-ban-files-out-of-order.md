# An older unban won over a newer ban in a directory

**Found by** a model-run review of the journal, and repeated on a server.

**Symptom.** `bans-10.csv` was read before `bans-2.csv`.

**Cause.** Names were sorted as strings.

**Fix.** Numbers in names are compared as numbers. That does not order a shell's wildcard, a tar archive or names of months,
so `BanOrder` also stops at opposite rows in two files whose order neither their numbers nor the arguments state.

**Cost.** One more map entry for each node of a ban list. A directory with `bans.csv` and `unbans.csv` must be passed file
by file if they share a node.

**Test.** `InputOrderTest`
