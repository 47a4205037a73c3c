# A client that was bound by its stream followed a cluster of 0.4.0

**Found by** an independent model-run test of clients.

**Symptom.** A client had used only streams. Its cluster stopped, one of release 0.4.0 took the address, and checks approved a banned account.

**Cause.** The client requires the cluster's header once it has seen one, and only HTTP/1.1 responses had it.

**Fix.** A stream's response has the header too, with the same effect.

**Cost.** None. A server of 0.4.0 still stores a write that reaches it, since it does not read the header.

**Tests.** `ClusterBindingTest.usesNoAnswerWithoutClusterAfterBindingByStream`, `ClusterIdTest.refusesStreamForOtherCluster`
