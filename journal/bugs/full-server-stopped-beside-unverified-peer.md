# One full disk and a quick reboot of another server stopped the cluster

**Found by** an independent model-run history check.

**Symptom.** A full server had stopped its replicas. Another restarted without its marker in under 3 s, and so never counted
as down. It could not be verified without the stopped replicas, and all reads got a 503 until the disk had room.

**Cause.** `ShortagePolicy` counted every server that was up and had room towards a majority, also if its replica could not
vote.

**Fix.** Each report lists the groups in which the server's replica is unverified or has diverged, and those do not count.
The full server then resumes for as long as it is needed.

**Test.** `VoterCountTest.resumesFullServerForPeerThatRebootsWithoutBeingDown`
