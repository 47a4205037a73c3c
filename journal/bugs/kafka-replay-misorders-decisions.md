# A replay into another cluster cannot order a record and a copied decision

- **Found by** an independent model-run test of the sink's fixes. **Open.**
- **Symptoms.** After a promotion, the last of ban, unban, ban is reported and not applied, if the standby has only the unban. In a restored backup, a replayed ban undoes an analyst's unban.
- **Causes.** The sink compares the time at which a decision took effect with the record's timestamp. With a backlog, an earlier record's decision is later than that. A restore keeps no unban.
- **So far.** The report no longer claims that the decision was later. Without the comparison, as in 0.6.0, a replayed unban lifted an analyst's ban silently, which is worse.
- **Direction.** Store the record's partition and offset with its decision, so that any copy of the cluster shows who decided.
- **Test.** `BanRedeliveryIT.replaysBanThatFollowsCopiedUnbanOfEarlierRecord`, expected to fail.
