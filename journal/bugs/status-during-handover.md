# `status` said `UNAVAILABLE` during a handover of leadership

**Found by** a model-run test of disk restores, once.

**Symptom.** `status --check` failed on a healthy cluster.

**Cause.** The servers answer at different moments, and only a claim by the leader itself counted.

**Fix.** If no server claims a group, a ready server that one of its replicas names is the leader.

**Test.** `StatusReportTest.takesFollowersWordForLeaderThatAnsweredBeforeItsElection`
