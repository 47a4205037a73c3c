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
