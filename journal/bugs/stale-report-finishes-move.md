# A delayed report could finish a move early

**Found by** two independent model-run readings of the code. Five attempts on running servers did not reproduce it.

**Symptom.** If a shard's target went from A to B and back, a report from before both changes named the voters A, and the
root would drop the hosts of B, which may be the voters by then.

**Cause.** The report did not say which placement its leader had followed.

**Fix.** It carries that epoch, under a new message type, and counts only if no target has changed since.

**Test.** `RootLeaderTest.finishesNoMoveByVotersFromBeforeItsTargetReturned`
