# Replacing a live server waits for a dead one

**Found by** an independent model-run test of membership changes.

**Symptom.** With server 0 of three dead, server 3 was added, and `remove-server --id 2` timed out with one shard still moving. Writes succeeded.
In simulation this affected 2 of 6 pairs of dead and removed server among three servers, and none of 62 among four to six.

**Cause.** The addition moves a replica off the dead server. After the removal only that server can hold the shard's third replica, and a
learner votes only once it has caught up.

**Open.** Two fixes were rejected by reasoning, because both delete one of three current copies. Two voters tolerate no old disk, and an empty
voter uses up the one lost disk that a group tolerates. The move ends when the dead server returns, or once another has been added and the dead one is removed or replaced automatically.

**Failed attempt.** An addition moved no replica off a server that is down. The test then passed, but every shard kept two running
replicas beside an idle new server. After the automatic replacement of the dead server, the same removal waited in all three shards. No plan
avoids that: with two running servers left, the move must wait or give up a third copy.

**Second failed attempt.** A leader promoted a learner that had been unreachable for 3 s. The test then passed, and eight other cases of
`VoterCountTest` failed, most with "no reachable majority" after one further fault. That also holds if the rule applies only to this move: the
shard with three running voters stopped at the next failure.

**No fix keeps the promises.** Once the dead server has been replaced, every shard has its three copies on the three running servers. A removal that
returns has deleted one, and no server can take it. If the dead server is then a voter and returns without that replica, it cannot tell itself from a
voter whose disk was emptied, so it must not vote. The loss of one of the other two then stops a shard that has two of three servers running.
The wait costs no write or read, and the planner refuses the same removal in a cluster of three machines.

**Tests.** In `VoterCountTest`, `replacesLiveServerBesideDeadOne` is expected to fail. `finishesReplacementBesideDeadServerOnceThirdServerRuns` and
`keepsThreeRunningVotersWhileRemovalWaitsForDeadServer` pass.
