# A moved replica's history could stay on disk for good

**Found by** simulation seed 7001423.

**Symptom.** A server kept `history/2/` although it no longer hosted shard 2.

**Cause.** The log and the history of a released replica are deleted by different workers. At a start, only a stored log made a group
a candidate for release, so a history that outlasted its log in a power loss was never deleted.

**Fix.** A history directory alone also makes its group ask for a release, and is deleted on the same grant as a whole replica.

**Cost.** None.

**Test.** `AbandonedHistoryTest.deletesHistoryOfMovedReplicaThatOutlastedItsLog`
