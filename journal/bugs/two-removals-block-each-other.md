# Two removals blocked each other beside a dead server

**Found by** an independent model-run test of membership changes.

**Symptom.** With one of three founders dead, three servers were added and the other two founders removed. Neither left.

**Cause.** A live voter leaves only if a majority of the rest is intact, and a replica on a leaving server never reported itself as
intact. Each of the two needed the other for that majority.

**Fix.** A leaving server's replica counts until it has left. Each later step has the same check.

**Cost.** None.

**Test.** `VoterCountTest.removesTwoServersTogetherBesideDeadOne`
