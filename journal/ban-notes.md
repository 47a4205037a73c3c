# The reasons of bans

**Problem.** A check said that a ban is near, but not why, and nothing recorded who had banned or unbanned a node.

| Where the text is | Outcome |
| --- | --- |
| In the deltas and the label index | Reads need no wait. But up to 600 B for each ban would pass the root, and stay in memory and in every snapshot. A new reason for a banned node would be a new kind of change. Not built. |
| **Beside the ban decisions, in the shard's store** | Nothing changes in the root or the labels. A note arrives with its assignment, so a little after its version. |

**Which requests leave one.** Storing every request's note would grow with each daily import of the same list. The leader has just read the key's records for its decision, so it stores a note only for a change of the state or of the reason.
A first rule stored nothing for a change without a note. Then the sequence ban(A), unban, ban, ban(A) loses its last step, because the last stored note still is A. So once a key has a note, each later change gets one, even if it is empty.

**The wait.** The barrier for reads of edges would be enough, but it waits for a round of shipping and needs every shard, and each check that finds a ban reads a note. It is enough that the replica has applied its log up to the cut of that version,
and that no ban write of this key up to there lacks its assignment. That is nearly always so at once.

**Cost.** A search that finds a ban makes one more call. A round of bans reads all notes of its keys, so a key with very many changes slows its shard's bans. Neither was measured.

**Import.** A request has one reason, and a list can have another reference in each row. The importer groups rows by their texts and sends 128 requests at a time, which share the leader's rounds.

**Copies.** At first a restore and a standby recorded their own token and time, because a cluster should state only what it has verified. That lost who had banned a node, and when, exactly when the
original cluster was gone. A request can now state the original time and name, and the note keeps the verified name beside them as `importedBy`, so a writer cannot pass its ban off as another token's.

An export gets the times from the root, in one call for each chunk. Storing a time in each note would have needed a note for every ban, and a second clock. The root raises the time of a recent version
until its 100 ms interval ends, so two pinned exports could differ. Bans therefore show the end of the interval. A full export without the root omits the times instead of failing, and an increment fails.

A request has one time, so a restore needs one for each distinct time. Merging 50,000 bans into three cold servers with two processors each, on a busy machine, took 51 and 32 s with a different time in each line,
against 17 and 10 s without times. Bans with different references had that cost already. A time for each node of a request would remove it, and was not built.
