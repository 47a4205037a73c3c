# The Kafka sink committed bans that it had never applied

**Found by** an independent model-run test.

**Symptom.** After a ban topic was deleted and created again during an outage, the new topic's records were skipped as redelivered. A truncated
partition had the same effect. By Kafka Connect's source, a rebalance during a retry could also commit the offsets of a refused batch.

**Cause.** The sink took an offset for a record's identity. It read the topic's id when it took a lease, so an old record's offset became the new
topic's progress. `WorkerSinkTask` drops a refused batch in a rebalance but keeps its `origOffsets`, and adopts them after the next `put`, even an
empty one.

**Fix.** `SourceTopics` reads the id when a partition is assigned, and after each fetch. A retried batch keeps its id. If the id has changed, the sink
reads the new topic from its start. The progress also has the last 100 timestamps and the highest one, and a record that contradicts them ends the
applied range. Reporting every old record while the partition ends below the progress was tried first: without a dead-letter topic it stopped the task
at true redeliveries. Reading the records back would need a further ACL. A partition with a refused batch is not committed until a later batch of it
is accepted.

**Cost.** One metadata request for each poll of a ban connector, and about 2 KB in each progress record, in a header that 0.6.0 ignores. A backdated record
more than 100 records below the old end was still skipped, until the
[log of sent records](../kafka-sink.md#the-log-of-sent-records).

**Test.** `BanRedeliveryIT`: `keepsRetriedRecordsOutOfProgressOfRecreatedTopic`, `appliesRecordsOfRecreatedTopic`,
`appliesRecordsThatReuseOffsetsOfTruncatedPartition`, `commitsNoOffsetOfRefusedBatchThatRebalanceHasDropped`
