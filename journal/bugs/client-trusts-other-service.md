# The client kept calling another service at a server's address

- **Found by:** A lead from an independent model-run test of the clients.
- **Symptom:** Another HTTP service had taken over one of the client's URLs. Calls that went there failed with its 404, without a retry,
  while the other servers were healthy. A JSON body could make that `NOT_FOUND`, as for an unknown operation.
- **Cause:** Only a 200 had to name the cluster, because a proxy's error pages do not. A status below 500 counted as a healthy server.
- **Fix:** Any status below 400, a 404 and a 405 must name the cluster, or count as a failed connection. A 400, 401 or 403 without the
  header is still reported at once, because an authenticating proxy sends the same bytes.
- **Cost:** None.
- **Tests:** `ClusterBindingTest.avoidsOtherServiceThatTookOverAddress`, `takesNoNotFoundOfOtherServiceForAnswerOfCluster`
