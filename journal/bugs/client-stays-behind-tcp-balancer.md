# Behind a TCP load balancer, the Java client stayed on a refusing server

- **Found by** an independent model-run test of the clients.
- **Symptom.** After its server was removed or cut off, every call failed, although the balancer had marked that server as down. A proxy's 408 was not retried either.
- **Cause.** The client kept the connection after a 503, and took the same one for each retry.
- **Fix.** A 503 closes a connection that is at least 1 s old. A 408 counts as a timeout.
- **Correction.** An independent model-run test found that a client with a timeout of up to 1 s sees only 504s, and stayed for good. With the default it needed 17 s,
  one attempt for each idle connection. Now 1 s of only 5xx responses closes a connection too, and a URL that has answered nothing else for 1 s loses its idle ones.
  A second such test needed 15 s beside a paused server, so a response that is 1 s overdue has the same effect.
- **Cost.** While a cluster refuses every request, each connection in use is opened again once a second. If the balancer then marks every server as down, stale reads fail too.
- **Tests.** `FailoverTest.leavesConnectionThatLoadBalancerHasBoundToRefusingServer`, `leavesIdleConnectionsToRefusingServerTogether`, `leavesIdleConnectionsToSilentServerTogether` and `retriesAfterRequestTimeoutOfProxy`.
