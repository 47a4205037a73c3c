# A load miscounted the edges of a node that was blocked during its upload

**Found by** an independent model-run review.

**Symptom.** With a repeated edge, `import --bulk` counted the repeats as imported and the first copy as skipped. With several parts, the first subtracted the skipped edges of all.

**Cause.** The command subtracted the load's distinct skipped edges from the rows of one part.

**Fix.** It subtracts them only where the two units agree. Otherwise every part prints the load's number beside its rows. Counting the rows would need the keys and a second pass, which a pipe does not allow.

**Cost.** None.

**Test.** `RemovalClusterIT.bulkLoadSubtractsNoDistinctEdgesFromItsRows`
