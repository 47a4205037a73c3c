# `remove-server` reported success for a mistyped id

**Found by** an independent model-run test of membership changes.

**Symptom.** It exited with 0 and said that the server was no longer needed.

**Cause.** The planner treated an unknown id like a removed one.

**Fix.** An id that no server has had is a 400, which lists the ids. Repeating a removal still succeeds.

**Test.** `PlacementPlannerTest.refusesToRemoveAnIdThatNoServerHasHad`
