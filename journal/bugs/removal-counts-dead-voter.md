# A removal counted on servers that were dead

**Found by** an independent model-run history check, and a model-run reading of the code.

**Symptom.** With one of five servers down, removing another within 400 ms of its death dropped a live root voter first,
which stopped the root. A shrinking root also kept a dead voter, and `remove-server` gave replicas to a server that was down
and waited for it.

**Cause.** A follower counted as caught up for 400 ms after its last message, and the planner passed over a down server only
if it had no shard.

**Fix.** A change needs a majority of the result that has answered since the target was set. A down server gets a replica
only if no other can, and is the first voter to go when the root shrinks.

**Test.** `VoterCountTest.keepsRootWhenServerIsRemovedRightAfterItsDeath`, `dropsDeadVoterWhenRootShrinks` and
`removesServerWithoutWaitingForAnotherThatIsDown`
