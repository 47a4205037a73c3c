# Each removal made all searches cold and fresh

- **Found by** an independent model-run review of the code.
- **Symptom.** After any removal, even of one edge, every replica read each node from its files again, every gateway read each hub again and scanned every shard for bans, and each stale search of a check
  was fresh until a later version had been shipped. With an erasure every second or two that was the normal state.
- **Cause.** No cache knew which of its entries a removal concerns. The root also sent no ban hashes for a switch, although a stage bans no node.
- **Fix.** A cached record has a 16-bit fingerprint of each neighbor that it counts, and a removal marks those that it lists. A gateway whose cache of hubs is in use reads a small removal's lists and the former
  neighbors of its nodes, and drops only those. A switch has ban hashes. A stale search reads the removal's own version, which the last confirmation before it dates.
- **Rejected.** A margin in the cached degrees, lowered by each removal's count of edges: an erasure a second uses up a margin of 30 in seconds. Fingerprints in each response for a hub: they would more than double the response of over half of all reads.
- **Cost.** Two bytes and a hash for each edge of a cached record, and up to 512 KiB for each store. A removal costs a gateway that has had a hit of a hub one call, and one for each listed node. Nothing on the path of a write.
- **Measured** on a quiet 32-core machine, three runs in turn: six servers, `bin/benchmark --preload 4000000 --merge-share 0.13 --repeat-share 0 --giant-share 0.22 --nearest-ban --rate 40000,40000 --duration 6`, and in the second step the
  removal of one small node a second. The later commit also has the ball filter and other changes, so only the effect of the removals within each row bears on this fix.

  | Commit | Misses: without, with removals | Write p99, ms: without, with | p99.9 with removals | Loads of one server's ban filter |
  | --- | --- | --- | --- | --- |
  | 90625a18 | 4,365 to 6,966; 13,911 to 14,444 | Misses | Misses | One for each removal |
  | 399474b4 | 0; 0 | 7.3 to 8.8; 11.1 to 14.8 | 42 to 49 | None |

- **Still dropped whole:** the replicas' caches by an expiry, a range, a load or its undoing; a gateway's hubs also by a list of over 64 items or a node with over 16 KiB of edges, and by any removal before the finalization.
  The searches after a removal must wait until its version is shipped, because no answer may use a removed edge.
- **Tests.** `EdgeReadCostTest.keepsCachedNodesThatRemovalDoesNotTouch`; `SearchTest.forgetsOnlyHubsThatRemovalReduces`, `findsBanAfterRemovalAndLoadsNothing` and `searchesStaleBesideRemovals`.
