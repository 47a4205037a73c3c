# After a 1xx response, the Java client gave a call the response of another

**Found by** an independent model-run test of the clients.

**Symptom.** Behind a proxy that sends 103 Early Hints, 1,761 of 4,000 checks returned another call's answer.

**Cause.** `HttpConnection` took the interim response for the final one and released the connection, so the final response
went to the next request.

**Fix.** Interim responses are skipped. A connection is released only at the end of the read that completed its response, so
a surplus response in that read closes it. An answer must name the nodes of its request.

**Cost.** One comparison for each checked node.

**Test.** `ResponseMatchingTest`.
