# One write-ahead log per server

**Problem.** A server has about four groups and one disk. A commit needs one cheap sync, an idle server must stay
small, and a torn write must never damage what was already acknowledged. These choices were reasoned from the sync
times in [raft-library.md](raft-library.md); the alternatives were not built.

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Logs per server | One, with group commit | One per group multiplies the syncs. The cost of sharing is that a hole can affect every group. |
| The partial last block | Pad each batch to 4 KiB | Rewriting it risks synced records under a torn write. The device writes whole blocks anyway; padding costs 12 MB/s of recycled space at 3,000 batches/s. |
| Old content in a recycled segment | A random salt in the file name and in each header | Zeroing doubles the writes. A sequence number alone could be forged by a node key that lands on a block boundary. |
| No spare segment ready | Grow the current file | Waiting for the zero fill would stall commits. |
| After a restart | Start a new segment | Overwriting a torn batch would make a later hole ambiguous. |
| An idle group pins old segments | Copy its entries forward if they are few, else take a checkpoint | A checkpoint alone cannot release uncommitted entries or those of a stopped replica. |
| A hole in the log | Keep replaying; keep only committed entries from before it | Stopping at the hole would return to a checkpoint that has been deleted. |

A damaged last batch looks exactly like a torn one. Only the volatile marker tells them apart; without it the replica
is unverified in any case.

After 90,000 to 132,000 entries of 1 KiB with a checkpoint every 32 MiB, a server's directory held 209 MB in each of
three runs.
