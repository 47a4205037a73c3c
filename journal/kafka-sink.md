# The Kafka Connect sink

**Problem.** A trial's own consumer lost a whole batch to one invalid key, and a redelivered ban undid an analyst's unban. A record has no
`basedOnVersion`, and Kafka delivers it at least once.

## Where the version of a ban is kept

These options were compared by reasoning. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| The version at the record's timestamp, without any state | A ban and its unban that both wait in the topic fail: the ban takes effect after the unban's timestamp, so the unban is skipped. It also trusts the producer's clock. |
| The metadata of the consumer's offset | A task can neither read it nor learn that it is committed, and a reset of the offsets deletes it. |
| Offsets of a second consumer group | The broker expires them after seven days. |
| A version for each record, in a topic | It grows without a bound. |
| One entry for each partition in a compacted topic | Chosen. It has the end of the applied records, and the range and the version of the one batch that may be in flight. |

Three details follow from cases that the first sketch missed:

- A task that is paused, loses its partition and resumes would read a fresh version for records that its successor has applied. So the entry is written in a
  transaction with one id for each partition, and a task fences the previous writer before it reads. A compare-and-set by reading the topic back needs no transactions, but compaction can remove the winning record.
- A topic that is deleted and created again starts at offset 0, so its bans would be skipped. The entry's key has the topic's id, and the cluster's.
- Bad records are reported before the progress passes them. Otherwise a record that has stopped the task would be skipped after the mapping is corrected.

A batch ends before the second different change of a node. Each batch costs a read of the version, a Kafka transaction and the ban, so a topic that flips one node in every record is slow.

## Edges

`EdgeWriter` was not used, because it fails for good after one failed batch and does not say which record was invalid. The sink keeps a queue of requests, and `preCommit` waits for all of them.
It can then return the worker's own offsets, which also cover records that a converter or a transformation has dropped.

`skipInvalid` lists the edges of blocked nodes together with invalid ones, and the record of an erased customer should not be copied to a dead-letter topic. So the sink
validates keys itself and sends plain writes. Only after a 400 does it use `skipInvalid`, and then sends each skipped edge alone to learn the reason.

## Java 17

The client already targeted Java 17, but the importer needs 25 and brings Parquet and the server's `core`. The rules for keys and the mapping of one row moved
into the modules `keys` and `mapping`. The detection of headers and of whole columns stayed in the importer, because a topic has no sample.

## Evidence

The target was half of the client's batch rate. In five alternating rounds on 8 shared CPUs, one task reached 0.69 and 1.23 of it in the first rounds of the two runs, and 1.75, 0.85 and 0.67 in the later ones.
The client's own rate varied from 134,000 to 305,000 edges a second, so the ratios above 1 are noise. No quiet machine was measured. One run stalled for a minute while the benchmark filled a new topic, with no connector running.

Two planted defects fail the tests: a `preCommit` that does not wait loses edges in `SinkWorkerIT`, and a repeat with a fresh version fails three cases of `BanRedeliveryIT`.
Three cases of `SinkWorkerIT` also passed once with a worker of Kafka 3.9.2. The minimum of 3.6 follows from the API that the sink uses, and was not run.

## The stalls of the benchmark

Two of five runs stalled. Kafka 4.1.2 alone shows such a stall, with no sink and no cluster: a loop created a topic of two partitions and sent 3,000 records at once, and on a busy machine 5 of 70 topics stalled.
The broker logged `OutOfOrderSequenceException` for sequence number 0. A partition that is still being created refuses the first batch, accepts the next one in flight, and then refuses the first until the producer's
delivery timeout of 120 s (KAFKA-15591). That fits the stall with no connector running, and the broker's errors on the input topic in another run; the logs of those runs were not examined again.
With one request in flight, the test's producer filled 500 topics without a stall. The sink cannot hit this, because it writes one record to its progress topic and then waits for the commit.
