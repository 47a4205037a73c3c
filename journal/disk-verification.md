# Verifying a disk that may have gone back in time

**Problem.** Raft assumes that a replica never forgets a vote or an acknowledged entry. An empty, restored or damaged
disk breaks that, and no library guards against it.

## Design

The first design had two mechanisms: catching up from a leader that a majority confirmed after the restart, and a
separate rule for restarting a whole cluster. They became one. The replica collects reports that echo its nonce, and
the two cases differ only in how many reports are enough. The leader takes no part, so verification also works during
an election.

Reports cover only the quorums that were complete when they were made. With five voters, a leader can hold the
acknowledgement of a disk that is then lost, get a third one after the reports, and commit with two real copies. A
candidate can count a lost vote in the same way.

| Option | Verdict |
| --- | --- |
| Require a report from every other voter | Safe, but one dead voter blocks recovery |
| Let votes and acknowledgements expire | Makes safety depend on clocks |
| Attach every replica's known incarnations to each response | Safe, but the vector must be durable |
| Rejoin under a new id | Needs a leader, so it cannot restart a whole cluster |
| A token that changes when a replica sees a new nonce | Chosen: 8 bytes a response and nothing durable |

Any quorum includes a reporter. Either it acted before its report, which then shows the effect, or it acts after it
with a new token, which voids the rest of that quorum. The same rule resets the leader's `matchIndex`.

A forgotten vote can be in a higher term than any reported, so a verified replica's term may be lower than that of such
a vote. It is never lower than the term of a leader that it helped to elect or whose entries it accepted.

## A server that returns to an earlier machine

**Problem.** Found by reading the code. Server X runs on machine A, then on B, where it is verified and acknowledges
writes, then on A again. A was not rebooted, so its marker and its disk agree. X and a lagging replica then elect a leader
without those writes. Version 0.1.0 only documented this. No local state can reveal it, so the peers must remember.

| Option | Verdict |
| --- | --- |
| Verify after every process crash, as after a reboot | Three voters with one dead would stop at the next `kill -9` |
| Peers record a random incarnation, and ignore a sender whose lineage lacks it | With five voters the peer that knows need not be the one that counts the vote. A peer that loses its disk cannot tell which of two reported incarnations is the later one. |
| One counter for the group, raised by any verification | A replica that was down during another's reboot would be taken for an old disk |
| Record the incarnation in the Raft log | Needs a leader, so it cannot restart a whole cluster |
| An ordered generation for each replica, checked by the returning replica itself | Chosen |

Generations merge by maximum in every heartbeat, so a rebuilt peer learns them with its own evidence. Verification takes
a second round trip and two syncs. A restart after a crash takes one round trip. Nothing is added to the commit path. A
membership change counts only replicas that hold the leader's generations, so that new voters inherit them.

`distrustsDiskOfMachineThatServerReturnsTo` is the regression test, and both fault schedules now move servers between two
machines. With the comparison of generations removed, 5 scripted cases fail, and so do 3 of 2,001 seeds of the whole-cluster
simulation, but none of 400 seeds of `FaultScheduleTest`.

## Bugs that the fault schedules found

| Found in | Symptom | Cause and fix | Regression test |
| --- | --- | --- | --- |
| 1 of 300 seeds | No leader, for ever | A learner alone held the wiped leader's last entries, so no voter could reach the floor. A learner now reports only its committed position, and a new voter counts only once it holds its promotion. | `electsLeaderWhenOnlyLearnerHasLastEntry` |
| 3 of 6,000 | No leader, for ever | The newest log was on a replica with a damaged checkpoint, which did not campaign. It now leads after 1 s, replicates its log and hands over. | `recoversWhenOnlyDamagedReplicaHasNewestLog` |
| 1 of 88,000 | Two lost disks, so no leader | A rebuilt replica reported itself healthy before that was durable. The next disk was wiped, and a power loss undid the first recovery. The status now waits for the sync. | `reportsRecoveryOnlyOnceItIsDurable` |
| 1 of 30,000 | **Committed entries lost**, with no disk fault | The group had left servers 2 and 3. Server 3 never learned that. Server 2 deleted its replica, started an empty one and counted as the one tolerated loss, so the two revived their old membership. A tombstone now records the deleted position, and such a replica counts only if the evidence reaches it. | `doesNotReviveOutdatedMembershipFromRemovedReplicas` |

The last case had been considered and dismissed as needing two faults. It needs none with two voters, which a group
passes through whenever it shrinks to one.

## How much the tests detect

Each rule was removed in turn, and the scripted tests and 400 seeds were run.

| Rule removed | Failing seeds | Caught by a scripted test |
| --- | --- | --- |
| One report more than a majority | 7 | Yes |
| Vote only at or above the floor | 4 | Yes |
| Acknowledge only after the sync | 1 | After adding one |
| Unverified acknowledgements do not count | 0 | After adding one |
| A learner's uncommitted entries are ignored | 0 | After repairing the test, which had passed either way |
| Marker comparison; token on votes; discarding acknowledgements; tombstone; damaged replica leads | 0 each | Yes, each |

Random schedules rarely hit these narrow windows, so every rule has a scripted test.
