# An expiry made a later ban be skipped

**Found by** an independent model-run test.

**Symptom.** An expiry removed a dormant account between a killed `import --bulk` and its rerun. The rerun skipped the account's ban for an "opposite ban decision",
loaded its edges and exited with 0. Any ban with a `basedOnVersion` from before the expiry was skipped in the same way.

**Cause.** The shard's leader counted every removal of a node as an unban, so that a late ban could not create the node again. `import` only printed a skipped ban.

**Fix.** Only the removal of a banned node counts (`LabelIndex.findLastBanRemoval`). An expiry and `removeIsolatedNodes` never take such a node, so it is always one that a person has listed.
Counting every listed node was rejected: whoever removes an unbanned node has decided nothing about a ban, and the labels do not say which rule made a tombstone. `import` exits with 1 if it has skipped a ban.

**Cost.** A late ban creates a removed node again, as a late edge does. A block stops both. No format changes, so a shard is protected once its leader runs this release.

**Test.** `BanRetentionTest.appliesLateBanAfterRemovalOfUnbannedNode`, `skipsLateBanAfterRemovalOfBannedNodeThatLaterRemovalFollows`
