# After its offsets were moved back, the Kafka sink lost bans or lifted them

**Found by** an independent model-run test.

**Symptom.** A connector that had begun at a later offset skipped the earlier records as redelivered. On a promoted standby, a replayed unban lifted
an analyst's later ban.

**Cause.** The progress had no lower bound, and that of a new cluster knew nothing of the one that it was copied from.

**Fix.** The progress has its first offset. A record below that, or in a gap among the last 100, is sent with version 0, and reported if the cluster
skips it. A new cluster's progress notes how far the connector had sent to any other, and the version at its own start. Such a replay yields to a
decision from before that version whose time is later than the record's. Versions cannot decide this, because the two clusters do not share them.

**Cost.** One read for each such record. A replayed ban whose later unban the standby has is reported, although nothing is wrong: the history cannot
tell that unban from an analyst's.

**Test.** `BanRedeliveryIT`: `appliesOrReportsRecordsThatConsumerHadPassed`, `keepsDecisionsThatClusterHasCopiedFromEarlierOne`
