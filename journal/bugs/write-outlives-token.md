# A write whose body followed the revocation of its token took effect

**Found by** an independent model-run test of token rotation.

**Symptom.** A client sent a request's head, kept the body open for 90 s while its token was removed, and then stored an edge.

**Cause.** The token was checked only at the head.

**Fix.** It is checked again when the body is complete, by the code that rechecks a running export.

**Cost.** One more hash of the token for each HTTP request with a body.

**Test.** `AccessControlTest.refusesWriteWhoseBodyFollowsRevocation`
