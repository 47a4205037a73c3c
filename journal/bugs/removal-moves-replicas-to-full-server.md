# `remove-server` gave replicas to a full server

**Found by** an independent model-run test of these fixes.

**Symptom.** The removal timed out, because the full server had stopped its replicas.

**Cause.** The planner passed over only the servers that were down.

**Fix.** It also passes over those that report a shortage.

**Test.** `VoterCountTest.removesServerWithoutWaitingForAnotherThatIsFull`
