# The key of an unban survived its retention

**Found by** an independent model-run test.

**Symptom.** After an erasure, an unban named the key. A retention up to that unban left the key in the ban store of every replica.

**Cause.** An unban of an absent node makes no delta block, so the shard's base preceded it. A record was obsolete only up to the base's version.

**Fix.** A record is obsolete up to the retention's oldest version.

**Cost.** None.

**Test.** `BanRetentionTest.purgesUnbanOfAbsentNodeThatFollowsLastDelta`
