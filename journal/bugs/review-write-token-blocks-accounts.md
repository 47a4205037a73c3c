# A write token could block any account

**Found by** an independent model-run test.

**Symptom.** With a write token and a secret of its own, `/v1/restore/add-blocks` blocked a new or an existing account. An administrator could then not ban it.

**Cause.** The call needed only the write role, and the root checked only the keys of its window. It trusted the caller for all others.

**Fix.** The call needs the admin role. A hash names neither its key nor its shard, so every shard hashes all of its keys at a fresh version, in steps between checks, and the root checks the later ones.
If its window has moved on, the gateway has the shards check only the nodes since then. A scan through the gateway would need no new message, but would pull 2 billion keys through one server for each call.
An increment is not checked, because it is applied to an exact copy, and a standby would scan its graph for each erasure.

**Cost.** `import` needs the admin token for an export with blocks. Each call of 5,000 blocks scans every shard. The scan needs cluster version 7, and the role protects a cluster before that.

**Test.** `RemovalEndpointsTest.needsAdminRoleToAddBlocks`, `BlockTest.refusesBlockOfExistingNode`
