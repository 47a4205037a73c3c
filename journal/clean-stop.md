# A cleanly stopped server returns without its marker

## The problem

A recreated pod has a new `/dev/shm`, so its start counted as a reboot. With one of three pods lost, deleting a second one stopped all checks
until the first returned: a root of three cannot tell an intact disk from an old copy without both peers.

## Options

The test for each design is a copy of the disk that is taken after the stop, and restored after the server has run again. Server A stops; B and C are its peers.

| Option | Verdict |
| --- | --- |
| A "clean" flag on the disk | The copy has it too. |
| The marker on the volume | The same. |
| The peers record a token and the stop position, usable once | Unsafe. The later run spends the token at B while C is down, and the copy spends it at C while B is down. |
| All peers that hold the token must release it | Safe, but it needs C as soon as C has the token, which is today's rule. |
| One peer holds the token | Safe. It needs a message at the stop, durable state at the peer, and a rule for a late copy of that message. |
| The disk names one peer, at which the next run claims a generation | Chosen. It is the previous option without the token: the existing generation already says whether there was a later run. The stop sends nothing but a probe. |

No design lets either peer confirm alone. B cannot tell "C has died" from "A has run with C behind a partition".

## What it costs

A start with the record needs the confirmer even if its marker has survived. Otherwise A could run with C, and the copy would then pass at B.
So the record takes away a case that worked before: B dies and C returns while A is stopped. That includes stopping three servers one by one, and starting only the first two.

Always writing the record would help a pod in half of the cases in which a peer dies during its restart, and would hurt a host with a marker in
the other half. So only a replica that the group needs for a majority writes one.

A crash between the claim and the verification leaves an ordinary unverified disk. Keeping the record through the claim was rejected: the confirmer's answer
would then be the same for this claim and for an equal one from a copy on another machine.

## What failed

The first version wrote a record for every group, which resumed the shards 4 s sooner than the root's witness does. 300 simulation seeds passed.
A script then showed that the two proofs do not intersect: the root stands in for the dead confirmer, A and C commit, and the confirmer later vouches for the copy.
The guess had been that the root's fence makes this harmless. It did refuse all writes, but A and B had committed an entry by then, so C counted as diverged and the shard stayed read-only for good.
Only the root, which has no witness, writes a record now (`RecreatedServerTest.refusesCopyFromStopAfterRootHasStoodInForRemainingReplica`).

The marker has the same gap, which the same script shows with a server that moves to another machine and back. It is open, and an expected failure.

A start with a marker first accepted any report of the confirmer, as the marker's own confirmation does. But that confirmation relies on a claim at a majority of the
other voters, and a run from a record may have its claim at the confirmer alone. A ran on another machine with B, then returned to the first one while B's disk was empty or old:
A and C formed a verified majority without the later entries, and without a recovery check. The confirmer must now be verified. That blocks no start,
because a majority plus an unverified confirmer is ordinary evidence (`CleanStopTest.requiresRecoveryBesideEmptyOrOldConfirmerDespiteMarker`).
This ensures the check and its gap, but cannot restore the writes. With three servers, both of their disks are gone, and the check finds no trace.

## How much the tests detect

Each rule was removed in turn. The random schedules are the 150 seeds of `FaultScheduleTest` with clean stops.

| Rule removed | Failing cases of `CleanStopTest` | Random schedules fail |
| --- | --- | --- |
| The record itself | 11 | No, because they end with all servers running |
| Only the confirmer confirms | 5 | Yes |
| The run claims a generation | 5 | Yes |
| A marker does not excuse the run | 3 | Yes |
| The claim makes the disk unverified | 1 | No |
| Without a marker, the peers are verified | 1 | No |

## Founding from a read-only Secret

| Option | Verdict |
| --- | --- |
| Honor a founding file that cannot be deleted | Peers reveal one emptied volume by its generation. After the loss of all volumes, the cluster would answer "not banned" from an empty graph. |
| Copy the file to the volume in an init container | The same |
| Serve only once the operator has deleted the file | Safe, but the installation takes two steps, and a pod that starts late is not a founder |
| A Job for each volume before the installation | It schedules the volumes instead of the pods, and runs again with some deployment tools |
| A command that tells the running, empty servers | Chosen. Nothing that is stored can found a cluster. |

A StatefulSet for each zone would pin the zones without storage classes, but they would all roll at once.
