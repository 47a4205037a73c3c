# A ban that was in flight at a switch took 100 ms longer

**Found by** looking for the single misses that remained beside [fenced removals](../key-fence.md).

**Symptom.** In the simulation, the slowest ban beside each removal took 124 to 142 ms, against 22 to 28 ms without one.

**Cause.** The switch expires the ban. Its next attempt reached the shard's leader before that had logged the expiry, was answered as in progress, and waited for its gateway's timeout.

**Fix.** The leader keeps that attempt, and submits it again once the log has the assignment. That equals a delay in the network. The slowest ban now takes 33 to 49 ms.

**Cost.** One test of an empty map for each entry that a shard's leader commits.

**Test.** `KeyFenceTest.repeatsBanThatTheSwitchExpiresWithoutATimeout`
