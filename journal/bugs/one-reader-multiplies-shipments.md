# One fresh reader of edges multiplied the shipments of the whole cluster

- **Found by** an independent model-run review of the code.
- **Symptom** (calculated). On 181 shards under load, one looping `replicate` or fresh search raised the shipments from 33,000 to 126,000 a second. Without any reader, each origin's rate grew with the cluster from 260 shards on.
- **Cause.** Any waiting read made every origin start a round, which has a shipment for each destination. The regular interval stopped growing at 2 s.
- **Fix.** The root passes a request on once the reads since the last have paid for a round, at 32 shipments of each origin for each read, or 750 ms after the last. It estimates a round's size from the unshipped entries, so a light load delays nothing.
  A removal's requests are never delayed. Above 260 shards the regular interval grows with the shards, and a gateway requests a version before its stale searches run out of lag, so rounds are as frequent as readers need them.
- **Rejected.** Rounds for single destinations: a search of 20 nodes would need 20 of them, level after level, which saves a factor of 2.5 for new formats of the root's state (calculated).
  A budget on each origin: it cannot tell a removal, for which writes wait, from a reader.
- **Cost.** On over 32 shards under load, a lone reader's fresh read of edges waits up to 750 ms longer. It then causes at most 1.3 rounds a second instead of 3.8 on 181 shards, and 2 on 1,000.
- **What remains.** A round is still quadratic, and many fresh readers get the shortest interval. Only shipping in two hops, through about √shards intermediaries, would change that.
- **Tests.** `ShippingDemandTest`. No test has the interval above 260 shards.
