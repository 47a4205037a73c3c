# A removal failed with an index out of bounds before the finalization

- **Found by** seed 75 of the simulation.
- **Symptom.** Before cluster version 7, a removal of versions ended as failed, with an `ArrayIndexOutOfBoundsException` in `CatchUpRound`.
- **Cause.** Workers can count the labels that lose their only node only from version 7. Before it, a guard starts another attempt, but only for a node that was banned. A node without a ban reached the absent counter.
- **Fix.** Each node that empties its label starts another attempt before version 7.
- **Cost.** That attempt. Nothing changes after the finalization.
- **Test.** Seed 75 in `SimulationTest`. It has no script yet.
