# The Kafka sink applied the records of aborted transactions

- **Found by** an independent model-run test.
- **Symptom.** With the documented connectors of 0.6.0, a rolled-back unban lifted a ban, and a rolled-back payment joined strangers.
- **Cause.** A worker's consumers have `isolation.level=read_uncommitted` by default.
- **Fix.** Unless the connector names a level, the task sets `read_committed` in its consumer's fields before the first poll (`ConsumerIsolation`). If it finds no `FetchConfig`, or cannot change it, it fails and names the property.
- **Cost.** The sink depends on private fields of Kafka's consumer. A release that changes them makes connectors without the property fail at their start, and never applies an aborted record.
- **Tests.** `SinkWorkerIT.ignoresAbortedTransactionWithoutIsolationLevel`, `BanRedeliveryIT.refusesToStartIfConsumerCannotExcludeAbortedTransactions`

| Option | Why not |
| --- | --- |
| Read or set the level through Connect's API | `SinkTaskContext` and `SinkConnectorContext` have no such call, and show no property of the worker. |
| Recognize the record | A `SinkRecord` has no producer id. The gap that a transaction's marker leaves in the offsets comes after its records, and is the same for a commit. |
| Verify each record with a second consumer | It doubles the reads, and an edge connector has no brokers or credentials. |
| Refuse a connector without the property | Every connector of 0.6.0 would stop, and a worker that forbids overrides could run none. It remains the fallback. |
