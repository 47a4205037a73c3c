# Removing two full servers stopped their shards for good

**Found by** an independent model-run test of membership changes.

**Symptom.** Both stopped their replicas while their successors were learners. In the opposite direction, one full server and
an added server that did not run yet made the cluster refuse all edges.

**Cause.** `ShortagePolicy` counted a majority over the hosts, which include the targets of a move.

**Fix.** While a group moves, each replica's report has the voters of its log, and the policy counts over those of the newest
term's leader, or over every reported set if there is none.

**Test.** `VoterCountTest.keepsFullVotersRunningWhileTheirSuccessorsAreLearners` and
`acceptsWritesBesideFullServerWhileAddedServerIsNotRunning`
