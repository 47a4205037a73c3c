# A repeated batch of bans never passed, or replaced a later reason

**Found by** an independent model-run test.

**Symptom.** After a retention, the sink retried an interrupted batch for ever, and no later ban arrived. A repeated ban replaced the reason of an
analyst's later ban. A ban that the cluster skipped was only a log line.

**Cause.** An expired version was replaced by 0, which has expired too. The cluster compares `basedOnVersion` only with opposite decisions.

**Fix.** `BanSender.repeatBatch` reads each node's history, and leaves out a node that has got its state since. Without a usable version it sends the
bans of unchanged nodes with a fresh one, and reports the other records. A skipped record goes to the dead-letter topic, or stops the task once.
Kafka's permanent errors stop the task too. Basing each record on its own timestamp, so that it yields to a decision made while it waited, was
rejected: the sink's own late ban would then make the cluster skip the next record's unban.

**Cost.** One read for each record of a repeated batch. Without a dead-letter topic, a race with an analyst stops the task until it is restarted.

**Test.** `BanRedeliveryIT`: `continuesBatchWhoseVersionHasExpired`, `keepsReasonOfLaterBan`, `stopsOnceAtSkippedBanWithoutDeadLetterTopic`
