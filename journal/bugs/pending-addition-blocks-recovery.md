# A replacement that was not running blocked recovery from a reboot

**Found by** an independent model-run test of membership changes.

**Symptom.** With one of five servers dead and its replacement registered, a reboot of another left their shards without a
leader indefinitely.

**Cause.** The root's witness allowed one silent host, and the hosts include the target of a move.

**Fix.** It counts the voters of the best surviving log. Acknowledged writes are covered by the comparison with the root's
cut, not by that count.

**Test.** `VoterCountTest.recoversFromRebootWhileReplacementIsNotRunning`
