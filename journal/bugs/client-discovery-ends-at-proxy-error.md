# A proxy's errors ended the client's discovery without a cluster

- **Found by** a lead from an independent model-run test.
- **Symptom.** Three URLs led through proxies that answered 503 for one second, and one led to another cluster. Of 15 runs of `ban`, 8 wrote to that cluster. After the fix none did.
- **Cause.** `ClusterDiscovery` took any status for an answer, because a proxy may forward only `/v1/`. It then ended for good, and the first later response decided the cluster.
- **Fix.** After an error without a cluster id, it asks that URL again under `/v1/`. A 401, 429 or 5xx without the id is no answer, so a round of only those fails the attempt, and the next attempt repeats it.
- **Limit.** If every proxy refuses both paths with another status, the first response still decides, as with one URL.
- **Cost.** Behind a proxy that forwards only `/v1/`, one more round trip, which a server counts as a 400. A proxy must not answer 5xx to both paths for good.
- **Tests.** `ClusterBindingTest.repeatsDiscoveryAfterErrorsOfProxy`, `discoversClusterBehindProxyWithoutLivenessPath` and `callsEarlierReleaseBehindProxyWithoutLivenessPath`
