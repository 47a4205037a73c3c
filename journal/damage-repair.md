# Damaged and misplaced files

## Problem

Three experiments on release 0.3.0 lost a shard or gave wrong answers.

| Experiment | Result | Cause |
| --- | --- | --- |
| Flip a bit at 90% of a leader's largest run, then replace the other two servers | All three replicas damaged for good, in 6 of 9 runs | The sender checksummed what it had read, and a restore verified only 64 MiB |
| Flip a bit in two delta histories, at 10% and 50%, and later empty the third | The shard stopped for good | Nothing read a history while running, and recovery cut it off at the first bad frame |
| Overwrite a `root` file with a peer's older one | Answers at version 51 instead of 1,329, with a healthy status | A checksum showed that a file was intact, not that it was the right one |

## Checkpoints

| Option | Verdict |
| --- | --- |
| Put the cluster, group and index into each format | Six formats and a migration for each. Runs are shared between checkpoints, so they cannot name an index. |
| A manifest with one checksum for each file | A sender cannot check a chunk without reading the whole file first |
| A manifest with a CRC-32 for each 256 KiB chunk | Chosen. It is 16 KiB for each GiB, works for any format, and serves the sender, the receiver and the scrubber. |

The manifest is bound to the cluster and the directory's name, which has the group, the index and a random number, and
which the Raft log refers to.

The manifest first used CRC32C, like every format. That caught each flipped bit, but one simulation seed in about 3,000
restored a misplaced file. A file that ends with its own CRC32C has a constant CRC32C, so all intact files of one size
matched. CRC-32 has another polynomial.

The first plan computed all checksums by reading the files back. That has two faults. A large merged run would delay its
checkpoint by the time to read it, while the backlog of 64 MiB fills. And a run can wait long for its first checkpoint,
so the manifest would vouch for damage from that time. Runs are therefore checksummed as they are written. The other
files are read back at once, from the page cache.

The manifests that the upgrade writes do vouch for damage in 0.3.0's runs. So a receiver also verifies every block of a
run that is new to it, with the run's own checksums, and the edge store verifies the runs that it has restored once. It
first kept its whole scrubber, which read every run a second time for ever, at 4 MiB/s for each shard. Verifying all runs in
each round of a catch-up was rejected: a round must take less time than the group needs to write one backlog.

A damaged checkpoint is first answered with a new one, because memory is the nearest intact copy and needs no peer. Only
damage that survives that, in a shared file, takes the replica out of service. The simulation showed that an idle group
took no checkpoint after a recovery, which blocked this repair. Such a checkpoint now has the last index before the recovery.

## Delta history

| Option | Verdict |
| --- | --- |
| Truncate and refetch, as before | Deletes what may be the only copy of the rest |
| Move the rest to a second file, then truncate | Safe, but the replica must drop its intact labels and replay |
| Overwrite the bad frame with a peer's bytes | Frame boundaries differ between replicas |
| Append the missing versions again | Chosen. Each frame already named the versions that it follows, so only the index had to stop assuming file order. |

Frames shrank from 64 to 16 KiB, so that two replicas are less likely to lose the same versions. That costs 19 bytes for
each frame, about 0.1%. Blocks beyond a gap count in the audit after a recovery, because they prove committed versions.

## Log

A batch's salt now includes the server's binding, so the upgrade binds an old segment by renaming it. A foreign segment
stops the start instead of being dropped: if whole `raft` directories had been swapped, dropping would delete every
checkpoint on every server involved.

## Scrubbing

One scrubber for each server reads 4 MiB/s in total, so its cost does not grow with the number of replicas. It reads
with direct I/O, because the page cache hides damage on the device. A pass over 100 GiB takes 7 hours (computed, not
measured). Its effect on latency has not been measured.
