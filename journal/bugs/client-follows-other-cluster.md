# The Java client followed another cluster at a reused address

**Found by** an independent model-run test of the clients.

**Symptom.** A server was removed, another cluster took its address, and the client's own cluster restarted. From then on
checks approved a banned account, and their acknowledged edges were in the other cluster.

**Cause.** `Membership.admitServer` adopted a seed's routing before it compared the cluster id. HTTP calls compared nothing,
so every command and every large write was exposed too.

**Fix.** A `ClusterBinding` holds the first cluster id for good, and all clients of a command share one. Each HTTP request
names that id, and a server of another cluster answers 421 before it does anything else. Each response names its cluster, and
a stream carries no call before its routing has. A client with several URLs asks them all before its first call
(`ClusterDiscovery`), so that neither a stale URL nor a hedge decides its cluster.

**Limit.** A new client whose only answering URLs lead to another cluster cannot know that: it sees exactly what a client sees
whose other servers were replaced. `new ClusterBinding(clusterId)` supplies the missing fact. That is no bug: a new client
has only its URLs, so the cluster that they lead to is the one that it was told to use, and it has no earlier answer or write to contradict. A
deployment from `cluster init` has its own CA and tokens, so another cluster fails the handshake or refuses the token.

**Cost.** About 45 bytes in each HTTP request and response. With several URLs, one more round trip before the first call, and
200 ms if half of them are silent. A running client does not follow a new cluster at the old addresses.

**Tests.** `ClusterBindingTest`, `ClusterIdTest`.
