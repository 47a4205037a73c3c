# A late copy of a ban request made the next opposite request be skipped

**Found by** an independent model-run test of open leads.

**Symptom.** One client unbanned a node while a server was paused, read a version, and banned the node based on it. The ban was
skipped, although nobody else had decided anything.

**Cause.** The client's first attempt had waited in the paused server. Nothing marked it as a copy, so the shard recorded it as
a new decision.

**Fix.** All attempts of a call have one idempotency key. With each decision the shard stores a receipt for that request and
node (`BanDecisionStore`), and a request whose receipt exists is no decision. Receipts are per node because gateways slice a
request differently. They are ordinary records under keys that no node can have, so no stored format changes, and they never
expire, so no delay is too long.

Equal content does not mark a copy: two analysts can send the same ban based on the same version, and the second must still
stop an unban that had seen only the first.

**Cost.** One more record on disk, with a key of 17 bytes, for each node of each such request.

**Tests.** `BanOrderTest.copyOfRequestIsNoDecisionAfterRestartAndOtherRequests`, `concurrentCopiesAreOneDecision`,
`FailoverTest.marksOnlyAttemptsOfOneBanAsCopies`, and the oracle's rule for copies.
