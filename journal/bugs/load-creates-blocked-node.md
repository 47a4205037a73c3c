# A bulk load created a blocked node

**Found by** an independent model-run test.

**Symptom.** An import added a block while a load with that key was staging its labels. The load created the node, which then could not be banned, and whose edges were not skipped.

**Cause.** The load compared its keys with the blocks once. A removal waits for a load, but the blocks of an import take effect at once.

**Fix.** After each round, the load's coordinator starts another attempt if a block has been added since that comparison. The last round is at the version that the switch requires, so it misses none.

**Cost.** Such an import makes a running load label its edges again.

**Test.** `BlockTest.loadSkipsNodeThatIsBlockedAfterItHasComparedItsKeys`
