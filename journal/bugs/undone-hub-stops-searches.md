# After the undo of a hub's load, most searches failed for minutes

**Found by** an independent model-run test of limits.

**Symptom.** After a load of 3 million edges to one node was undone, 83% of the `nearestBan` searches failed, also in unrelated components.

**Cause.** Each read of that node examined the 3 million hidden entries to find 31 present ones, on the worker of all small searches, and went on after its timeout. An expiry or a removed range did the same.

**Fix.** A read skips the blocks that one rule hides, by their versions in the index. Other hidden entries are examined once, and their ranges remembered ([design](../read-overload.md)). Listings of neighbors and rankings of hubs use the same cursor.
A read that needs a second step leaves the worker of the small searches, and ends with its request.

Related costs went too. A removal no longer copies the listings of all earlier ones on the event loop, and a page of removed edges no longer walks the earlier pages. The search of a check no longer starts at a version before the last removal, which it had to discard. An entry is no longer tested against the rules before its first version, or after the one that hides it.

**Cost.** A counter and a comparison for each entry that a read examines. Up to 400 KB of ranges in each store.

**Test.** `EdgeReadCostTest.skipsBlocksOfHubThatOneRuleHides` and `examinesOtherHiddenEntriesOfHubOnlyOnce`. `EdgeStoreGraphTest` compares the skipping reads with its model.
