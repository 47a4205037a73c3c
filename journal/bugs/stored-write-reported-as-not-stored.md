# The Java client reported stored writes as not stored

**Found by** an independent model-run test of the clients.

**Symptom.** Three calls threw a plain `StitchgraphException` although their edges were stored: a write whose hedge was rejected
by a server with other placeholders, an interrupted write, and an `EdgeWriter` whose batch timed out.

**Cause.** `Call` assumed that one rejection holds for every attempt. `Transport.await` and `EdgeWriter` created exceptions of
their own, without asking what had been sent.

**Fix.** `Call` counts the attempts that were sent and not rejected, and a failure is certain only if there is none. After a
rejection it waits for its other attempts. If one stays unknown, the exception has that attempt's code, because a rejection's
code means that nothing was stored. An interrupt ends the call itself (`CallFuture`). `EdgeWriter` reports an unknown outcome
unless every edge after its acknowledged count is certainly absent.

**Cost.** An invalid write whose first attempt waits in a paused server fails at its timeout instead of at once.

**Tests.** `WriteOutcomeTest`, `EdgeWriterTest`.
