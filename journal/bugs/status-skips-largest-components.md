# The status skipped large components

**Found by** a model-run review of the journal.

**Symptom.** After 130 components of 40 nodes had merged, `largestComponents` had the sizes 5,200, 2, 2, ..., beside 20 components of 30.

**Cause.** The root ranked 128 components, and gave a free rank to the next one that changed. A bulk load also names only some of its components to the root.

**Fix.** The ranking records the largest size that it has omitted, and the status lists no rank below it. If the list is then short, the
root's leader refills it by a [scan of the shards](../../docs/internals/architecture.md#the-largest-components). After a bulk load, or from a checkpoint of an earlier release, the omitted size is unknown.

| Considered | Verdict |
| --- | --- |
| A larger ranking | More merges exhaust it too |
| Only ending the list | It would hide every smaller ring for good |
| Logging the scan's result | A load's switch corrects only the labels that were ranked at its pause, so a refill would have to be ordered with it |

**Cost.** The stitcher's checkpoint has format 3. The list is shorter during a scan, and can be empty if no component is heavy. Each later leader of the root scans once more.
A server scans 512 labels every 2 ms.

**Tests.** `GraphScenarioTest.ranksNextLargestComponentAfterAllRankedOnesHaveMerged`, `RankingPropertyTest` and
`BulkLoadTest.listsUnrankedComponentsAfterLoadHasMergedAllRankedOnes`. Every simulation's `FinalAudit` compares the list with the graph.
Seed 9100446 showed a fault of that check: a delayed unban got version 189 after the audit's export at 188. It now repeats itself at a newer version.
