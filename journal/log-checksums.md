# Checksums in log positions

**Problem.** Raft takes two entries with one term and index for equal. After every server has resumed from a memory snapshot, they are not, and [a directory of the abandoned run was admitted](bugs/abandoned-directory-after-memory-snapshots.md).

| Option | Outcome |
| --- | --- |
| A random part in each term | Rejected. A leader that resumes with its memory continues its term in both runs, and has the same random generator. |
| Compare only the delta histories, as 0.5.0 did | Misses edges that merge nothing. It also had to hold elections back, which [deadlocked](bugs/comparison-gate-deadlock.md). |
| Each entry carries its checksum | Rejected. Every replica can compute it, and the archive and the log would grow. |
| **A chained checksum in `LogPosition`** | Chosen. Appends, votes, heartbeats, checkpoints and archived frames already name positions, so the existing checks for a missing entry now see content. |

A position without a checksum has its old bytes, and checksums exist only after an entry with a seed. So no writer needs the cluster version but the leader that appends that entry. The seed rides on a payload,
because an entry of its own would have shifted every index.

The log alone was not enough:

- A directory that is far behind has no position that a peer still knows. A checkpoint replaces its log, but its labels stay. So the comparison of delta histories is back, without the gate on elections, which the log's checksums make needless.
- A directory that is far ahead has dropped the entries at which its peers end. But no majority can lack a committed entry, so it is not verified beside one that does.

## What remains

A majority that consists of the abandoned directory and of replicas from before the branch continues the abandoned history. Its disks equal those of an intact cluster with one dead server.
For the same reason, a server from before the branch [takes that history's placement](bugs/placement-of-abandoned-upgrade.md) while the root is down, and an [emptied voter joins it](bugs/lineage-joined-on-word-of-one-peer.md).
Neither has any content to compare, so no checksum can help them.

The larger messages exposed a flaw in downloads over slow links. A second source that timed out without a download made the replica forget the first one's transfer, whose late chunks show that the link is slow
(`CheckpointTest.finishesDownloadThatDelaysHeartbeatsOfItsSource`).
