# An intact replica that lagged blocked the repair of the other two

- **Found by** an independent model-run test of the repairs of damage.
- **Symptom.** The shard stayed down until the intact server was stopped. The damaged ones exchanged the leadership 100 times a second.
- **Cause.** Any intact peer prevented a repair, although only a checkpoint that is as new can be fetched. A damaged leader handed over to any voter.
- **Fix.** Only a peer that has reached the own checkpoint prevents a repair, and a damaged leader hands over only to an intact voter.
- **Test.** `DamageTest.repairsRunsBesideIntactReplicaThatLags`.
