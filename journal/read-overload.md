# Bounding the work of reads

Three bugs had one theme: a read could cost without limit in memory, in time after its request, and in entries that it did not return.

## Ending work with its request

| Option | Verdict |
| --- | --- |
| A deadline in each call | It needs a new format, so it would not protect a cluster before its finalization. It misses a request that a hedge has answered, and a batch has many deadlines. |
| A message that cancels a call | A new format too, and it can be lost, or die with the gateway. |
| The attempts as a lease | Chosen. A gateway already repeats each scan every 100 ms, also in 0.6.0. A wrong expiry only costs a restart. |

## Long searches

Counting the pages ends the crash, but lets every search that fits share the processors. Reserving the worst case of a slice has the same flaw, and refuses searches of small nodes for memory that they never use.
So admission follows what a search has really read. A limit by visited nodes would also have queued the ordinary searches of a dense giant, which take a second each on a large cluster and cost little.

## Hidden entries

| Option | Verdict |
| --- | --- |
| Rewrite the hub's blocks after the removal | Earlier versions must stay readable until a retention. |
| Cache the finished read | That existed. No read finished in time, and each removal empties the cache. |
| Skip blocks by the versions of all rules | Wrong. An edge that was first written before an expiry's period and renewed inside a removed range is present, and each rule skips one of its two blocks. |
| Skip by one rule, and look up each found edge in all runs | Chosen. It needs no state, so the first read after the removal is already fast. It fails where hidden entries have later versions too, such as a file that was loaded twice. |
| Remember the ranges of keys without a present edge | Chosen for the rest. They stay true through later removals, and an abandoned read keeps its progress. Alone, it would fail the searches during the first scan. |
