# Each removal made all searches cold and fresh

- **Found by** an independent model-run review of the code.
- **Symptom.** After any removal, even of one edge, every replica read each node from its files again, every gateway read each hub again and scanned every shard for bans, and each stale search of a check
  was fresh until a later version had been shipped. With an erasure every second or two that was the normal state.
- **Cause.** No cache knew which of its entries a removal concerns. The root also sent no ban hashes for a switch, although a stage bans no node.
- **Fix.** A cached record has a 16-bit fingerprint of each neighbor that it counts, and a removal marks those that it lists. A gateway whose cache of hubs is in use reads a small removal's lists and the former
  neighbors of its nodes, and drops only those. A switch has ban hashes. A stale search reads the removal's own version, which the last confirmation before it dates.
- **Rejected.** A margin in the cached degrees, lowered by each removal's count of edges: an erasure a second uses up a margin of 30 in seconds. Fingerprints in each response for a hub: they would more than double the response of over half of all reads.
- **Cost.** Two bytes and a hash for each edge of a cached record, and up to 512 KiB for each store. A removal costs a gateway that has had a hit of a hub one call, and one for each listed node. Nothing on the path of a write.
- **Still dropped whole:** the replicas' caches by an expiry, a range, a load or its undoing; a gateway's hubs also by a list of over 64 items or a node with over 16 KiB of edges, and by any removal before the finalization.
  The searches after a removal must wait until its version is shipped, because no answer may use a removed edge.
- **Tests.** `EdgeReadCostTest.keepsCachedNodesThatRemovalDoesNotTouch`; `SearchTest.forgetsOnlyHubsThatRemovalReduces`, `findsBanAfterRemovalAndLoadsNothing` and `searchesStaleBesideRemovals`.
