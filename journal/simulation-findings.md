# What the simulation found

Each bug has a script, in `RegressionTest` unless another class is named, which failed before its fix. Seed numbers refer to the commit before the fix.

## Removing a replica during a restore or checkpoint stopped the server

**Seen** in 8 of the first 100 seeds, all with replica moves: `the edge store is closed`.

**Cause.** `ShardLog` reads its own checkpoint file on a worker before it restores the edge store, and the host creates
a checkpoint's directory on a worker before it calls the writer. A replica that moved away in between had closed the
store. The common case is a server that restarts after its replicas have moved: it starts to restore them, and learns
the new placement milliseconds later.

**Fix.** A closed `ShardLog` ends both operations without the store ("Let a shard replica be removed during a restore or
checkpoint"). Scripts: `removesReplicaThatIsRestoringCheckpoint`, `removesReplicaThatHasJustCapturedCheckpoint`.

## An empty disk never rejoined once the founding servers were gone

**Seen** in 4 of 10,000 seeds (3312, 4766, 4883, 8456): a server stayed at placement epoch 0.

**Cause.** A server without a stored placement knows only the founding servers. The root's leader pushed the placement
only to the targets of a move in progress. In seed 4766 every server had also lost power, so the root could not elect a
leader without the empty server's report, and the whole cluster waited for good.

**Options.** A push from the root's leader to silent servers does not cover 4766. Gossip to a random server does, but
in time opens a connection between every pair. `PlacementGossip` sends the epoch every 500 ms to one of the next three
servers in id order. Script: `emptyDiskRejoinsAfterEveryFoundingServerIsGone`.

## A clock jump deleted a directory under its worker

**Seen** in 1 of 10,000 seeds (3585): `scratch/4096-6: No such directory`.

**Cause.** A removed replica's scratch directory was deleted after 60 s, on the assumption that its disk work had ended.
The edge store cancels its work on close; the root's storage does not.

**Fix.** The root empties the directory on its own serial worker, behind that work. Script:
`survivesClockJumpWhileRemovedRootReplicaHasDiskWork`.

## An old disk from a one-server cluster led a second cluster

**Seen** in 1 of 10,000 seeds (9942): a write was acknowledged at version 42 after another at version 149.

**Cause.** The cluster was created with one server and grew to three. The first server then rebooted with a copy of its
disk from before the growth. A lone voter has no peer to ask, so it verified itself, led, and served a new server that
knew only the founder.

**Options.** From the inside, this is identical to an ordinary reboot of a one-server cluster, so no check can tell them
apart, and listening for peers first fails under a partition. Documenting the case would leave a wrong answer under
default settings. So a cluster with one replica of each shard refuses `AddServer`, and the message points to export and
import. With two voters, verification needs the other's report. Script: `refusesToGrowClusterOfOneServer`.

## A wrong check: majorities need not be simultaneous

Seed 7708 reported a read that succeeded 2.35 s after its shard had lost its majority. The two replicas were paused in
turn, so they never ran at once, yet one answered the other's queued heartbeat, which was 1.3 s old at the time of the
read. To a replica that is a slow link, and it had had contact within 2 s. The check had asked for a majority that runs
at one instant. It now tracks each link, and asks for a replica that could have heard from a majority within 2 s. The
2 s and the allowance for frames in flight (0.23 s with clock drift) are unchanged. The new check also counts a link
that is blocked in one direction as silent in that direction, which the old one did not. With the product's own majority
check removed, it fails 5 of 300 seeds.

**Independent check of the replacement.** Verdict: the false alarm was real, but the replacement was weaker than the
old check in one more case than seed 7708 needs. It counted frames that reached the machine of a paused replica even if
that replica was paused for the whole 2 s. With servers 0 and 1 cut off from each other and server 2 paused, the old check
reported a success and the new one did not. The check now also requires that the replica itself ran within the 2 s. What
remains of the difference is that the contacts need not be simultaneous. The limit is the same expression as before.
`MajorityMonitorTest` fixes five cases, that one and the alternating pauses among them; it failed before the correction.

## Faults inside short activities

**Problem.** A full merge, a snapshot or a phase of a load lasts a few virtual milliseconds in a seed of 3 to 20 s. No
counter showed whether a fault had ever hit one, and no seed had runs of 0.3.0.

**Options.** The status costs too much to poll each millisecond. A stack trace at each disk operation needs no change to the
product, but cannot tell a flush from a full merge and misses the phases of a load. So a server lists its activities
(`ActivityReporter`), and `TargetedFaults` polls that list in half of the seeds. `LegacyRuns` rewrites a stopped server's
checkpoints in the format of 0.3.0. Both have their own random numbers.

Seeds in 1,000 in which a process stopped inside the activity, and in which its disk was damaged there. The first figure is
from 1,000 seeds with `TARGETED_FAULTS_PROBABILITY` at 0, the second from 4,000 seeds with it at 0.5.

| Activity | Stopped | Damaged |
| --- | --- | --- |
| Full merge | 15, 102 | 3, 21 |
| Migration | 4, 30 | 0, 4 |
| Snapshot write | 126, 222 | 39, 59 |
| Restore of the labels | 17, 101 | 0, 8 |
| Archive fetch | 38, 151 | 0, 6 |
| Checkpoint replacement | 5, 26 | 0, 0 |
| Finding existing nodes, the rarest phase of a load | 4, 29 | 2, 8 |
| Switch | 14, 30 | 4, 10 |
| Commit of the staged edges | 2, 11 | 1, 5 |

Damage inside a replacement stays rare: 4 of another 7,000 seeds had it.

The next five bugs came from these seeds, and from adding a load's label files to those that are damaged.

## Another shard's label file stopped a server at every start

**Seen** in 1 of 4,000 seeds (2010382): `shardId=0 received a delta for shardId=1`.

**Cause.** A file of staged labels named its stage and its chunks, which are the same on all shards. Its link in the history
directory is in no manifest. The same shard's file from another cluster would have passed that check too, and given wrong
labels.

**Fix.** The file is bound to the cluster and the shard. Script:
`SwitchTest.takesTheChunksFromTheLogIfHistoryHasThoseOfAnotherShard`.

## An interrupted download stayed on the disk

**Seen** in 4 of 7,000 seeds (2004791, 2006047, 2009363, 2010065), as runs of 0.3.0 that were never deleted.

**Cause.** A replica that has lost data keeps the checkpoints that its log does not name, because one may be the newest copy.
Only the next start deleted them, so each crash during a rebuild left up to a shard's size.

**Fix.** They are deleted once a majority of the voters, without this replica, is intact. Waiting for the replica's own
verification would keep them just while the rebuild needs the space. Every seed now checks for such files (`LeftoverFiles`).
Script: `CatchUpTest.deletesDownloadThatCrashInterruptedOnEmptyDisk`.

## An idle shard never finished its migration

**Seen** in 20 of 1,000 seeds (2002522 and others).

**Cause.** The store asked for a checkpoint only when the replaced files were large. A small run of 0.3.0 stayed in the last
checkpoint, and was migrated again at each start.

**Fix.** Any replaced run of 0.3.0 asks for one. Script: `EdgeMigrationTest.requestsCheckpointAfterMigrationOfSmallRun`.

## A misplaced file passed for one of a later release

**Seen** in 1 of 3,000 seeds (2003639): `has formatVersion=2, expected 1` stopped the server.

**Cause.** The root compares each window chunk with its last copy. That copy had been overwritten with an intact file of
another format, and an unknown format is fatal, so that an older release does not repair a newer one's files.

**Fix.** For window chunks, spill files and label files, another format is damage. Script:
`IncrementalCheckpointTest.rewritesChunkThatWasOverwrittenWithFileOfAnotherFormat`.

## A suspended process took no snapshot for hours

**Seen** in 2 of about 4,500 seeds (2103260, 2104293), as a `snapshot.tmp` that stayed. The first was replayed with the fix.

**Cause.** A snapshot pauses for three times the duration of its last step, and a clock jump of up to an hour fell inside one.

**Fix.** That pause is at most 1 s, and the one between two snapshots at most 5 minutes. Script:
`LabelHistoryTest.finishesSnapshotAfterClockJumpInsideStep`.

## A wrong check: one lost disk can cause two gaps

Seed 1574 had two version gaps after one emptied disk, and the check allowed one for each such fault. All servers had then
crashed, so the empty replica found no verified majority and began a recovery. They crashed again while it was catching up.
Its next process again found none, because the other two could not reach each other to confirm their disks. It cannot
tell that from a power loss, so the second recovery is correct.

Counting every crash as a cause would have let the check pass almost anything. `RecoveryCauses` adds one only for the restart
of a root replica that was catching up for its verification, and only after a fault that can cause a recovery. It also
requires each gap's cause to precede it, which the old check did not. `RecoveryCausesTest` fixes these cases.

## An injected defect that gave no wrong answer

The first defect for the switch left the root's window floor where it was. On real processes servers exited, and the
checker reported a stall and checked no answer. The patch now gives the load's edges the version of the reservation.

## The run after these fixes

Seeds 2200000 to 2209999, none of them used before, all passed on the code of commit 6f782bf4. They took 796 s on 16 threads
of a busy host.

## A removed replica's scratch files

At b3a8eb2, 1,499 of the seeds 3,000,000 to 3,001,499 passed. Seed 3,000,313 found a link to an edge run in the scratch directory of a replica that had been
removed 60.01 s earlier. `LocalReplicas` deleted that directory after a fixed 60 s, and the check for leftover files waits just as long. So a moved replica's
edges kept their disk space for a minute. It is now [deleted when the replica's work has ended](bugs/scratch-files-deleted-by-timer.md).

## A restored replica never had the edges of the newest version

All of 7100001 to 7110000 passed on 3f692d51. On 137f7117, whose seeds also set `historyDays` and start retentions beside removals, three of 7200001 to 7204000 failed.

**Seen** in seed 7202044: a retention stayed in the phase "server 1 is catching up on shard 3", although all servers were ready.

**Cause.** `EdgeReadBarrier` compares the root's shipping status with the log's cut at each new status and each applied entry. A replica had received the last status while it restored a checkpoint, and the
shard was idle, so neither followed. A leader normally hides this, because it logs its own edge version within 500 ms. Here that replica took over first. Any read of the newest version's edges on it would have waited too, until the next write.

**Fix.** The barriers also run after a restore. Script: `IdleCheckpointTest`. Scripts that emptied one disk passed without the fix, because the old leader logged the version. This one restarts all three replicas.

## A wrong check: `historyDays` deleted a version during its read

Seeds 7200420 and 7201382 failed on the read of the version before a load, and not in the final audit as first assumed. The check tested once that no retention had deleted that version, and then retried the read for 30 s.
A retention started in between. Both were due, as a log of the scheduler's decision showed:

| Seed | `historyDays` | Age of the new oldest version | The version that was read |
| --- | --- | --- | --- |
| 7200420 | 1.080 s | 1.255 s | Before the last recovery, so at least 2.6 s old |
| 7201382 | 2.816 s | 2.879 s | 112 versions earlier |

The read now also ends with `VERSION_EXPIRED`, which the client accepts only below the oldest version of a known retention. `HistoryDaysWorkload` still checks that none starts early. Script: `OperationWorkloadTest`.

## A wrong fault: six servers with a root of three

Seed 791 destroyed a root voter and cut the power of all servers, 0.24 s after the sixth server had been added. The root still had three voters, which the design does not promise to recover by itself.
The injector had counted servers, and now also counts the voters. Script: `FaultInjectorTest`.

## The run after the fixes of retention

Seeds 8100001 to 8102100 all passed on c6338e5f. Seeds 8102001 to 8103500 all passed on 51895982, where the root's replicas send their clocks to a new leader.

## A manifest that a repeated upgrade left unsynced

Seed 9102750 on e20cd2c7 ended with a checkpoint without a manifest, on a single server. The upgrade from 0.3.0 gives each checkpoint one, and had crashed between that file's rename and the directory's sync. The next start saw the manifest,
skipped the checkpoint, and marked the upgrade as done. A power loss then dropped the rename. A replica with peers would have copied a checkpoint; a single server stayed down. The other steps of the upgrade sync also when they change nothing, and this one now does.
`CheckpointStoreTest` crashes it at every step.

## A wrong check: a load that skipped an edge counted as its renewal

Seed 9205113 on 281b32fd reported that an expiry had removed an edge which a later load contained. One of its nodes was blocked when that load began to upload, and unblocked shortly after, so the load had skipped the edge, as documented. Its other edge with
that node was absent too. The check of a load's edges allowed for that, and the checks of expiries and of undone loads did not. They now permit either outcome, only for an edge with a node that was blocked between the load's start and its version. A review
tightened that: a load whose version is the edge's first has stored it, whatever was blocked.
