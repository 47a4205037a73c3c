# A replay into another cluster could not order a record and a copied decision

- **Found by** an independent model-run test of the sink's fixes.
- **Symptoms.** After a promotion, the last of ban, unban, ban was reported and not applied, if the standby had only the unban. In a restored backup, a replayed ban undid an analyst's unban.
- **Causes.** The sink compared the time at which a decision took effect with the record's timestamp. With a backlog, an earlier record's decision is later than that. A restore keeps no unban.
- **Fix.** The sink [logs](../kafka-sink.md#the-log-of-sent-records) the two versions between which each record took effect, and compares them with the version that the new cluster has copied.
  From cluster version 7, a restore beside other writes records that version too.
- **Cost.** About 20 bytes in the progress topic for each record, and one more call for each replayed batch. Checks pay nothing.
- **Tests.** `BanRedeliveryIT`: `replaysBanThatFollowsCopiedUnbanOfEarlierRecord`, `keepsDecisionsThatRestoredBackupHasAfterReplayedRecords`; `ExactRestoreTest.endsExactnessWithAnyOtherWrite`
