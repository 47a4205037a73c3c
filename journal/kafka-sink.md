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

## The log of sent records

**Problem.** One entry for each partition could not answer two questions. Is this the record that was sent with its offset? The last 100 timestamps answered that only near the end.
And does a copy of the cluster have this record? A comparison of times [got that wrong](bugs/kafka-replay-misorders-decisions.md) in both directions.

| Option | Why not, or why |
| --- | --- |
| Store the partition and offset with each decision | A new field in the API, the log and the exports. A restore would drop it together with the unban. |
| Put the offset into `originalTokenName` | It hides the verified token's name behind "imported by". |
| Let a restore write its unbans | An unban of an unbanned node has no history and no time, and makes a concurrent ban be skipped. |
| Let an earlier record in the replay explain the copy's unban | The replay need not have that record. And an increment has only a node's last change, so ban, unban equals ban, unban, ban and an analyst's unban. |
| Log each record's timestamp and versions | Chosen. The table above rejects it as unbounded, but the source topic's own retention bounds it: a page is deleted once the source has deleted its offsets. |

A record was sent after version B of the source, and acknowledged with version A. The copy has all of version S, and nothing after P, the end of a partly stored increment.
If A ≤ S, the copy's state is the record's or a later one, and stays. If B ≥ P, every copied decision is earlier, and the record applies. In between, the node's history decides by the source's time
at B, which replaces the producer's clock. A record that the copy has is still reported if the state is the opposite one: after a loss of the source's disks, S can lack an earlier version's write.

A page has 100 to 600 records as differences in text. It is written in the transaction of the progress. A task keeps only each page's position, and reads it when a record is delivered again.

## What no sink can do

Each case is a pair of runs that give the sink the same input, and need different results.

- **An analyst decides while a record waits.** Run 1: the producer decides at 9:00, the analyst at 9:01, and the sink reads the record at 9:02. Run 2: the producer decides after the analyst, and stamps the record 9:00,
  as Kafka Streams does with its input's time. With the broker's time instead, a clock that is behind gives the same pair. Yielding would drop a ban in run 2. The record is a request that lasts from
  its production until it is applied, so the analyst's overlaps it, and either order is [allowed](../docs/api.md#bans). A producer that needs the order calls `/v1/bans` with `basedOnVersion`.
- **The progress topic is deleted,** and the offsets go back. The cluster has ban, unban, and the sink gets a ban. In run 1 it has sent that record before. In run 2 the first ban came from an analyst, with the same token.
  Kafka and the cluster are in the same state. Keeping the progress in the cluster too would only move the limit to the deletion of both.
- **A number is above 2^63 - 1.** The converter gives the same `Long` for 5 and for 2^64 + 5, and transformations may lie between the raw bytes and the sink's record. Up to 2^64 - 1, which covers unsigned ids, the result is negative, and is reported unless it is above -2^53.
- **An edge is delivered again after its removal.** The sink sends an edge and crashes before the answer. In run 1 the request arrived, and the edge was then removed. In run 2 an older copy of the edge was removed, and the request, a new payment after that removal, was lost.
  The cluster can have the same edges and removals in both, since a write of a stored edge makes no version. Skipping loses a payment in run 2, so the sink repeats. What can be reduced is the number of records in that state.
  The worker commits every 60 s by default, so the task now requests a commit each second. The measurements above had that interval already.
