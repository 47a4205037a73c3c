# During a retention, a new ban showed the reason of a removed one

**Found by** an independent model-run test.

**Symptom.** A node was removed with its ban, and banned again without a reason while a retention ran. At one version, some servers returned the old reason.

**Cause.** Each replica began to filter the old note when it had installed the base. The leader had, so it stored no empty note to replace the old one. A replica without the base still read it.

**Fix.** The filter follows the oldest version in the shard's log, which either index can evaluate. A replica that has the new ban has the earlier entry too, so it filters at least what its leader did.

**Cost.** None. A replica refuses scans before the oldest version from that entry on.

**Test.** `BanRetentionTest.showsNoReasonOfRemovedBanOnReplicaThatLacksBase`
