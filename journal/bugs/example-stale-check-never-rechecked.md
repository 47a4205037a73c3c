# The example never revoked a new account that a stale check had approved

**Found by** an independent model-run test.

**Symptom.** A banned user paid with a new card, and a new user with the same card just after. The second check missed the first edge, as `maxLagMillis` allows, and `RecheckService` never revoked that user. It also ignored removals, which can leave a hub passable.

**Cause.** The feed has no event for a new node, on the premise that its own check was exact.

**Fix.** `RecheckService` searches once from each newly approved account, as soon as that exists, and from all after a removal. It first reads the components in batches, and searches only where one has a ban.
Fresh searches in the checkout would wait for every shard's shipments within each payment, and an event for each new node would be a feed of most payments.

**Cost.** One later search for each new approval in a component with a ban.

**Test.** `ChangeFeedIT.exampleRevokesNewAccountAndAccountBehindFormerHub`
