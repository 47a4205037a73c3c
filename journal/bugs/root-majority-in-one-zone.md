# One of three zones held the root's majority

**Found by** an independent model-run test of membership changes.

**Symptom.** Adding two servers to zone a of a cluster in zones a, b and c gave the root three of five voters there. The loss
of that zone stopped all writes and fresh reads. Founding such a cluster and automatic replacement did the same.

**Cause.** The root had five voters from five machines up, whatever their zones. A move could also wait for a server with
four voters, two of them in one zone.

**Fix.** The root has three voters if five would depend on one zone and three would not. The founding placement is part of
the storage format and stays, so the root's leader corrects any such root as soon as the servers have reported, which also
repairs existing clusters. The root grows only onto servers that run, and a surplus voter leaves as soon as its zone has
gained another. Holding back every promotion until all learners were ready was tried first: an independent test showed that
it kept healthy servers unready, and that any restart ended the hold. Cost: a root of three waits for a dead server after a
reboot of another. **Still open:** a move within a zone passes through four voters for one commit, and losing that zone just
then stops the group until it returns. Only joint consensus avoids that, and MicroRaft changes one member at a time.

**Test.** `VoterCountTest`: the `outlastsLossOfZone` cases, of which `outlastsLossOfZoneAtEveryStepOfMoveWithinIt` is an
expected failure
