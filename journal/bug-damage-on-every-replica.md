# Damage on all three replicas stops a shard

**Found by** a model-run test of the leads of 0.4.0, which flipped one bit on each of three stopped servers, and rebooted them. No answer was wrong.

| Damaged files | Result | Test in `DamageTest`, expected to fail |
| --- | --- | --- |
| Two edge stores, or three histories at different versions | Repaired | |
| Three histories at the same versions, before a label snapshot | Reads and the export are exact. The servers are not ready. | |
| The same without a snapshot | `503 shard 0 lacks the labels after version=V` | `servesAfterRestartWithSameVersionsDamagedInEveryHistory` |
| A run in each edge store | The shard has no leader, so the root's audit refuses every read and export | `servesAfterRestartWithDamagedRunInEveryEdgeStore` |

**Cause.** A repair copies a peer's deltas or its whole checkpoint, and no peer has them.

**Open.** No fix was attempted. Labels that are recomputed from the edges would have other component ids. Combining the intact blocks of
independently merged runs needs a new transfer protocol. Both cases need damage on every replica before the scrubber has repaired the first.
